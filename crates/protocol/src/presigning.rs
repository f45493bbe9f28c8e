//! Signs the commit vote and the threshold share while the block is being prepared.
//!
//! This takes the signing out of the moment at which all validators of a host learn that the block is
//! prepared. The signatures stay in memory until the commit vote is durable.

use tiercert_crypto::Share;
use tiercert_types::{Signature, Statement};

use crate::{Subject, context::Context};

/// After the prepare vote. By then the other validators of the host have sent theirs.
const DELAY_US: u64 = 25_000;

#[derive(Default)]
pub struct Presigning {
    planned: Option<(Statement, u64)>,
    vote: Option<(Statement, Signature)>,
    share: Option<(Statement, Share)>,
}

impl Context {
    pub fn plan_presigning(&mut self, subject: Subject) {
        self.presigning.planned = Some((subject.to_statement(), self.start_timer(DELAY_US)));
    }

    pub fn presign(&mut self) {
        if let Some((statement, due_at_us)) = self.presigning.planned
            && self.is_due(due_at_us)
        {
            self.presigning = Presigning {
                planned: None,
                vote: Some((statement, self.scheme.sign_vote(&statement))),
                share: Some((statement, self.scheme.sign_share(&statement))),
            };
        }
    }

    pub fn sign_vote(&mut self, statement: &Statement) -> Signature {
        self.presigning.planned.take_if(|(planned, _)| planned == statement);
        let presigned = self.presigning.vote.take_if(|(signed, _)| signed == statement);
        presigned.map_or_else(|| self.scheme.sign_vote(statement), |(_, signature)| signature)
    }

    pub fn sign_share(&mut self, statement: &Statement) -> Share {
        let presigned = self.presigning.share.take_if(|(signed, _)| signed == statement);
        presigned.map_or_else(|| self.scheme.sign_share(statement), |(_, share)| share)
    }
}

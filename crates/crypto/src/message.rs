//! Hashing of messages to G1, with a cache of recent statements.

use std::collections::VecDeque;

use blstrs::{G1Affine, G1Projective};
use parking_lot::Mutex;
use tiercert_types::{Epoch, Hash, Statement};

const CACHE_CAPACITY: usize = 32;

/// The purpose of a signature. Each has its own domain separation tag.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Domain {
    Vote,
    Group,
    Possession,
    Answer,
}

pub fn hash_message(domain: Domain, message: &[u8]) -> G1Affine {
    let tag: &[u8] = match domain {
        Domain::Vote => b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_",
        Domain::Group => b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_",
        Domain::Possession => b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_",
        Domain::Answer => b"TIERCERT_ANSWER_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_",
    };
    G1Projective::hash_to_curve(message, tag, &[]).into()
}

/// A validator signs, aggregates and verifies each statement, and hashes it once.
pub struct StatementHasher {
    chain_id: Hash,
    epoch: Epoch,
    recent: Mutex<VecDeque<((Domain, Statement), G1Affine)>>,
}

impl StatementHasher {
    pub fn new(chain_id: Hash, epoch: Epoch) -> Self {
        Self { chain_id, epoch, recent: Mutex::default() }
    }

    pub fn hash_statement(&self, domain: Domain, statement: &Statement) -> G1Affine {
        let key = (domain, *statement);
        if let Some((_, point)) = self.recent.lock().iter().find(|(cached_key, _)| *cached_key == key) {
            return *point;
        }
        let point = hash_message(domain, &statement.encode(&self.chain_id, self.epoch));
        let mut recent = self.recent.lock();
        recent.truncate(CACHE_CAPACITY - 1);
        recent.push_front((key, point));
        point
    }
}

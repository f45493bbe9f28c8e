//! Injected faults, for development networks. With the default [`Faults`], nothing here has any effect.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_crypto::Scheme;
use tiercert_types::{
    Block, Certificate, Hash, Height, Signature, Statement, Transaction, ValidatorIndex, View,
    development::{Faults, Statistics},
};

use crate::{Hop, Message, Subject, Validator};

pub struct FaultInjector {
    pub faults: Faults,
    rng: ChaCha8Rng,
}

/// The same kind of statement for the previous view or height.
fn get_earlier_statement(mut statement: Statement) -> Statement {
    let (Statement::Prepare { view: View(number), .. }
    | Statement::Skip { view: View(number) }
    | Statement::Commit { height: Height(number), .. }
    | Statement::Store { height: Height(number) }) = &mut statement;
    *number = number.wrapping_sub(1);
    statement
}

impl FaultInjector {
    pub fn new(seed: u64) -> Self {
        Self { faults: Faults::default(), rng: ChaCha8Rng::seed_from_u64(seed) }
    }

    fn draw(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.rng.random::<f64>() < probability
    }

    /// Returns a well-formed point that signs nothing of use.
    fn forge_point(&mut self, scheme: &dyn Scheme) -> Signature {
        let block_hash = Hash::compute(&[&self.rng.random::<u64>().to_be_bytes()]);
        scheme.sign_vote(&Statement::Prepare { view: View::ZERO, block_hash })
    }

    /// Returns `message` as this validator really sends it, or `None` if it is withheld.
    pub fn apply(
        &mut self,
        index: ValidatorIndex,
        scheme: &dyn Scheme,
        statistics: &mut Statistics,
        mut message: Message,
    ) -> Option<Message> {
        let Faults { forge_probability, stale_probability, corrupt_combine, withhold, .. } = self.faults;
        match &mut message {
            Message::Vote { statement, signature, .. } => {
                if self.draw(forge_probability) {
                    *signature = self.forge_point(scheme);
                } else if self.draw(stale_probability) {
                    *signature = scheme.sign_vote(&get_earlier_statement(*statement));
                }
            }
            Message::Share { subject, share, .. } => {
                if self.draw(forge_probability) {
                    let point_index = self.rng.random_range(0..share.0.len());
                    share.0[point_index] = self.forge_point(scheme);
                    statistics.bad_shares_sent += 1;
                } else if self.draw(stale_probability) {
                    *share = scheme.sign_share(&get_earlier_statement(subject.to_statement()));
                    statistics.bad_shares_sent += 1;
                }
            }
            Message::ShardVotes { .. }
            | Message::Certificate(_)
            | Message::Full { .. }
            | Message::CheckedShares { .. }
            | Message::MergeRequest(_)
            | Message::PartialSum { .. }
            | Message::Activity { .. }
            | Message::Transactions { hop: Hop::Region | Hop::Direct, .. }
                if withhold =>
            {
                return None;
            }
            Message::Stripe { proposal, .. } if withhold && proposal.header.get_proposer() != index => {
                return None;
            }
            Message::ShardVotes { votes: certificate, .. } | Message::Certificate(certificate)
                if corrupt_combine =>
            {
                certificate.aggregate.signature = self.forge_point(scheme);
            }
            Message::Full { certificate, .. } if corrupt_combine => {
                certificate.signature = self.forge_point(scheme)
            }
            Message::PartialSum { sum: Some(sum), .. } if corrupt_combine => *sum = self.forge_point(scheme),
            Message::CheckedShares { subject, shares } if corrupt_combine => {
                let forged = scheme.sign_share(&get_earlier_statement(subject.to_statement()));
                shares.first_mut()?.1 = scheme.decode_unchecked(&forged)?;
            }
            _ => {}
        }
        Some(message)
    }
}

impl Validator {
    /// Sends a variant of `block` to the first of the `regions`, and removes that region from the list.
    pub(crate) fn equivocate_as_proposer(
        &mut self,
        block: &Block,
        proofs: &[Certificate],
        regions: &mut Vec<usize>,
    ) {
        if !self.context.injector.faults.equivocate {
            return;
        }
        let expires_at_ms = self.context.genesis.get_slot_time_ms(block.header.slot);
        let marker = Transaction { payload: block.hash.0.to_vec().into(), expires_at_ms };
        let variant = Block::seal(block.header.clone(), block.metadata.clone(), [&marker]);
        let region = if regions.len() > 1 { regions.remove(0) } else { regions[0] };
        self.stripes.publish(&mut self.context, &variant, proofs.to_vec(), &[region]);
        self.equivocate_as_voter(&variant);
    }

    /// Casts every vote that concerns `block`, without logging any.
    pub(crate) fn equivocate_as_voter(&mut self, block: &Block) {
        if self.context.injector.faults.equivocate {
            let view = block.header.get_view();
            self.ballots.insert(Statement::Prepare { view, block_hash: block.hash }, view, 0);
            self.ballots.insert(Statement::Skip { view }, view, 0);
            self.queue_commit_vote(Subject::new(block), view, 0);
        }
    }
}

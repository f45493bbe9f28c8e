//! Replaces signatures with well-formed, invalid ones.

use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_crypto::Scheme;
use tiercert_protocol::Message;
use tiercert_types::{Bitmap, Hash, Signature, Statement, View, development::Faults};

pub struct Forger {
    scheme: Arc<dyn Scheme>,
    validator_count: usize,
    rng: ChaCha8Rng,
    pub bad_share_count: u64,
}

/// The same kind of statement for the previous view or height.
fn get_earlier_statement(mut statement: Statement) -> Statement {
    let number = match &mut statement {
        Statement::Prepare { view, .. } | Statement::Skip { view } | Statement::Close { view, .. } => {
            &mut view.0
        }
        Statement::Commit { height, .. } | Statement::Store { height } => &mut height.0,
    };
    *number = number.wrapping_sub(1);
    statement
}

impl Forger {
    pub fn new(scheme: Arc<dyn Scheme>, validator_count: usize, seed: u64) -> Self {
        Self { scheme, validator_count, rng: ChaCha8Rng::seed_from_u64(seed), bad_share_count: 0 }
    }

    fn draw(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.rng.random::<f64>() < probability
    }

    /// Returns a point that signs nothing of use.
    fn forge_point(&mut self) -> Signature {
        let block_hash = Hash::compute(&[&self.rng.random::<u64>().to_be_bytes()]);
        self.scheme.sign_vote(&Statement::Prepare { view: View::ZERO, block_hash })
    }

    pub fn apply(&mut self, faults: &Faults, message: &mut Message) {
        match message {
            Message::Vote { statement, signature, .. } => {
                if self.draw(faults.forge_probability) {
                    *signature = self.forge_point();
                } else if self.draw(faults.stale_probability) {
                    *signature = self.scheme.sign_vote(&get_earlier_statement(*statement));
                }
            }
            Message::Share { block_id, share, .. } => {
                if self.draw(faults.forge_probability) {
                    let point_index = self.rng.random_range(0..share.0.len());
                    share.0[point_index] = self.forge_point();
                    self.bad_share_count += 1;
                } else if self.draw(faults.stale_probability) {
                    *share = self.scheme.sign_share(&get_earlier_statement(block_id.to_statement()));
                    self.bad_share_count += 1;
                }
            }
            Message::Activity(votes) if faults.inflate_activity => {
                votes.aggregate.signers = Bitmap::full(self.validator_count)
            }
            _ if !faults.corrupt_combine => {}
            Message::Votes(certificate) | Message::Certificate(certificate) => {
                certificate.aggregate.signature = self.forge_point();
            }
            Message::Full(proof) => proof.full.signature = self.forge_point(),
            Message::PartialSum { sum: Some(sum), .. } => *sum = self.forge_point(),
            Message::CheckedShares { block_id, shares, .. } => {
                let forged = self.scheme.sign_share(&get_earlier_statement(block_id.to_statement()));
                shares[0].1 = self.scheme.decode_unchecked(&forged).expect("an own share decodes");
            }
            _ => {}
        }
    }
}

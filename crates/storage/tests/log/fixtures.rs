//! Deterministic records. Storage verifies no signature, so the certificates hold arbitrary bytes.

use std::sync::Arc;

use tiercert_types::{
    Aggregate, Bitmap, Block, ByteArray, Certificate, FinalBlock, FullCertificate, Hash, Header, Record,
    SavedCertificate, Statement, Transaction, ValidatorIndex, View, Vote, VoteKind,
};

pub const CHAIN_ID: Hash = ByteArray([7; 32]);
pub const VALIDATOR_INDEX: ValidatorIndex = ValidatorIndex(3);

/// Generates the records of a chain in which the block at height `h` has view `2h`.
#[derive(Clone, Copy)]
pub struct Chain {
    pub validator_count: usize,
    pub transaction_count: usize,
    pub payload_bytes: usize,
}

impl Chain {
    fn build_aggregate(&self, seed: u64) -> Aggregate {
        Aggregate { signers: Bitmap::full(self.validator_count), signature: ByteArray([seed as u8 | 1; 48]) }
    }

    /// Payloads are zero apart from one byte: the hardest case for telling a bit flip from a torn write.
    pub fn build_block(&self, height: u64, view: u64) -> Arc<Block> {
        let mut payload = vec![0; self.payload_bytes];
        payload[self.payload_bytes / 2] = 1;
        let transactions: Vec<_> = (0..self.transaction_count as u64)
            .map(|index| Transaction { payload: payload.clone().into(), expires_at_ms: height << 20 | index })
            .collect();
        let header = Header { height, view, slot: height, ..Header::default() };
        Arc::new(Block::seal(header, vec![0xFF; self.validator_count.div_ceil(8)].into(), &transactions))
    }

    pub fn build_final(&self, height: u64) -> FinalBlock {
        let Aggregate { signers: contributors, signature } = self.build_aggregate(height + 2);
        let (block, preliminary) = (self.build_block(height, 2 * height), self.build_aggregate(height));
        FinalBlock { block, preliminary, full: FullCertificate { contributors, signature } }
    }

    pub fn build_proof(&self, statement: Statement) -> Record {
        Record::Proof(Certificate { statement, aggregate: self.build_aggregate(5) })
    }

    pub fn build_saved(&self, height: u64) -> Record {
        let Aggregate { signers, signature } = self.build_aggregate(height + 4);
        Record::Saved(SavedCertificate { epoch: Default::default(), height, signers, signature })
    }

    /// Returns the batches that a validator appends for one block: prepare, commit, final and saved.
    pub fn build_batches(&self, height: u64) -> [Vec<Record>; 4] {
        let (final_block, view) = (self.build_final(height), View(2 * height));
        let block_hash = final_block.block.hash;
        [
            vec![
                self.build_proof(Statement::Skip { view: view - 1 }),
                Record::Block(final_block.block.clone()),
                Record::Vote(Vote { view, kind: VoteKind::Prepare(block_hash) }),
            ],
            vec![
                self.build_proof(Statement::Prepare { view, block_hash }),
                Record::Vote(Vote { view, kind: VoteKind::Commit(block_hash) }),
            ],
            vec![Record::Final(final_block)],
            vec![self.build_saved(height)],
        ]
    }
}

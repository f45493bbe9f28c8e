//! Chains with real certificates, for the mock endpoints.

use std::sync::Arc;

use tiercert_crypto::testing::TestChain;
use tiercert_types::{
    Block, Commitments, Epoch, EpochProof, EpochStart, Execution, ExecutionProof, FinalBlock, Finality,
    Genesis, GenesisApplication, Hash, Header, Level, Query, QueryResponse, ResultProof, Slot, Transaction,
    TransactionProof, TransactionResult, build_results_tree, merkle,
};

use crate::Height;

/// Far in the future, so that no block is overdue, whatever the date of the test.
pub const GENESIS_TIME_MS: u64 = 8_000_000_000_000;

pub struct MockEpoch {
    pub keys: TestChain,
    pub proof: EpochProof,
}

pub struct MockChain {
    pub keys: TestChain,
    /// From epoch 1.
    pub epochs: Vec<MockEpoch>,
    /// At level saved.
    pub results: Vec<ResultProof>,
    pub(super) blocks: Vec<(FinalBlock, Finality)>,
}

impl MockChain {
    /// Certifies one block for each `(slot, transactions)`, from height 1.
    pub fn new(keys: TestChain, contents: impl IntoIterator<Item = (Slot, Vec<Transaction>)>) -> Arc<Self> {
        Self::with_genesis(keys, |genesis| genesis.genesis_time_ms = GENESIS_TIME_MS, contents)
    }

    /// Returns a chain with the same slots and transactions, and the genesis that `edit` makes of this one.
    pub fn edit_genesis(&self, edit: impl FnOnce(&mut Genesis)) -> Arc<Self> {
        let blocks = self.blocks.iter().map(|(FinalBlock { block, .. }, _)| block);
        Self::with_genesis(
            self.keys.clone(),
            edit,
            blocks.map(|block| (block.header.slot, block.get_transactions())),
        )
    }

    pub fn with_genesis(
        mut keys: TestChain,
        edit: impl FnOnce(&mut Genesis),
        contents: impl IntoIterator<Item = (Slot, Vec<Transaction>)>,
    ) -> Arc<Self> {
        keys.edit_genesis(edit);
        let mut blocks: Vec<(FinalBlock, Finality)> = Vec::new();
        for (slot, transactions) in contents {
            let block = keys.build_final_block(blocks.last().map(|(block, _)| block), slot, &transactions);
            let finality = keys.build_finality(&block);
            blocks.push((block, finality));
        }
        Arc::new(Self { keys, epochs: Vec::new(), results: Vec::new(), blocks })
    }

    /// Returns the finality object of `height`, at exactly `level`.
    pub fn get_finality(&self, height: Height, level: Level) -> Finality {
        let mut finality = self.blocks[height as usize - 1].1.clone();
        finality.full.take_if(|_| level < Level::Full);
        finality.saved.take_if(|_| level < Level::Saved);
        finality
    }

    pub fn get_transactions(&self, height: Height) -> Vec<Transaction> {
        self.blocks[height as usize - 1].0.block.get_transactions()
    }

    /// Returns the query's data as the key. The path `/unknown` has code 1.
    pub fn answer_query(&self, query: Query) -> QueryResponse {
        let execution = &self.results[0].execution;
        QueryResponse {
            code: u32::from(query.path == "/unknown"),
            key: query.data,
            app_height: execution.app_height,
            execution: query.prove.then(|| execution.clone()),
            ..QueryResponse::default()
        }
    }

    pub fn find_proof(&self, id: &Hash, level: Level) -> Option<TransactionProof> {
        self.blocks.iter().find_map(|(FinalBlock { block, .. }, _)| {
            let index = block.transaction_ids.iter().position(|candidate| candidate == id)?;
            let path = merkle::Tree::new(&block.transaction_ids).get_path(index);
            let finality = self.get_finality(block.header.height, level);
            Some(TransactionProof { id: *id, index: index as u32, path, finality })
        })
    }
}

/// Returns a chain of 4 validators and `block_count` blocks, in consecutive slots. Block `h` holds the
/// transactions `build_transaction(h, 0..3)`.
pub fn build_chain(block_count: Height) -> Arc<MockChain> {
    let build_content = |height| (height, (0..3).map(|index| build_transaction(height, index)).collect());
    MockChain::new(TestChain::new(4, 1), (1..=block_count).map(build_content))
}

/// Returns a chain of four epochs with three blocks each. Epoch 1 grows the set from 4 to 7, epoch 2 keeps
/// all keys, and epoch 3 has a new group key. Block `h` holds `build_transaction(h, 0)`. The saved certificate of an
/// epoch's last block is of the next epoch.
pub fn build_epoch_chain() -> Arc<MockChain> {
    build_epoch_chain_at(GENESIS_TIME_MS)
}

pub fn build_epoch_chain_at(genesis_time_ms: u64) -> Arc<MockChain> {
    let mut first = TestChain::new(4, 1);
    first.edit_genesis(|genesis| genesis.genesis_time_ms = genesis_time_ms);
    let grown = first.create_successor(7);
    let mut unchanged = grown.clone();
    unchanged.epoch = Epoch(2);
    let key_sets = [&first, &grown, &unchanged, &unchanged.create_successor_with_new_key(4)];
    let mut chain =
        MockChain { keys: first.clone(), epochs: Vec::new(), results: Vec::new(), blocks: Vec::new() };
    for height in 1..=12 {
        let (keys, transactions) = (key_sets[(height as usize - 1) / 3], [build_transaction(height, 0)]);
        let next = key_sets.get(height as usize / 3).filter(|next| next.epoch != keys.epoch);
        let parent = chain.blocks.last().map(|(block, _)| block);
        let block = match next {
            Some(next) => keys.build_last_block(parent, height, &transactions, next),
            None => keys.build_final_block(parent, height, &transactions),
        };
        let mut finality = keys.build_finality(&block);
        if let Some(&next) = next {
            let start = EpochStart::new(next.get_epoch_info(), &block);
            finality.saved = Some(next.certify_saved(finality.header.get_height()));
            chain.epochs.push(MockEpoch { keys: next.clone(), proof: start.to_proof() });
        }
        chain.blocks.push((block, finality));
    }
    Arc::new(chain)
}

/// Returns a chain whose block 1 holds `build_transaction(1, 0..500)` and ends epoch 0. Block 2 is past their expiry,
/// and certifies their results at `app_height` 7. Each transaction's code is its index.
pub fn build_application_chain() -> Arc<MockChain> {
    let mut keys = TestChain::new(4, 1);
    keys.edit_genesis(|genesis| {
        genesis.genesis_time_ms = GENESIS_TIME_MS;
        genesis.application = Some(GenesisApplication::default());
    });
    let (next, transactions) =
        (keys.create_successor(4), Vec::from_iter((0..500).map(|index| build_transaction(1, index))));
    let executed = keys.build_last_block(None, 1, &transactions, &next);
    let build_result = |(&id, code)| TransactionResult {
        id,
        code,
        gas_wanted: -1,
        gas_used: i64::MAX,
        data: b"receipt".into(),
        unverified: Default::default(),
    };
    let results = Vec::from_iter(executed.block.transaction_ids.iter().zip(0..).map(build_result));
    let tree = build_results_tree(&results);
    let execution = Execution {
        app_height: 7,
        height: executed.block.header.get_height(),
        transaction_count: executed.block.header.transaction_count,
        results_root: tree.get_root(),
        app_hash: "state".into(),
    };
    let metadata =
        Commitments { executions: vec![Execution::default(), execution], ..Commitments::default() }
            .encode_metadata(&());
    let header =
        Header { epoch: 1, height: 2, slot: 9, parent_hash: executed.block.hash, ..Header::default() };
    let certifying = next.certify_block(Block::seal(header, metadata.clone(), &[]));
    let finalities = [keys.build_finality(&executed), next.build_finality(&certifying)];
    let execution = ExecutionProof::build(&metadata, finalities[1].clone(), 7).unwrap();
    let build_proof = |(result, index): (_, u32)| ResultProof {
        result,
        index,
        path: tree.get_path(index as usize),
        execution: execution.clone(),
    };
    let proof = EpochStart::new(next.get_epoch_info(), &executed).to_proof();
    Arc::new(MockChain {
        keys,
        epochs: vec![MockEpoch { keys: next, proof }],
        results: results.into_iter().zip(0..).map(build_proof).collect(),
        blocks: [executed, certifying].into_iter().zip(finalities).collect(),
    })
}

/// Returns a transaction that expires 1 s after the time of `slot` in a [`MockChain`].
pub fn build_transaction(slot: Slot, index: u32) -> Transaction {
    Transaction {
        payload: format!("payment {slot}.{index}").into(),
        expires_at_ms: GENESIS_TIME_MS + 500 * slot + 1000,
    }
}

/// Returns a chain whose block `h` is the only one of epoch `h - 1`, and holds `build_transaction(h, 0)`. The epochs in
/// `new_key_epochs` have new validators and a new group key.
pub fn build_long_epoch_chain(last_epoch: u64, new_key_epochs: &[u64]) -> Arc<MockChain> {
    let mut keys = TestChain::new(4, 1);
    keys.edit_genesis(|genesis| genesis.genesis_time_ms = GENESIS_TIME_MS);
    let mut chain =
        MockChain { keys: keys.clone(), epochs: Vec::new(), results: Vec::new(), blocks: Vec::new() };
    for height in 1..=last_epoch + 1 {
        let mut next = if new_key_epochs.contains(&height) {
            keys.create_successor_with_new_key(4)
        } else {
            keys.clone()
        };
        next.epoch = Epoch(height);
        let parent = chain.blocks.last().map(|(block, _)| block);
        let block = keys.build_last_block(parent, height, &[build_transaction(height, 0)], &next);
        let (proof, finality) =
            (EpochStart::new(next.get_epoch_info(), &block).to_proof(), keys.build_finality(&block));
        chain.epochs.push(MockEpoch { keys: next.clone(), proof });
        chain.blocks.push((block, finality));
        keys = next;
    }
    Arc::new(chain)
}

/// Returns the handover to `epoch` that a dealer of [`build_long_epoch_chain`] can sign: with the group secret of the
/// genesis, and vote keys of its own. Its `finality` is a block of the forged epoch before.
pub fn forge_handover(chain: &MockChain, epoch: u64) -> EpochProof {
    let mut dealer = chain.keys.clone();
    // The epoch seeds the vote keys.
    dealer.epoch = Epoch(1 << 32);
    dealer = dealer.create_successor(4);
    let mut next = dealer.clone();
    (dealer.epoch, next.epoch) = (Epoch(epoch - 1), Epoch(epoch));
    let parent = (epoch > 1).then(|| &chain.blocks[epoch as usize - 2].0);
    EpochStart::new(next.get_epoch_info(), &dealer.build_last_block(parent, epoch, &[], &next)).to_proof()
}

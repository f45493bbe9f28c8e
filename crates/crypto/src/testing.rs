//! A deterministic chain with real keys and real certificates, for tests and benchmarks.

use std::sync::Arc;

use blstrs::{G1Affine, Scalar};
use tiercert_types::{
    Aggregate, Bitmap, BitmapIndex, Block, BlockKind, Commitments, Epoch, EpochInfo, FinalBlock, Finality,
    FullCertificate, Genesis, GenesisValidator, Hash, Header, Height, Parameters, SavedCertificate,
    Signature, Statement, Transaction, ValidatorIndex, get_threshold,
};

use crate::{
    BlsScheme, Share, ShareSecret, TransportSecret, VoteSecret,
    curve::encode_signature,
    deal_from_seed,
    lagrange::Interpolator,
    message::{Domain, hash_message},
};

/// The secrets are indexed by validator. To change a field that the chain id covers, use [`Self::edit_genesis`].
#[derive(Clone)]
pub struct TestChain {
    /// After epoch 0, it holds that epoch's validators and group key under the original chain id.
    pub genesis: Arc<Genesis>,
    pub epoch: Epoch,
    pub vote_secrets: Vec<VoteSecret>,
    pub transport_secrets: Vec<TransportSecret>,
    pub share_secrets: Vec<ShareSecret>,
    group_secret: Scalar,
}

impl TestChain {
    pub fn new(validator_count: usize, share_width: usize) -> Self {
        Self::from_seed(validator_count, share_width, 0)
    }

    /// Chains with different seeds have different keys and chain ids.
    pub fn from_seed(validator_count: usize, share_width: usize, seed: u64) -> Self {
        let key_seed = Self::hash_seed(seed);
        let seeds = (0..validator_count).map(|index| Hash::compute(&[&key_seed.0, &index.to_be_bytes()]).0);
        let (vote_secrets, transport_secrets): (Vec<_>, Vec<_>) =
            seeds.map(|seed| (VoteSecret::from_seed(&seed), TransportSecret::from_seed(&seed))).unzip();
        let dealing = deal_from_seed(validator_count, share_width, &key_seed.0);
        let build_entry = |(index, share_keys): (usize, _)| GenesisValidator {
            index: index as u32,
            region: ["a", "b", "c"][index * 3 / validator_count].into(),
            address: format!("127.0.0.1:{}", 9000 + index),
            vote_key: vote_secrets[index].get_public_key(),
            proof_of_possession: Some(vote_secrets[index].prove_possession()),
            transport_key: Some(transport_secrets[index].get_public_key()),
            share_keys,
            initial_host: None,
            digest: None,
        };
        let threshold = get_threshold(validator_count);
        let mut genesis = Genesis {
            version: Genesis::VERSION,
            chain_id: Hash::default(),
            genesis_time_ms: 1_800_000_000_000,
            block_interval_ms: 500,
            threshold,
            share_width,
            group_key: dealing.group_key,
            development: true,
            parameters: Parameters::default(),
            application: None,
            retain_blocks: None,
            validators: dealing.share_keys.into_iter().enumerate().map(build_entry).collect(),
        };
        genesis.chain_id = genesis.compute_chain_id();
        let quorum = Bitmap::from_indices(validator_count, ValidatorIndex::iter_all(threshold));
        let coefficients = Interpolator::new(validator_count, share_width)
            .compute_coefficients(&quorum, quorum.iter_validators());
        let values = dealing.share_secrets.iter().flat_map(|secret| &secret.0);
        let group_secret =
            values.zip(coefficients).map(|(value, weight)| value.expose_scalar() * weight).sum();
        let share_secrets = dealing.share_secrets;
        Self {
            genesis: Arc::new(genesis),
            epoch: Epoch::ZERO,
            vote_secrets,
            transport_secrets,
            share_secrets,
            group_secret,
        }
    }

    pub fn hash_seed(seed: u64) -> Hash {
        Hash::compute(&[b"test chain", &seed.to_be_bytes()])
    }

    /// Applies `edit`, and computes the chain id again.
    pub fn edit_genesis(&mut self, edit: impl FnOnce(&mut Genesis)) {
        let genesis = Arc::make_mut(&mut self.genesis);
        edit(genesis);
        genesis.chain_id = genesis.compute_chain_id();
    }

    /// Returns the next epoch, with new validators and the same group key. Its shares do not belong to that key.
    pub fn create_successor(&self, validator_count: usize) -> Self {
        let mut next = self.create_successor_with_new_key(validator_count);
        Arc::make_mut(&mut next.genesis).group_key = self.genesis.group_key;
        Self { group_secret: self.group_secret, ..next }
    }

    /// Returns the next epoch, with new validators and a new group key.
    pub fn create_successor_with_new_key(&self, validator_count: usize) -> Self {
        let epoch = Epoch(self.epoch.0 + 1);
        let mut next = Self::from_seed(validator_count, self.genesis.share_width, u64::MAX - epoch.0);
        let Genesis { threshold, group_key, validators, .. } = Genesis::clone(&next.genesis);
        next.genesis =
            Arc::new(Genesis { threshold, group_key, validators, ..Genesis::clone(&self.genesis) });
        Self { epoch, ..next }
    }

    pub fn get_epoch_info(&self) -> Arc<EpochInfo> {
        Arc::new(EpochInfo { epoch: self.epoch, ..EpochInfo::from(&*self.genesis) })
    }

    pub fn get_scheme(&self, index: ValidatorIndex) -> BlsScheme {
        let vote_secret = self.vote_secrets[index].clone();
        let share_secret = self.share_secrets[index].clone();
        let transport_secret = &self.transport_secrets[index];
        let info = self.get_epoch_info();
        BlsScheme::new(self.genesis.chain_id, info, index, vote_secret, share_secret, transport_secret)
            .expect("the secrets match the genesis")
    }

    /// Returns the set of the first `count` validators.
    pub fn get_first_validators(&self, count: usize) -> Bitmap {
        Bitmap::from_indices(self.genesis.validators.len(), ValidatorIndex::iter_all(count))
    }

    fn hash_statement(&self, domain: Domain, statement: &Statement) -> G1Affine {
        hash_message(domain, &statement.encode(&self.genesis.chain_id, self.epoch))
    }

    pub fn sign_aggregate(
        &self,
        statement: &Statement,
        signers: impl IntoIterator<Item = impl BitmapIndex>,
    ) -> Aggregate {
        self.sign_point(self.hash_statement(Domain::Vote, statement), signers)
    }

    fn sign_point(
        &self,
        message: G1Affine,
        signers: impl IntoIterator<Item = impl BitmapIndex>,
    ) -> Aggregate {
        let signers = Bitmap::from_indices(self.genesis.validators.len(), signers);
        let secret: Scalar =
            signers.iter_validators().map(|index| self.vote_secrets[index].0.expose_scalar()).sum();
        Aggregate { signers, signature: encode_signature(message * secret) }
    }

    pub fn sign_share(&self, statement: &Statement, index: ValidatorIndex) -> Share {
        self.share_secrets[index].sign_point(&self.hash_statement(Domain::Group, statement))
    }

    /// Returns the signature of the group key.
    pub fn sign_as_group(&self, statement: &Statement) -> Signature {
        encode_signature(self.hash_statement(Domain::Group, statement) * self.group_secret)
    }

    /// Certifies `block` with the first t validators.
    pub fn certify_block(&self, block: Block) -> FinalBlock {
        let statement = Statement::Commit { height: block.header.get_height(), block_hash: block.hash };
        let contributors = self.get_first_validators(self.genesis.threshold);
        let preliminary = self.sign_aggregate(&statement, contributors.iter_validators());
        let full = FullCertificate { contributors, signature: self.sign_as_group(&statement) };
        FinalBlock { block: Arc::new(block), preliminary, full }
    }

    /// Seals and certifies the child of `parent`, or the first block, in `slot`. Its view is its height.
    pub fn build_final_block(
        &self,
        parent: Option<&FinalBlock>,
        slot: u64,
        transactions: &[Transaction],
    ) -> FinalBlock {
        self.build_block(parent, slot, transactions, BlockKind::Regular)
    }

    /// Like [`Self::build_final_block`], for the block that ends this epoch and installs `next`.
    pub fn build_last_block(
        &self,
        parent: Option<&FinalBlock>,
        slot: u64,
        transactions: &[Transaction],
        next: &Self,
    ) -> FinalBlock {
        let next_epoch_hash = next.get_epoch_info().compute_hash();
        self.build_block(parent, slot, transactions, BlockKind::Last { next_epoch_hash })
    }

    fn build_block(
        &self,
        parent: Option<&FinalBlock>,
        slot: u64,
        transactions: &[Transaction],
        kind: BlockKind,
    ) -> FinalBlock {
        let metadata = match (self.epoch, kind) {
            (Epoch::ZERO, BlockKind::Regular) => Default::default(),
            _ => Commitments::new(kind, &[]).encode_metadata(&()),
        };
        let height = parent.map_or(1, |parent| parent.block.header.height + 1);
        let parent_hash = parent.map_or(self.genesis.chain_id, |parent| parent.block.hash);
        let header =
            Header { epoch: self.epoch.0, height, view: height, slot, parent_hash, ..Header::default() };
        self.certify_block(Block::seal(header, metadata, transactions))
    }

    /// Returns the store votes of the first f+1 validators for `height`.
    pub fn certify_saved(&self, height: Height) -> SavedCertificate {
        let signers = ValidatorIndex::iter_all(self.genesis.get_fault_bound() + 1);
        let Aggregate { signers, signature } = self.sign_aggregate(&Statement::Store { height }, signers);
        SavedCertificate { epoch: self.epoch, height: height.0, signers, signature }
    }

    /// Returns the finality object of `block` at level saved.
    pub fn build_finality(&self, block: &FinalBlock) -> Finality {
        Finality {
            header: block.block.header.clone(),
            block_hash: block.block.hash,
            preliminary: block.preliminary.clone(),
            full: Some(block.full.clone()),
            saved: Some(self.certify_saved(block.block.header.get_height())),
        }
    }
}

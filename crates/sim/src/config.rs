//! What is fixed for one simulation, and the keys that follow from it.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiercert_consensus::{Schedule, compute_proposer_order};
use tiercert_crypto::{Scheme, testing::TestChain};
use tiercert_types::{
    Aggregate, Bitmap, Epoch, EpochInfo, FullCertificate, Genesis, GenesisApplication, GenesisValidator,
    Hash, Parameters, PeerId, Statement, ValidatorIndex, get_threshold,
};

use crate::{NodeId, Property, mock::MockScheme};

/// The wall clock at simulated time 0.
pub const GENESIS_TIME_MS: u64 = 1_800_000_000_000;
/// The hosts in the roster without [`Config::hosts`].
const DEFAULT_HOST_COUNT: usize = 5;
/// In a region of these sizes, each validator then has a host of its own, since it shares no link with a few others.
const DEDICATED_HOST_REGION_SIZES: Range<usize> = DEFAULT_HOST_COUNT + 1..8 * DEFAULT_HOST_COUNT;

/// Process `i` runs on host `i % host_count`.
#[derive(Clone, Copy, Debug)]
pub struct HostConfig {
    pub host_count: usize,
    pub cores_per_host: usize,
}

#[derive(Clone, Debug)]
pub struct Config {
    pub seed: u64,
    /// The region of each node.
    pub regions: Vec<usize>,
    /// This many of the last nodes are not in the genesis. Their logs start as lost.
    pub joiner_count: usize,
    /// The one-way delay between each pair of regions.
    pub delays_ms: Vec<Vec<u64>>,
    pub parameters: Parameters,
    /// A smaller set follows the rules of a set of this size.
    pub min_rule_size: usize,
    pub block_interval_ms: u64,
    pub share_width: usize,
    /// If set, every process has an application, whose first block has this `app_height`.
    pub initial_app_height: Option<u64>,
    pub byzantine: Vec<NodeId>,
    /// The Byzantine validators that run a second process with the same keys.
    pub twins: Vec<NodeId>,
    /// Two Byzantine validators whose vote keys add up to the identity. It is ignored with `uses_bls`.
    pub opposite_vote_keys: Option<[NodeId; 2]>,
    pub uses_bls: bool,
    /// If set, processes wait for the cores and the disk of their host. Otherwise the protocol thread takes no time.
    pub hosts: Option<HostConfig>,
    /// Whether a message waits for the handshake of its connection.
    pub models_connections: bool,
    /// Whether the transport reports peers that refuse connections.
    pub reports_reachability: bool,
    /// Without `hosts`, the time from an input until the validator advances. Inputs within it form one batch.
    pub batch_delay_us: u64,
    /// Whether a broken voting rule is a violation even before it breaks a promise.
    pub checks_rules: bool,
    /// If set, violations of all other properties are ignored.
    pub only_property: Option<Property>,
}

impl Config {
    /// Correct validators in three equal regions that are 20, 80 and 150 ms apart.
    pub fn new(validator_count: usize) -> Self {
        Self {
            seed: 1,
            regions: (0..validator_count).map(|index| index * 3 / validator_count).collect(),
            joiner_count: 0,
            delays_ms: vec![vec![0, 20, 80], vec![20, 0, 150], vec![80, 150, 0]],
            parameters: Parameters::default(),
            min_rule_size: 0,
            block_interval_ms: 500,
            share_width: 1,
            initial_app_height: None,
            byzantine: Vec::new(),
            twins: Vec::new(),
            opposite_vote_keys: None,
            uses_bls: false,
            hosts: None,
            models_connections: false,
            reports_reachability: true,
            batch_delay_us: 500,
            checks_rules: true,
            only_property: None,
        }
    }

    /// Returns the configuration of a genesis that consists of `nodes`, with their indices in place of their ids.
    pub(crate) fn select_members(&self, nodes: &[NodeId]) -> Self {
        let find_index =
            |node: &NodeId| nodes.iter().position(|other| other == node).map(ValidatorIndex::from_usize);
        Self {
            regions: nodes.iter().map(|&node| self.regions[node]).collect(),
            joiner_count: 0,
            byzantine: self.byzantine.iter().filter_map(find_index).collect(),
            twins: self.twins.iter().filter_map(find_index).collect(),
            opposite_vote_keys: self
                .opposite_vote_keys
                .and_then(|[first, second]| Some([find_index(&first)?, find_index(&second)?])),
            ..self.clone()
        }
    }

    /// Sets `hosts` and `models_connections`.
    pub fn with_hosts(self, host_count: usize, cores_per_host: usize) -> Self {
        Self { hosts: Some(HostConfig { host_count, cores_per_host }), models_connections: true, ..self }
    }
}

/// The set of one epoch, and every validator's secrets.
pub struct Keys {
    pub info: Arc<EpochInfo>,
    /// The same set, with the chain's id and schedule.
    pub genesis: Arc<Genesis>,
    pub schemes: Vec<Arc<dyn Scheme>>,
}

impl Keys {
    pub fn new(config: &Config) -> Self {
        let validator_count = config.regions.len();
        let mut bls_chain =
            config.uses_bls.then(|| TestChain::from_seed(validator_count, config.share_width, config.seed));
        let mut genesis = match &bls_chain {
            // The chain id selects the order of proposers, so it depends on the seed alone.
            Some(chain) => {
                Genesis { chain_id: TestChain::hash_seed(config.seed), ..Genesis::clone(&chain.genesis) }
            }
            None => build_keyless_genesis(config),
        };
        (genesis.genesis_time_ms, genesis.block_interval_ms) = (GENESIS_TIME_MS, config.block_interval_ms);
        genesis.parameters = config.parameters.clone();
        genesis.application = config.initial_app_height.map(|initial_height| GenesisApplication {
            genesis_hash: Hash::default(),
            initial_height,
            max_block_gas: None,
            skip_heights: Vec::new(),
        });
        let host_count = config.hosts.map_or(DEFAULT_HOST_COUNT, |hosts| hosts.host_count);
        for (index, (validator, region)) in genesis.validators.iter_mut().zip(&config.regions).enumerate() {
            let region_size = config.regions.iter().filter(|other| *other == region).count();
            let shares_host = config.hosts.is_some() || !DEDICATED_HOST_REGION_SIZES.contains(&region_size);
            validator.region = region.to_string();
            validator.address = match shares_host {
                true => format!("host{}:{index}", index % host_count),
                false => format!("validator{index}:{index}"),
            };
        }
        let genesis = Arc::new(genesis);
        let schemes = if let Some(chain) = &mut bls_chain {
            chain.genesis = genesis.clone();
            ValidatorIndex::iter_all(validator_count)
                .map(|index| Arc::new(chain.get_scheme(index)) as _)
                .collect()
        } else {
            let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
            let mut schemes =
                MockScheme::deal(validator_count, genesis.threshold, config.share_width, &mut rng);
            if let Some(validators) = config.opposite_vote_keys {
                MockScheme::negate_vote_key(&mut schemes, validators);
            }
            schemes.into_iter().map(|scheme| Arc::new(scheme) as _).collect()
        };
        Self { info: Arc::new((&*genesis).into()), genesis, schemes }
    }

    /// `config` lists only `nodes`.
    pub fn for_epoch(config: &Config, chain_id: Hash, epoch: Epoch, nodes: &[NodeId]) -> Self {
        let Self { genesis, schemes, .. } = Self::new(config);
        let mut genesis = Genesis { chain_id, ..Arc::unwrap_or_clone(genesis) };
        for (validator, &node) in genesis.validators.iter_mut().zip(nodes) {
            validator.transport_key = Some(derive_mock_peer_id(node).0);
        }
        Self { info: Arc::new(EpochInfo { epoch, ..(&genesis).into() }), genesis: Arc::new(genesis), schemes }
    }

    /// The permutation that the schedule follows.
    pub fn compute_proposer_order(&self) -> Vec<ValidatorIndex> {
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for (index, validator) in ValidatorIndex::iter_all(self.schemes.len()).zip(&self.genesis.validators) {
            regions.entry(&validator.region).or_default().push(index);
        }
        compute_proposer_order(&self.genesis.chain_id, regions.values())
    }

    pub fn build_schedule(&self) -> Schedule {
        let view_ms = self.genesis.block_interval_ms.max(2 * self.genesis.parameters.max_delay_ms);
        Schedule::new(self.compute_proposer_order(), self.genesis.threshold, view_ms)
    }

    /// Signatures are deterministic, so this equals the sum of the votes that `signers` sent.
    pub fn assemble_aggregate(&self, statement: &Statement, signers: Bitmap) -> Option<Aggregate> {
        let votes: Vec<_> =
            signers.iter_validators().map(|signer| self.schemes[signer].sign_vote(statement)).collect();
        Some(Aggregate { signers, signature: self.schemes[0].add_signatures(&votes)? })
    }

    /// Merges the shares of the first t `owners`.
    pub fn assemble_full(&self, statement: &Statement, owners: &Bitmap) -> Option<FullCertificate> {
        let contributors =
            Bitmap::from_indices(self.schemes.len(), owners.iter().take(self.genesis.threshold));
        let sign = |owner: ValidatorIndex| {
            Some((owner, self.schemes[0].decode_unchecked(&self.schemes[owner].sign_share(statement))?))
        };
        let shares = contributors.iter_validators().map(sign).collect::<Option<Vec<_>>>()?;
        Some(FullCertificate {
            signature: self.schemes[0].merge_shares(&contributors, &shares)?,
            contributors,
        })
    }
}

pub fn derive_mock_peer_id(node: NodeId) -> PeerId {
    PeerId(Hash::compute(&[&node.0.to_be_bytes()]))
}

fn build_keyless_genesis(config: &Config) -> Genesis {
    let build_entry = |index| GenesisValidator {
        index,
        region: String::new(),
        address: String::new(),
        vote_key: Default::default(),
        proof_of_possession: None,
        transport_key: Some(derive_mock_peer_id(ValidatorIndex(index)).0),
        share_keys: Vec::new(),
        initial_host: None,
        digest: None,
    };
    Genesis {
        version: Genesis::VERSION,
        chain_id: Hash::compute(&[&config.seed.to_be_bytes()]),
        genesis_time_ms: 0,
        block_interval_ms: 0,
        threshold: get_threshold(config.regions.len()),
        share_width: config.share_width,
        group_key: Default::default(),
        development: true,
        parameters: Parameters::default(),
        application: None,
        retain_blocks: None,
        validators: (0..config.regions.len() as u32).map(build_entry).collect(),
    }
}

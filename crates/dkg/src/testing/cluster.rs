//! Validators that share one [`Ceremony`], and whose chunks are final in the next block.

use std::sync::Arc;

use bytes::Bytes;
use tiercert_crypto::{ShareSecret, TransportSecret, VoteSecret, testing::TestChain};
use tiercert_types::{Epoch, EpochInfo, Genesis, Hash, Header, Height};

use super::forger::Forger;
use crate::{
    Ceremony, Change, ChangeStatus, Checkpoint, Chunk, Eligibility, Participant, RosterEntry, Step,
    Submission, encode_system_data,
};

pub const ELIGIBLE: Eligibility = Eligibility {
    has_history: true,
    has_current_log: true,
    has_connections: true,
    protocol_versions: &[5, 6],
};
/// 2.5 MB/s at the default block interval.
const MAX_SYSTEM_DATA_BYTES: usize = 1_250_000;
const MAX_BLOCKS_PER_STEP: usize = 2000;

pub struct Node {
    pub entry: RosterEntry,
    pub vote_secret: VoteSecret,
    pub transport_secret: TransportSecret,
    pub share: Option<ShareSecret>,
    pub participant: Participant,
    pub eligibility: Eligibility,
    pub is_online: bool,
}

impl Node {
    fn new(
        entry: RosterEntry,
        vote_secret: VoteSecret,
        transport_secret: TransportSecret,
        share: Option<ShareSecret>,
    ) -> Self {
        let participant =
            Participant::new(vote_secret.clone(), share.clone()).with_dealing_seed(entry.transport_key.0);
        Self {
            entry,
            vote_secret,
            transport_secret,
            share,
            participant,
            eligibility: ELIGIBLE,
            is_online: true,
        }
    }

    pub fn restart_participant(&mut self) {
        self.participant = Participant::new(self.vote_secret.clone(), self.share.clone());
    }
}

pub struct Cluster {
    pub genesis: Arc<Genesis>,
    pub ceremony: Ceremony,
    /// The validators of the genesis, and then the candidates.
    pub nodes: Vec<Node>,
    pub submissions: Vec<Submission>,
    /// The header and the system data of each block, from height 1.
    pub blocks: Vec<(Header, Bytes)>,
}

impl Cluster {
    /// The first `validator_count` of `node_count` nodes form epoch 0.
    pub fn new(validator_count: usize, share_width: usize, node_count: usize) -> Self {
        let chain = TestChain::new(validator_count, share_width);
        let current = Arc::new(EpochInfo::from(&*chain.genesis));
        let create_node = |index: usize| {
            if let Some(member) = current.members.get(index) {
                let (vote_secret, share) =
                    (chain.vote_secrets[index].clone(), chain.share_secrets[index].clone());
                return Node::new(
                    member.into(),
                    vote_secret,
                    chain.transport_secrets[index].clone(),
                    Some(share),
                );
            }
            let seed = Hash::compute(&[b"candidate", &index.to_be_bytes()]).0;
            let (vote_secret, transport_secret) =
                (VoteSecret::from_seed(&seed), TransportSecret::from_seed(&seed));
            let entry = RosterEntry {
                name: format!("operator {index}"),
                region: ["a", "b", "c"][index % 3].into(),
                address: format!("127.0.0.1:{}", 9000 + index),
                transport_key: transport_secret.get_public_key(),
                ..RosterEntry::default()
            };
            Node::new(entry.sign_with(&vote_secret), vote_secret, transport_secret, None)
        };
        Self {
            nodes: (0..node_count).map(create_node).collect(),
            ceremony: Ceremony::new(&chain.genesis, current, Checkpoint::new(Epoch::ZERO, Height(1))),
            genesis: chain.genesis,
            submissions: Vec::new(),
            blocks: Vec::new(),
        }
    }

    /// Returns the next change, with the nodes at `node_indices` as its roster.
    pub fn create_change(&self, node_indices: impl IntoIterator<Item = usize>) -> Change {
        let sequence = self.ceremony.get_status().next_sequence;
        Change {
            roster: node_indices.into_iter().map(|index| self.nodes[index].entry.clone()).collect(),
            ..Change::new(self.genesis.chain_id, self.ceremony.get_current_epoch(), sequence)
        }
    }

    pub fn get_forger(&self, node_index: usize) -> Forger<'_> {
        let (Node { entry, vote_secret, .. }, state) = (&self.nodes[node_index], &self.ceremony.state);
        let old_index = state.current.members.iter().position(|member| member.vote_key == entry.vote_key);
        let party = old_index
            .map(|index| index as u32)
            .or_else(|| state.progress.as_ref()?.plan.find_party(&entry.vote_key));
        Forger { ceremony: &self.ceremony, vote_secret, party: party.expect("the node is in neither set") }
    }

    /// Finalizes the approvals of validators t-1 down to 0, so that each dealer's rank is its index.
    pub fn start_change(&mut self, change: &Change) {
        let current = self.ceremony.get_current_epoch();
        let approvers = current.members[..current.get_threshold()].iter().rev();
        let indices = approvers
            .filter_map(|member| self.nodes.iter().position(|node| node.entry.vote_key == member.vote_key));
        self.submissions = indices.map(|index| self.get_forger(index).approve_unchecked(change)).collect();
        let approvals =
            self.submissions.iter().flat_map(|submission| submission.collect_chunks(&self.ceremony));
        self.append_chunks(&Vec::from_iter(approvals));
    }

    /// Returns the chunks of all submissions and online nodes, in order of priority.
    pub fn collect_chunks(&mut self) -> Vec<Chunk> {
        let mut chunks = Vec::from_iter(
            self.submissions.iter().flat_map(|submission| submission.collect_chunks(&self.ceremony)),
        );
        for node in self.nodes.iter_mut().filter(|node| node.is_online) {
            chunks.extend(
                node.participant
                    .collect_chunks(&self.ceremony, &node.eligibility)
                    .expect("the dealings are readable"),
            );
        }
        chunks.sort_by_key(Chunk::get_id);
        chunks
    }

    /// Returns the header of the next block. The proposers rotate.
    pub fn create_header(&self) -> Header {
        let (current, Height(height)) = (self.ceremony.get_current_epoch(), self.ceremony.get_next_height());
        let proposer = (height % current.members.len() as u64) as u32;
        Header { epoch: current.epoch.0, height, proposer, ..Header::default() }
    }

    pub fn append_block(&mut self, header: Header, system_data: Bytes) {
        self.ceremony.apply_block(&header, &system_data).expect("the dealings are readable");
        self.blocks.push((header, system_data));
        self.submissions.retain(|submission| !submission.is_finished(&self.ceremony));
    }

    pub fn append_chunks(&mut self, chunks: &[Chunk]) {
        self.append_block(self.create_header(), encode_system_data(chunks, MAX_SYSTEM_DATA_BYTES));
    }

    pub fn run_blocks(&mut self, block_count: usize) {
        for _ in 0..block_count {
            let chunks = self.collect_chunks();
            self.append_chunks(&chunks);
        }
    }

    #[track_caller]
    pub fn run_until(&mut self, step: Step) {
        for _ in 0..MAX_BLOCKS_PER_STEP {
            if self.get_change_status().step == step {
                return;
            }
            self.run_blocks(1);
        }
        panic!("expected step {step:?}: {:#?}", self.ceremony.get_status());
    }

    #[track_caller]
    pub fn get_change_status(&self) -> ChangeStatus {
        self.ceremony.get_status().change.expect("no change has started")
    }

    /// Rebuilds the ceremony of the current epoch.
    pub fn replay_from(&self, checkpoint: Checkpoint) -> Ceremony {
        let blocks = &self.blocks[checkpoint.next_height.0 as usize - 1..];
        let mut ceremony =
            Ceremony::new(&self.genesis, self.ceremony.get_current_epoch().clone(), checkpoint);
        for (header, system_data) in blocks {
            ceremony.apply_block(header, system_data).expect("memory causes no error");
        }
        ceremony
    }

    /// Runs the change until it is ready, and restarts every node in the next epoch with any share that it can derive.
    #[track_caller]
    pub fn enter_next_epoch(&mut self) {
        self.run_until(Step::Ready);
        for node in &mut self.nodes {
            node.share = node.participant.derive_share(&self.ceremony).ok();
            node.restart_participant();
        }
        let next_epoch = self.ceremony.get_next_epoch().expect("the change is ready");
        let checkpoint = Checkpoint::new(next_epoch.epoch, self.ceremony.get_next_height());
        self.ceremony = Ceremony::new(&self.genesis, next_epoch, checkpoint);
    }
}

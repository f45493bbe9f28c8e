//! The public state of one epoch's changes. It is a function of the epoch's final blocks alone.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tiercert_types::{Epoch, EpochInfo, Genesis, Hash, Header, Height, ValidatorIndex};

use crate::{
    approval::{Approvals, Proposal},
    change::Change,
    chunk::{Body, Chunk, decode_system_data},
    dealers::WINDOW_BYTES,
    filter::{ChunkFilter, PartialContent},
    fragments::hash_value,
    plan::Plan,
    progress::{Progress, Step},
    session::Session,
    status::{CeremonyStatus, ChangeStatus},
    store::BlockSource,
};

/// The state from which a replay of the blocks from `next_height` on rebuilds a ceremony. It holds no secret, and
/// any earlier checkpoint of the epoch gives the same result.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub epoch: Epoch,
    pub next_height: Height,
    approvals: Approvals,
    /// The change that the block before `next_height` started.
    started: Option<Proposal>,
    exposed_changes: Vec<Hash>,
}

impl Checkpoint {
    /// Returns the state before the first block of `epoch`.
    pub fn new(epoch: Epoch, first_height: Height) -> Self {
        Self {
            epoch,
            next_height: first_height,
            approvals: Approvals::default(),
            started: None,
            exposed_changes: Vec::new(),
        }
    }

    pub fn has_started_change(&self) -> bool {
        self.started.is_some()
    }

    /// Whether the approval of `validator` is among those that started the change.
    pub fn has_approver(&self, validator: ValidatorIndex) -> bool {
        self.started.as_ref().is_some_and(|started| started.approvers.contains(&validator))
    }

    /// Whether the members of `current` have signed every approval in another node's checkpoint, and t of them its
    /// started change. That node may still have omitted or reordered approvals. That keeps this one out of the
    /// ceremony, because the session id covers them.
    pub fn verify_approvals(&self, chain_id: &Hash, current: &EpochInfo) -> bool {
        let proposals = &self.approvals.proposals;
        self.epoch == current.epoch
            && proposals.len() <= current.members.len()
            && self.approvals.started_sequence == self.started.as_ref().map_or(0, |started| started.sequence)
            && self.started.iter().all(|started| started.approvers.len() >= current.get_threshold())
            && proposals
                .iter()
                .chain(&self.started)
                .all(|proposal| proposal.verify_signatures(chain_id, current))
    }
}

/// The deterministic part of a change, which every node runs.
pub struct Ceremony {
    is_development: bool,
    block_interval_ms: u64,
    block_source: Option<BlockSource>,
    checkpoint: Checkpoint,
    pub(crate) state: ChunkFilter,
    /// Present together with `state.progress`.
    session: Option<Session>,
    /// Why the content of the started change is invalid.
    content_error: Option<String>,
    ready_height: Option<Height>,
    /// A failed read of a dealing has interrupted a block.
    is_poisoned: bool,
}

impl Ceremony {
    /// A `max_cached_bytes` with which a ceremony without faults reads no block again: twice the dealings that are
    /// requested at a time.
    pub const CACHED_BYTES: usize = 2 * WINDOW_BYTES;

    /// Panics if `checkpoint` belongs to another epoch than `current`.
    pub fn new(genesis: &Genesis, current: Arc<EpochInfo>, checkpoint: Checkpoint) -> Self {
        assert_eq!(checkpoint.epoch, current.epoch, "the checkpoint must belong to the current epoch");
        let Checkpoint { approvals, next_height, .. } = checkpoint.clone();
        let mut ceremony = Self {
            is_development: genesis.development,
            block_interval_ms: genesis.block_interval_ms,
            block_source: None,
            checkpoint,
            state: ChunkFilter {
                chain_id: genesis.chain_id,
                next_height,
                current,
                approvals,
                content: None,
                progress: None,
            },
            session: None,
            content_error: None,
            ready_height: None,
            is_poisoned: false,
        };
        ceremony.reset_change();
        ceremony
    }

    /// Keeps only the latest `max_cached_bytes` of the dealings in memory. For the others, `read_system_data` gets the
    /// height of a block that was applied.
    pub fn with_stored_blocks(
        self,
        max_cached_bytes: usize,
        read_system_data: impl Fn(Height) -> io::Result<Bytes> + Send + Sync + 'static,
    ) -> Self {
        let source = BlockSource { max_cached_bytes, read_system_data: Arc::new(read_system_data) };
        Self { block_source: Some(source), ..self }
    }

    /// Applies the final block of this epoch at [`Self::get_next_height`], and panics for any other block.
    /// `system_data` may be any bytes.
    ///
    /// Only a stored block causes errors. Every later call then fails too: rebuild the ceremony from its checkpoint.
    pub fn apply_block(&mut self, header: &Header, system_data: &[u8]) -> io::Result<()> {
        self.check_poison()?;
        let expected = (self.state.current.epoch, self.state.next_height);
        assert_eq!(
            (header.get_epoch(), header.get_height()),
            expected,
            "unexpected epoch or height of a block"
        );
        self.is_poisoned = true;
        if let Some(progress) = self.state.progress.as_mut().filter(|progress| progress.step == Step::Attest)
        {
            progress.proposers.insert(header.get_proposer());
        }
        for chunk in decode_system_data(system_data) {
            if !self.state.is_needed(&chunk) {
                continue;
            }
            // Only a faulty proposer includes such a chunk, and so it wastes at most one verification.
            if !self.state.is_authentic(&chunk) {
                break;
            }
            self.apply_chunk(&chunk, header)?;
        }
        self.start_session(header);
        self.end_block()?;
        self.is_poisoned = false;
        Ok(())
    }

    pub fn get_current_epoch(&self) -> &Arc<EpochInfo> {
        &self.state.current
    }

    pub fn get_next_height(&self) -> Height {
        self.state.next_height
    }

    /// Returns the height of the block that made a change ready.
    pub fn get_ready_height(&self) -> Option<Height> {
        self.ready_height
    }

    /// Returns the next epoch once a change is ready. It never changes afterwards.
    pub fn get_next_epoch(&self) -> Option<Arc<EpochInfo>> {
        self.ready_height.and(self.session.as_ref()?.next_epoch.clone())
    }

    /// Returns the id of the change and the next epoch without its new threshold keys, once a valid content is final.
    pub fn get_draft(&self) -> Option<(Hash, &EpochInfo)> {
        self.state.progress.as_ref().map(|progress| (progress.plan.change_id, &progress.plan.draft))
    }

    /// Returns the latest checkpoint. It follows the chain until a change starts, and then stays at that start.
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// Clone the result for another thread.
    pub fn get_filter(&self) -> &ChunkFilter {
        &self.state
    }

    pub fn get_status(&self) -> CeremonyStatus {
        let ChunkFilter { current, approvals, progress, .. } = &self.state;
        let failure =
            self.content_error.as_deref().or(self.session.as_ref().and_then(|session| session.failure));
        let started = self.checkpoint.started.as_ref();
        CeremonyStatus {
            epoch: current.epoch,
            height: self.state.next_height.saturating_sub(1),
            next_sequence: approvals.get_next_sequence(current.get_fault_bound()),
            required_approval_count: current.get_threshold(),
            proposals: approvals.proposals.iter().map(Into::into).collect(),
            change: started.map(|proposal| ChangeStatus::new(proposal, progress.as_ref(), failure)),
            exposed_changes: self.checkpoint.exposed_changes.clone(),
        }
    }

    pub(crate) fn get_started_proposal(&self) -> Option<&Proposal> {
        self.checkpoint.started.as_ref()
    }

    /// Returns the state of the started change, if its content is final and valid.
    pub(crate) fn get_running_change(&self) -> io::Result<Option<(&Progress, &Session)>> {
        self.check_poison().map(|()| self.state.progress.as_ref().zip(self.session.as_ref()))
    }

    fn check_poison(&self) -> io::Result<()> {
        if self.is_poisoned {
            return Err(io::Error::other(format!(
                "a failed read has interrupted block {}",
                self.state.next_height
            )));
        }
        Ok(())
    }

    fn apply_chunk(&mut self, chunk: &Chunk, header: &Header) -> io::Result<()> {
        match (&*chunk.0, self.session.as_mut().zip(self.state.progress.as_mut())) {
            (Body::Approval(approval), _) => self.state.approvals.add_approval(approval),
            (Body::Content { hashes, index, bytes, .. }, _) => {
                let content = self.state.content.as_mut().expect("the fragment is needed");
                content.fragment_count = hashes.len();
                content.fragments.insert(*index, bytes.clone());
            }
            (Body::Signed { envelope, .. }, Some((session, progress))) => {
                session.apply_message(progress, envelope)?
            }
            (Body::Fragment { dealer, index, bytes, .. }, Some((session, progress))) => {
                session.store.insert_fragment((*dealer, *index), header.get_height(), bytes.clone());
                session.record_fragment(progress, *dealer, *index)?;
            }
            (_, None) => unreachable!("only a running change needs {chunk:?}"),
        }
        Ok(())
    }

    /// Starts the session after the block of `header`, if that has completed the content.
    fn start_session(&mut self, header: &Header) {
        let Some(content) = self.state.content.take_if(|content| content.is_complete()) else { return };
        let content = Vec::from_iter(content.fragments.into_values()).concat();
        match self.create_plan(&content, header.compute_hash()).map(Arc::new) {
            Ok(plan) => {
                self.session = Some(Session::new(plan.clone(), self.block_source.clone()));
                self.state.progress = Some(Progress::new(plan));
            }
            Err(cause) => self.content_error = Some(cause),
        }
    }

    fn create_plan(&self, content: &[u8], block_hash: Hash) -> Result<Plan, String> {
        let proposal = self.checkpoint.started.as_ref().expect("only a started change has content");
        let change = Change::try_from_slice(content)
            .map_err(|error| format!("the change does not decode: {error}"))?;
        change.check_fields(&self.state.chain_id, self.is_development, &self.state.current)?;
        if change.sequence != proposal.sequence {
            return Err(format!(
                "sequence is {}, but the approvals name {}",
                change.sequence, proposal.sequence
            ));
        }
        // This covers the whole state, which may stem from another node's checkpoint. So all nodes with one id evaluate
        // the later blocks alike, and a node with another state lacks the t attestations that its mask needs.
        let session_id = hash_value("session", &(block_hash, proposal, &self.state.approvals));
        Ok(Plan::new(&change, proposal, session_id, self.state.current.clone()))
    }

    fn end_block(&mut self) -> io::Result<()> {
        if let Some((session, progress)) = self.session.as_mut().zip(self.state.progress.as_mut()) {
            match progress.step {
                Step::Deal => progress.dealers.request_dealings(&progress.plan, self.block_interval_ms),
                Step::Attest if progress.can_freeze() => session.freeze_dealings(progress)?,
                _ => {}
            }
        }
        let height = self.state.next_height;
        self.state.next_height += 1;
        if self.state.is_ready() {
            self.ready_height.get_or_insert(height);
        } else if let Some(proposal) = self.state.approvals.take_approved(self.state.current.get_threshold())
        {
            // A mask is public once it is sent, even if no block includes it.
            let exposed = self.state.progress.as_ref().filter(|progress| progress.step == Step::Mask);
            self.checkpoint.exposed_changes.extend(exposed.map(|progress| progress.plan.change_id));
            self.checkpoint.started = Some(proposal);
            self.advance_checkpoint();
            self.reset_change();
        } else if self.checkpoint.started.is_none() {
            self.advance_checkpoint();
        }
        Ok(())
    }

    fn advance_checkpoint(&mut self) {
        self.checkpoint.next_height = self.state.next_height;
        self.checkpoint.approvals.clone_from(&self.state.approvals);
    }

    /// Discards any earlier change, and awaits the content of the one in the checkpoint.
    fn reset_change(&mut self) {
        let change_id = self.checkpoint.started.as_ref().map(|proposal| proposal.change_id);
        self.state.content =
            change_id.map(|change_id| PartialContent { change_id, ..PartialContent::default() });
        (self.state.progress, self.session, self.content_error) = (None, None, None);
    }
}

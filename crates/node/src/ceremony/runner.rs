//! The loop of the `ceremony` thread, over the epochs and their blocks.

use std::{sync::Arc, thread, time::Duration};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use tiercert_api::Ledger;
use tiercert_config::is_erasure_recorded;
use tiercert_dkg::{Ceremony, Checkpoint, Eligibility, Participant, ShareError, Step};
use tiercert_network::SUPPORTED_PROTOCOL_VERSIONS;
use tiercert_protocol::{CeremonyUpdate, NextEpoch};
use tiercert_storage::Reader;
use tiercert_types::{ApplicationState, Commitments, Epoch, EpochInfo, Genesis, Hash, Header, Height};

use super::{
    approvals::OwnApproval,
    blocks::attach_stored_blocks,
    epochs::{find_dealing_epoch, read_epoch},
    files::CeremonyFiles,
    mailbox::{Mailbox, NodeCondition},
};
use crate::next_peers::Connections;

/// A start replays at most this many blocks, unless a change is in progress.
const CHECKPOINT_BLOCK_COUNT: u64 = 256;
/// Between two reads of what the log has not stored yet.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A forced handover is noticed within this time.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// After a failure of the disk, or at a damaged block.
const RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Resources {
    pub genesis: Arc<Genesis>,
    pub reader: Reader,
    pub ledger: Arc<Ledger>,
    pub files: Arc<CeremonyFiles>,
}

impl Resources {
    fn read_epoch(&self, epoch: Epoch) -> Result<(Arc<EpochInfo>, Height)> {
        read_epoch(&self.genesis, &self.reader, epoch)
    }

    /// Returns a height from `first_height` on, below which all blocks predate system data. They can be years of history.
    fn skip_old_blocks(&self, first_height: Height) -> Height {
        let (mut low, mut high) = (first_height, self.reader.get_tip_height() + 1);
        while low < high {
            let middle = low + high.distance_from(low) / 2;
            match self.reader.read_final(middle) {
                Ok(Some(stored)) if Commitments::split_metadata(&stored.block.metadata).is_none() => {
                    low = middle + 1
                }
                _ => high = middle,
            }
        }
        low
    }

    /// A damaged epoch counts as one that does not list this node.
    fn has_left_before(&self, current: &EpochInfo) -> bool {
        let is_listed = |info: &EpochInfo| self.files.find_share_keys(info).is_some();
        let mut earlier_epochs = Epoch::ZERO.iter_through(current.epoch).rev().skip(1);
        self.files.secrets.read().is_some()
            && !is_listed(current)
            && earlier_epochs.any(|epoch| self.read_epoch(epoch).is_ok_and(|(info, _)| is_listed(&info)))
    }

    /// Whether an earlier process has begun to erase the keys. That needs no peer, which a leaver may no longer reach.
    fn has_unfinished_erasure(&self) -> bool {
        let files = &self.files;
        files.is_vote_key_removed()
            || (files.vote_key.is_some_and(|vote_key| is_erasure_recorded(&files.config, vote_key))
                && self
                    .read_epoch(self.reader.get_epoch())
                    .is_ok_and(|(info, _)| self.has_left_before(&info)))
    }

    /// Returns the epoch of the log, or else the one whose ceremony dealt the present shares: if this node lacks its
    /// share, must find that ceremony's blocks before it prunes them, or supplies them as an archive.
    fn find_first_epoch(&self) -> Result<Epoch> {
        let (latest, _) = self.read_epoch(self.reader.get_epoch())?;
        let lacks_share =
            self.files.find_share_keys(&latest).is_some() && self.files.read_share(&latest).is_none();
        if (lacks_share || self.reader.is_archive() || !self.files.config.archives.is_empty())
            && let Some(epoch) = find_dealing_epoch(&self.genesis, &self.reader, latest.epoch)?
            && (lacks_share
                || !self.files.read_checkpoint(epoch)?.is_some_and(|stored| stored.has_started_change()))
        {
            return Ok(epoch);
        }
        Ok(latest.epoch)
    }

    /// Whether `height` is pruned, and the node needs nothing more of `epoch`.
    fn is_obsolete(&self, epoch: Epoch, height: Height) -> Result<bool> {
        Ok(height < self.reader.get_earliest_height()
            && epoch < self.reader.get_epoch()
            && epoch != self.find_first_epoch()?)
    }
}

/// Repeats `operation` until it succeeds. The node works meanwhile, but takes no part in a change.
fn retry_until_success<T>(mailbox: &Mailbox, mut operation: impl FnMut() -> Result<T>) -> T {
    loop {
        let error = match operation() {
            Ok(result) => return result,
            Err(error) => error,
        };
        if !mailbox.modify_state(|state| std::mem::replace(&mut state.is_failing, true)) {
            tracing::warn!("cannot evaluate changes of the validator set until this is repaired: {error:#}");
        }
        if let Some((_, reply)) = mailbox.state.lock().approval.take() {
            let _ = reply.send(Err(format!("{error:#}")));
        }
        thread::sleep(RETRY_DELAY);
    }
}

pub fn run_ceremonies(resources: &Resources, mailbox: &Mailbox) -> ! {
    if resources.has_unfinished_erasure()
        && let Err(error) = resources.files.erase_secrets()
    {
        tracing::error!("erase the vote key, the shares and their backups yourself: {error:#}");
    }
    let mut epoch = retry_until_success(mailbox, || resources.find_first_epoch());
    loop {
        retry_until_success(mailbox, || Runner::new(resources, mailbox, epoch)?.run_epoch());
        epoch += 1;
    }
}

struct Runner<'a> {
    resources: &'a Resources,
    mailbox: &'a Mailbox,
    first_height: Height,
    ceremony: Ceremony,
    participant: Option<Participant>,
    /// An earlier epoch lists this node's vote key, and this one does not.
    has_left: bool,
    approval: OwnApproval,
    /// Whether the replay began at a checkpoint from the file.
    is_resumed: bool,
    stored_checkpoint_height: Height,
    /// Spreads the writes of the nodes on one disk.
    checkpoint_phase: u64,
    /// Whether the event loop's filter may be outdated. Without a change, a block causes no update.
    needs_update: bool,
    /// The change whose draft the mailbox has.
    draft_id: Option<Hash>,
    /// The sequence number and the step that were logged last.
    logged_step: Option<(u64, Step)>,
}

impl<'a> Runner<'a> {
    fn new(resources: &'a Resources, mailbox: &'a Mailbox, epoch: Epoch) -> Result<Self> {
        let ((info, first_height), files) = (resources.read_epoch(epoch)?, &resources.files);
        mailbox.modify_state(|state| state.derived_epoch = state.derived_epoch.max(Some(epoch)));
        let create_checkpoint = || Checkpoint::new(epoch, resources.skip_old_blocks(first_height));
        let stored = files.read_checkpoint(epoch)?;
        let (is_resumed, checkpoint) = (stored.is_some(), stored.unwrap_or_else(create_checkpoint));
        Ok(Self {
            resources,
            mailbox,
            first_height,
            participant: files
                .get_vote_secret()
                .map(|secret| Participant::new(secret, files.read_share(&info))),
            has_left: resources.has_left_before(&info),
            approval: OwnApproval::read_file(files, &resources.genesis)?,
            is_resumed,
            stored_checkpoint_height: checkpoint.next_height,
            checkpoint_phase: rand::random_range(0..CHECKPOINT_BLOCK_COUNT),
            ceremony: attach_stored_blocks(
                Ceremony::new(&resources.genesis, info, checkpoint),
                &resources.reader,
                files,
            ),
            needs_update: true,
            draft_id: None,
            logged_step: None,
        })
    }

    fn run_epoch(mut self) -> Result<()> {
        let (mailbox, reader, epoch) =
            (self.mailbox, &self.resources.reader, self.ceremony.get_current_epoch().epoch);
        while self.ceremony.get_ready_height().is_none() || reader.get_epoch() <= epoch {
            // All blocks of an ended epoch are stored.
            let has_ended = reader.get_epoch() > epoch;
            // The retry starts from the stored checkpoint, which the `pruning` thread replaces if it is lost.
            let height = self.ceremony.get_next_height();
            if height < reader.get_earliest_height() {
                if self.resources.is_obsolete(epoch, height)? {
                    break;
                }
                let block = self.resources.files.read_block(height)?;
                let block =
                    block.with_context(|| format!("height {height} is pruned: run `tiercert sync-state`"))?;
                self.apply_block(&block.header, &block.system_data)?;
                continue;
            }
            match retry_until_success(mailbox, || self.read_next_block()) {
                Some((header, system_data)) if header.get_epoch() == epoch => {
                    self.apply_block(&header, &system_data)?
                }
                None if height < reader.get_earliest_height() => {}
                _ if has_ended => return self.check_replay(),
                Some(_) => thread::sleep(POLL_INTERVAL),
                None => {
                    self.update_approval();
                    self.publish_state()?;
                    self.wait_for_input();
                }
            }
        }
        Ok(())
    }

    /// Every correct checkpoint of an ended epoch that dealt shares leads to a ready change. After a false one, the retry
    /// replays the whole epoch, or waits until the `pruning` thread has fetched and verified its ceremony.
    fn check_replay(&self) -> Result<()> {
        let (Resources { genesis, reader, files, .. }, epoch) =
            (self.resources, self.ceremony.get_current_epoch().epoch);
        if self.is_resumed
            && self.ceremony.get_ready_height().is_none()
            && find_dealing_epoch(genesis, reader, epoch + 1)? == Some(epoch)
        {
            files.remove_checkpoint(epoch)?;
            bail!("the checkpoint of epoch {epoch} does not lead to the next epoch, and is discarded");
        }
        Ok(())
    }

    fn read_next_block(&self) -> Result<Option<(Header, Bytes)>> {
        let (height, mut state) = (self.ceremony.get_next_height(), self.mailbox.state.lock());
        state.blocks.retain(|(header, _)| header.get_height() >= height);
        if let Some(block) = state.blocks.front().filter(|(header, _)| header.get_height() == height) {
            return Ok(Some(block.clone()));
        }
        drop(state);
        let stored = match self.resources.reader.read_final(height) {
            Err(tiercert_storage::Error::Pruned { .. }) => None,
            result => result?,
        };
        Ok(stored.map(|stored| (stored.block.header.clone(), stored.block.get_system_data())))
    }

    fn wait_for_input(&self) {
        let mut state = self.mailbox.state.lock();
        state.is_failing = false;
        match state.blocks.front().map(|(header, _)| header.get_height()) {
            // No block announces the start of the next epoch.
            None if state.approval.is_none() => {
                let is_ready = self.ceremony.get_ready_height().is_some();
                _ = self
                    .mailbox
                    .changed
                    .wait_for(&mut state, if is_ready { POLL_INTERVAL } else { IDLE_TIMEOUT })
            }
            Some(height) if height > self.ceremony.get_next_height() => {
                _ = self.mailbox.changed.wait_for(&mut state, POLL_INTERVAL)
            }
            _ => {}
        }
    }

    /// Follows the newest block, so that a command is compared with every final approval.
    fn update_approval(&mut self) {
        self.approval.update_submission(&self.ceremony);
        let command = self.mailbox.state.lock().approval.take();
        // The operator of a command that has ended was told of its failure.
        if let Some((approved, reply)) = command.filter(|(_, reply)| !reply.is_closed()) {
            let Resources { files, ledger, .. } = self.resources;
            self.approval.submit_approval(&approved, reply, &self.ceremony, (files, ledger));
            self.needs_update = true;
        }
    }

    fn apply_block(&mut self, header: &Header, system_data: &[u8]) -> Result<()> {
        self.ceremony.apply_block(header, system_data).context("cannot read a dealing")?;
        // A joiner has no validator before the first block, which an earlier update could reach.
        self.needs_update |= !system_data.is_empty() || header.get_height() == self.first_height;
        let (checkpoint, is_ready) =
            (self.ceremony.get_checkpoint(), self.ceremony.get_ready_height() == Some(header.get_height()));
        if (is_ready || header.height % CHECKPOINT_BLOCK_COUNT == self.checkpoint_phase)
            && std::mem::replace(&mut self.stored_checkpoint_height, checkpoint.next_height)
                != checkpoint.next_height
        {
            self.resources.files.write_checkpoint(checkpoint)?;
        }
        if let Some(info) = self.ceremony.get_next_epoch().filter(|_| is_ready) {
            self.store_share(info.epoch)?;
            let (epoch, next_epoch) = (info.epoch, NextEpoch::new(info, header.get_height()));
            self.mailbox.modify_state(|state| {
                (state.derived_epoch, state.next_epoch) = (Some(epoch), Some(next_epoch))
            });
            self.mailbox.waker.wake_by_ref();
        }
        Ok(())
    }

    fn store_share(&mut self, epoch: Epoch) -> Result<()> {
        match self.participant.as_mut().map(|participant| participant.derive_share(&self.ceremony)) {
            Some(Ok(share)) => self.resources.files.write_share(&share)?,
            Some(Err(error @ ShareError::Read(_))) => return Err(error.into()),
            None | Some(Err(ShareError::NotMember)) => {}
            Some(Err(error)) => tracing::error!(%epoch, "this validator has no threshold share: {error}"),
        }
        Ok(())
    }

    /// Whether a leaver's keys can serve no further. An old saved certificate is not enough, because a later epoch or a
    /// running change may list them again.
    fn must_erase_keys(&self) -> bool {
        let (Resources { ledger, files, .. }, epoch) =
            (self.resources, self.ceremony.get_current_epoch().epoch);
        let NodeCondition { is_synced, is_follower, .. } = self.mailbox.state.lock().condition;
        let mut next_members = self.ceremony.get_draft().into_iter().flat_map(|(_, draft)| &draft.members);
        self.has_left
            && self.participant.is_some()
            && is_synced
            && is_follower
            && ledger.get_epoch_info().epoch == epoch
            && ledger.get_saved().is_some_and(|saved| saved.epoch == epoch)
            && !next_members.any(|member| Some(member.vote_key) == files.vote_key)
    }

    /// Follows the newest block.
    fn publish_state(&mut self) -> Result<()> {
        if self.must_erase_keys() {
            self.participant = None;
            match self.resources.files.erase_secrets() {
                Ok(()) => tracing::warn!(
                    "the new validators have saved a block, so the vote key and the shares are erased: erase their backups"
                ),
                Err(error) => {
                    tracing::error!("erase the vote key, the shares and their backups yourself: {error:#}")
                }
            }
        }
        let (ceremony, mut status) = (&self.ceremony, self.ceremony.get_status());
        status.next_sequence = status.next_sequence.max(self.approval.get_next_sequence());
        self.resources.ledger.set_change_status(&status);
        let (draft_id, draft) = ceremony.get_draft().unzip();
        if std::mem::replace(&mut self.draft_id, draft_id) != draft_id {
            let draft = draft.cloned().map(Arc::new);
            self.mailbox.modify_state(|state| {
                (state.draft, state.connections, state.has_attested) = (draft, Connections::default(), false);
                state.update = None;
            });
        }
        if let Some(change) = &status.change
            && self.logged_step.replace((change.sequence, change.step)) != self.logged_step
        {
            tracing::info!(sequence = change.sequence, step = ?change.step, failure = change.failure, "the validator set is changing");
        }
        let NodeCondition { is_synced, has_current_log, .. } = self.mailbox.state.lock().condition;
        if !std::mem::take(&mut self.needs_update) && status.change.is_none() {
            self.mailbox.state.lock().has_replayed |= is_synced;
            return Ok(());
        }
        let mut own_chunks = self.approval.collect_chunks(ceremony);
        let Connections { has_reached_quorum, unreachable_peers } =
            self.mailbox.state.lock().connections.clone();
        if let Some(participant) = self.participant.as_mut().filter(|_| is_synced) {
            // The next set certifies no result without t applications. It may tolerate fewer failed ones than the present set.
            let application = self.resources.ledger.get_status().application;
            let is_executing = application.is_none_or(|status| status.state == ApplicationState::Ready);
            let has_history = is_executing && self.resources.reader.get_damaged_ranges().is_empty();
            let eligibility = Eligibility {
                has_history,
                has_current_log,
                has_connections: has_reached_quorum,
                protocol_versions: SUPPORTED_PROTOCOL_VERSIONS,
            };
            own_chunks.extend(participant.collect_chunks(ceremony, &eligibility)?);
        }
        let (filter, vote_key) = (ceremony.get_filter().clone(), self.resources.files.vote_key);
        let own_member = (filter.find_next_set().into_iter().flat_map(|next_set| next_set.members))
            .find(|member| Some(member.vote_key) == vote_key);
        let update =
            Box::new(CeremonyUpdate { filter, own_chunks, unreachable_peers: unreachable_peers.to_vec() });
        let _outdated = self.mailbox.modify_state(|state| {
            state.has_attested = own_member.is_some_and(|member| member.has_attested || state.has_attested);
            state.has_replayed |= is_synced;
            state.update.replace(update)
        });
        self.mailbox.waker.wake_by_ref();
        Ok(())
    }
}

//! Acknowledges the complete batches of each lane in their order, at the rate that the disk allows.

use std::collections::BTreeMap;

use tiercert_types::{ValidatorIndex, View};

use super::store::Store;
use crate::{
    message::{Acknowledgement, BatchId, LaneMessage, Message},
    overlay::{
        context::Context,
        outbox::Outbox,
        roles::{LARGE_SET_SIZE, Roles},
    },
};

/// The part of the time for which the acknowledged bytes may occupy the disk. Voters sync them within the round.
const SYNC_PERCENT: u64 = 40;
/// In a large set, the acknowledgements of this long share one message.
const INTERVAL_US: u64 = 20_000;
/// One faulty combiner then hides no acknowledgement.
const COMBINER_COUNT: usize = 2;
/// Only this many members, the combiners and one standby, may speak for a shard. A faulty one can forge all its acknowledgements.
const CANDIDATE_COUNT: usize = 3;

#[derive(Default)]
pub struct Acknowledger {
    /// The monotonic time at which the disk would have synced the acknowledged batches.
    disk_idle_at_us: u64,
    /// By recipient, and then by validator and source.
    unsent: BTreeMap<ValidatorIndex, BTreeMap<[ValidatorIndex; 2], Acknowledgement>>,
    send_at_us: u64,
    /// The combiners that got the last acknowledgement.
    combiners: Vec<ValidatorIndex>,
}

/// Whether acknowledgements pass through combiners, so that no source is connected to all validators.
pub fn uses_combiners(context: &Context) -> bool {
    context.config.topology.rule_size >= LARGE_SET_SIZE
}

fn get_candidates(shard: usize, roles: &Roles) -> &[ValidatorIndex] {
    let members = &roles.shards[shard].combiners;
    &members[..CANDIDATE_COUNT.min(members.len())]
}

/// The members of this validator's shard that pass on acknowledgements.
pub fn list_combiners(context: &Context) -> Vec<ValidatorIndex> {
    context.select(get_candidates(context.config.shard, &context.get_current_roles()), 0, COMBINER_COUNT)
}

/// Whether `sender` may pass on the acknowledgements of its shard, whose members may be one view from `view`.
pub fn is_candidate(sender: ValidatorIndex, view: View, context: &Context) -> bool {
    let shard = context.config.topology.get_shard(sender);
    [view, view.saturating_sub(1), view + 1]
        .into_iter()
        .any(|view| get_candidates(shard, &context.get_roles(view)).contains(&sender))
}

impl Acknowledger {
    /// Returns whether it is the first to wait.
    pub fn queue_acknowledgement(
        &mut self,
        recipient: ValidatorIndex,
        acknowledgement: Acknowledgement,
    ) -> bool {
        let was_empty = self.unsent.is_empty();
        let key = [acknowledgement.validator, acknowledgement.id.source];
        self.unsent.entry(recipient).or_default().insert(key, acknowledgement);
        was_empty
    }

    pub fn acknowledge_batch(&mut self, id: BatchId, store: &Store, context: &Context) {
        let repair_wait_us = store.get_repair_wait_us(context) as u32;
        let acknowledgement = Acknowledgement { validator: context.config.index, id, repair_wait_us };
        if !uses_combiners(context) {
            self.queue_acknowledgement(id.source, acknowledgement);
            return;
        }
        self.combiners = list_combiners(context);
        for recipient in self.combiners.clone() {
            self.queue_acknowledgement(recipient, acknowledgement);
        }
    }

    /// Acknowledges the open batches again if the combiners have changed, since the earlier ones may have failed.
    pub fn repeat_acknowledgements(&mut self, store: &Store, context: &Context) {
        if !self.combiners.is_empty() && self.combiners != list_combiners(context) {
            self.combiners.clear();
            store.iter_open_acknowledged_tips().for_each(|id| self.acknowledge_batch(id, store, context));
        }
    }

    pub fn acknowledge_complete_batches(
        &mut self,
        disk_bytes_per_ms: Option<u64>,
        store: &mut Store,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        while let Some(batch) = store.find_oldest_unacknowledged() {
            let (header, id) = (&batch.signed.header, batch.signed.header.id);
            let sync_us =
                disk_bytes_per_ms.map_or(0, |rate| u64::from(header.layout.body_bytes) * 1000 / rate);
            let due_at_us = self.disk_idle_at_us.max(batch.progress_at_us) + sync_us * 100 / SYNC_PERCENT;
            if !outbox.timers.poll(due_at_us) {
                return;
            }
            self.disk_idle_at_us = due_at_us;
            store.mark_acknowledged(id);
            self.acknowledge_batch(id, store, context);
        }
    }

    pub fn send_due(&mut self, context: &Context, outbox: &mut Outbox) {
        if self.unsent.is_empty() || !outbox.timers.poll(self.send_at_us) {
            return;
        }
        self.send_at_us = if uses_combiners(context) { context.get_deadline_us(INTERVAL_US) } else { 0 };
        for (recipient, acknowledgements) in std::mem::take(&mut self.unsent) {
            let message = LaneMessage::Acknowledgements(acknowledgements.into_values().collect());
            outbox.send([recipient], Message::Lane(message));
        }
    }
}

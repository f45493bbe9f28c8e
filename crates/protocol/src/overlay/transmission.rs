//! Sends one message over one hop until its certificate exists. Every hop of votes and shares uses this.
//!
//! The message goes to the first candidates that have not failed, and to their replacement as soon as they do. The
//! certificate is the acknowledgement. After each timeout the message goes to them again, and to as many further
//! candidates, which take the place of those of the last attempt.

use tiercert_types::{ValidatorIndex, View};

use super::{backoff::Backoff, context::Context, outbox::Outbox, routes::Route};

/// Each this many validators defer the fallbacks that connect all of them to one peer by one attempt. Their handshakes
/// take that peer 0.1 s on an idle core.
const VALIDATORS_PER_DEFERRED_ATTEMPT: usize = 200;

/// The first attempt in which a sender may bypass its hop, by taking the role itself or by sending to a collector.
///
/// A stall times out at all senders at once, wherever its cause is. If they then bypass their hops, each recipient hears
/// from all validators, and its own vote, which the quorum may need, waits behind their handshakes.
pub fn get_fan_in_attempt(context: &Context) -> u32 {
    1 + (context.config.topology.rule_size / VALIDATORS_PER_DEFERRED_ATTEMPT) as u32
}

#[derive(Default)]
pub struct Transmission {
    /// The recipients that have the present content.
    recipients: Vec<ValidatorIndex>,
    /// The revision of the failure state for which they were selected.
    revision: Option<u64>,
    /// When the timer started, and the schedule of the repetitions.
    timer: Option<(u64, Backoff)>,
    skipped_attempt_count: u32,
}

impl Transmission {
    pub fn get_attempt(&self) -> u32 {
        self.timer
            .map_or(0, |(_, backoff)| backoff.get_attempt_count())
            .saturating_add(self.skipped_attempt_count)
    }

    pub fn get_recipients(&self) -> &[ValidatorIndex] {
        &self.recipients
    }

    pub fn is_started(&self) -> bool {
        self.revision.is_some()
    }

    /// The time since the timer started.
    pub fn get_elapsed_us(&self, context: &Context) -> Option<u64> {
        self.timer.map(|(started_at_us, _)| context.now.monotonic_us - started_at_us)
    }

    /// Has the next poll return all recipients.
    pub fn mark_changed(&mut self) {
        (self.recipients, self.revision) = (Vec::new(), None);
    }

    /// For content that has timed out on an earlier hop.
    pub fn skip_first_attempt(&mut self) {
        self.skipped_attempt_count = 1;
    }

    /// Returns the peers to send the message to now. The first attempt follows the roles of `view`. The timer runs
    /// while `is_timed`, which is when nothing else that is missing explains a delay.
    pub fn poll(
        &mut self,
        (route, view): (Route, View),
        is_timed: bool,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Vec<ValidatorIndex> {
        if is_timed {
            let (now_us, timeout_us) = (context.now.monotonic_us, context.timeouts.hedge_us);
            let (started_at_us, backoff) = self.timer.get_or_insert((now_us, Backoff::default()));
            if backoff.get_attempt_count() == 0 {
                backoff.reschedule(*started_at_us + timeout_us);
            }
            if let Some(attempt) = backoff.poll(timeout_us, &mut outbox.timers) {
                outbox.report_overdue();
                outbox.has_repeated_timeout |= attempt > 0;
                self.mark_changed();
            }
        }
        let revision = context.failures.get_revision();
        if self.revision.replace(revision) == Some(revision) {
            return Vec::new();
        }
        let attempt = self.get_attempt() as usize;
        let roles = if attempt == 0 { context.get_roles(view) } else { context.get_current_roles() };
        let (candidates, count) = route.list_candidates(&roles, context);
        let mut selected = context.select(&candidates, 0, usize::MAX);
        let mut others = selected.split_off(count.min(selected.len()));
        if (1..get_fan_in_attempt(context)).contains(&self.get_attempt()) {
            others = context.select(&route.list_common_candidates(&roles, context).0, 0, usize::MAX);
            others.retain(|peer| !selected.contains(peer));
        }
        if attempt > 0 && !others.is_empty() {
            let start = (attempt - 1) * count % others.len();
            selected.extend(others.iter().cycle().skip(start).take(count.min(others.len())));
        }
        // Other senders may judge the regular holders differently, and a quorum needs all of them at one recipient.
        let regular = candidates
            .iter()
            .take(count)
            .filter(|&&peer| !selected.contains(&peer) && !context.failures.is_down(peer));
        selected.extend(regular.collect::<Vec<_>>());
        selected.retain(|peer| !self.recipients.contains(peer));
        self.recipients.extend(&selected);
        selected
    }
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::{config::Config, overlay::failures::Failure, time::Time};

    /// Returns the ranks of the combiners that get the message at `monotonic_us`.
    fn poll_ranks(transmission: &mut Transmission, context: &mut Context, monotonic_us: u64) -> Vec<usize> {
        context.set_time(Time { monotonic_us, wall_us: 0 });
        let mut outbox = Outbox::new(context.config.clone(), context.now);

        let (candidates, _) = Route::Combiner.list_candidates(&context.get_current_roles(), context);
        let recipients = transmission.poll((Route::Combiner, View::ZERO), true, context, &mut outbox);
        recipients.iter().map(|peer| candidates.iter().position(|other| other == peer).unwrap()).collect()
    }

    #[test]
    fn repetition_replaces_the_candidate_of_the_last_attempt() {
        let (mut context, mut transmission) =
            (Context::new(Config::for_test(400), 0), Transmission::default());
        let timeout_us = context.timeouts.hedge_us;
        let ranks =
            [0, 1, 2, 3, 4, 5].map(|count| poll_ranks(&mut transmission, &mut context, count * timeout_us));
        assert_eq!(ranks, [&[0][..], &[0, 1], &[0, 2], &[0, 3], &[], &[0, 4]]);
    }

    #[test]
    fn failed_recipient_is_replaced_before_the_timeout() {
        let (mut context, mut transmission) =
            (Context::new(Config::for_test(400), 0), Transmission::default());
        assert_eq!(poll_ranks(&mut transmission, &mut context, 0), [0]);
        context.failures.insert(transmission.recipients[0], Failure::Silent, 1000);
        assert_eq!(poll_ranks(&mut transmission, &mut context, 1), [1]);
    }
}

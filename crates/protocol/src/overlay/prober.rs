//! Finds silent candidates when progress is overdue, and measures the delays between regions.
//!
//! All hops are probed at once, so a mass failure costs one timeout and not one for each hop. A peer is silent only
//! in comparison with another of its region that has answered.

use std::collections::BTreeMap;

use tiercert_types::ValidatorIndex;

use super::{context::Context, failures::Failure, outbox::Outbox};
use crate::message::Message;

struct Probe {
    sent_at_us: u64,
    /// Set by the first answer from the same region.
    deadline_us: Option<u64>,
}

#[derive(Default)]
pub struct Prober {
    /// The unanswered probes.
    probes: BTreeMap<ValidatorIndex, Probe>,
}

impl Prober {
    /// Probes those of `peers` that have no recent probe open.
    pub fn send_probes(&mut self, mut peers: Vec<ValidatorIndex>, context: &Context, outbox: &mut Outbox) {
        let sent_at_us = context.now.monotonic_us;
        self.probes.retain(|_, probe| probe.sent_at_us + 2 * context.timeouts.hedge_us > sent_at_us);
        peers.retain(|peer| *peer != context.config.index && !self.probes.contains_key(peer));
        self.probes.extend(peers.iter().map(|&peer| (peer, Probe { sent_at_us, deadline_us: None })));
        outbox.send(peers, Message::Probe { sent_at_us });
    }

    /// Whether a peer that is not known to be down has yet to answer.
    pub fn is_waiting(&self, context: &Context) -> bool {
        self.probes.keys().any(|&peer| !context.failures.is_down(peer))
    }

    /// Returns the round trip, if the reply matches a probe.
    pub fn handle_reply(&mut self, peer: ValidatorIndex, sent_at_us: u64, context: &Context) -> Option<u64> {
        self.probes.extract_if(peer..=peer, |_, probe| probe.sent_at_us == sent_at_us).next()?;
        let (topology, round_trip_us) = (&context.config.topology, context.now.monotonic_us - sent_at_us);
        for (_, probe) in self
            .probes
            .iter_mut()
            .filter(|(other, _)| topology.get_region(**other) == topology.get_region(peer))
        {
            let expected_at_us = probe.sent_at_us.max(sent_at_us) + round_trip_us;
            probe.deadline_us.get_or_insert(expected_at_us + context.timeouts.local_us);
        }
        Some(round_trip_us)
    }

    pub fn poll(&mut self, outbox: &mut Outbox) {
        let overdue =
            self.probes.extract_if(.., |_, probe| probe.deadline_us.is_some_and(|us| outbox.timers.poll(us)));
        for (peer, _) in overdue.collect::<Vec<_>>() {
            outbox.report_failure(peer, Failure::Silent);
        }
    }
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::{config::Config, overlay::outbox::Report, time::Time};

    #[test]
    fn peer_is_silent_only_after_a_true_reply_of_another() {
        let (mut context, mut prober) = (Context::new(Config::for_test(30), 0), Prober::default());
        let peers = context.config.get_shard_members()[1..3].to_vec();
        let mut outbox = Outbox::new(context.config.clone(), Time { monotonic_us: 9_000_000, wall_us: 0 });
        prober.send_probes(peers.clone(), &context, &mut outbox);
        context.set_time(Time { monotonic_us: 5_000_000, wall_us: 0 });
        assert_eq!(prober.handle_reply(peers[0], 1, &context), None);
        prober.poll(&mut outbox);
        assert!(outbox.take_reports().is_empty());
        assert_eq!(prober.handle_reply(peers[0], 0, &context), Some(5_000_000));
        prober.poll(&mut outbox);
        assert!(outbox.take_reports() == [(peers[1], Report::Failure(Failure::Silent))]);
    }
}

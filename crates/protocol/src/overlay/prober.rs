//! Finds silent candidates when progress is overdue, and measures the delays between regions.
//!
//! All hops are probed at once, so a mass failure costs one timeout and not one for each hop. A peer is silent only
//! in comparison with another that has answered, and is no nearer.

use std::collections::BTreeMap;

use tiercert_types::ValidatorIndex;

use super::{context::Context, failures::Failure, outbox::Outbox, round_trip::ShortestRoundTrip};
use crate::message::Message;

struct Probe {
    sent_at_us: u64,
    /// Set by the first answer of a peer that is no nearer.
    deadline_us: Option<u64>,
}

#[derive(Default)]
pub struct Prober {
    /// The unanswered probes.
    probes: BTreeMap<ValidatorIndex, Probe>,
    /// The shortest of the recent round trips, and when it was measured.
    round_trip: Option<(u64, u64)>,
    pub shortest_round_trip: ShortestRoundTrip,
}

impl Prober {
    /// Returns `None` unless a peer has answered recently.
    pub fn get_round_trip_us(&self, context: &Context) -> Option<u64> {
        let (round_trip_us, measured_at_us) = self.round_trip?;
        (context.now.monotonic_us < measured_at_us + context.timeouts.hedge_us).then_some(round_trip_us)
    }

    /// Probes those of `peers` that have no recent probe open.
    pub fn send_probes(&mut self, mut peers: Vec<ValidatorIndex>, context: &Context, outbox: &mut Outbox) {
        let sent_at_us = context.now.monotonic_us;
        self.probes.retain(|_, probe| probe.sent_at_us + 2 * context.timeouts.hedge_us > sent_at_us);
        peers.retain(|peer| *peer != context.config.index && !self.probes.contains_key(peer));
        for &peer in &peers {
            let round_trip_us =
                self.get_round_trip_us(context).filter(|_| context.config.is_region_member(peer));
            let deadline_us =
                round_trip_us.map(|round_trip_us| sent_at_us + round_trip_us + context.timeouts.local_us);
            self.probes.insert(peer, Probe { sent_at_us, deadline_us });
        }
        outbox.send(peers, Message::Probe { sent_at_us });
    }

    pub fn is_waiting_for(&self, peer: ValidatorIndex) -> bool {
        self.probes.contains_key(&peer)
    }

    /// Whether nothing has come from this region, although one of its validators had a probe by `probed_at_us`.
    pub fn is_region_silent(&self, probed_at_us: u64, context: &Context) -> bool {
        self.probes.iter().any(|(peer, probe)| {
            context.config.is_region_member(*peer)
                && (context.region_heard_at_us..=probed_at_us).contains(&probe.sent_at_us)
        })
    }

    /// Returns the round trip, if the reply matches a probe.
    pub fn handle_reply(&mut self, peer: ValidatorIndex, sent_at_us: u64, context: &Context) -> Option<u64> {
        self.shortest_round_trip.record_reply(sent_at_us, context.now.monotonic_us);
        self.probes.extract_if(peer..=peer, |_, probe| probe.sent_at_us == sent_at_us).next()?;
        let (topology, round_trip_us) = (&context.config.topology, context.now.monotonic_us - sent_at_us);
        if self.get_round_trip_us(context).is_none_or(|shortest_us| round_trip_us < shortest_us) {
            self.round_trip = Some((round_trip_us, context.now.monotonic_us));
        }
        let regions = [topology.get_region(peer), context.config.region];
        for (_, probe) in
            self.probes.iter_mut().filter(|(other, _)| regions.contains(&topology.get_region(**other)))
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

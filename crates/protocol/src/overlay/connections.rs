//! Opens connections to the candidates of this validator's hops, and decides when to probe them.

use std::{collections::BTreeSet, sync::Arc};

use tiercert_types::{ValidatorIndex, View};

use super::{
    context::Context,
    outbox::Outbox,
    prober::Prober,
    roles::{Roles, STANDBY_COUNT},
    routes::list_own_routes,
};
use crate::{chain::Chain, schedule::CONNECT_AHEAD_VIEWS, timeouts::FAILURE_US};

/// The delays between regions are measured in every view at first, and then in one of this many.
const DELAY_PROBE_VIEWS: u64 = 8;
/// A probe round lasts this many times as long as its view has been overdue, so that a slow view causes few rounds.
const ROUND_GROWTH: u64 = 4;

/// The probes after one timeout. They go to the holders, then to the standby candidates of those that have not answered,
/// and then, if nobody has, to the other regions.
#[derive(Default)]
struct Round {
    probed: BTreeSet<ValidatorIndex>,
    widen_at_us: Option<u64>,
    end_us: u64,
    /// Whether a new view has begun since the timeout, which rules out a mass failure.
    has_progressed: bool,
}

#[derive(Default)]
pub struct Connections {
    pub prober: Prober,
    /// The view and the revision of the failure state for which `peers` was computed.
    computed_for: (View, u64),
    peers: BTreeSet<ValidatorIndex>,
    /// The next proposers and the transits to them, if this validator is a forwarder.
    offer_peers: Vec<ValidatorIndex>,
    round: Round,
    /// The start of the first round of the current view.
    overdue_since_us: Option<u64>,
    /// Whether a timeout in the current view has caused no round yet, because the view has not stalled.
    has_deferred_timeout: bool,
}

/// The peers that this validator sends to, each hop with `standby_count` further candidates.
fn list_recipients(standby_count: usize, roles: &Roles, context: &Context) -> Vec<ValidatorIndex> {
    let routes = list_own_routes(roles, context).into_iter();
    routes.flat_map(|route| route.list_peers(standby_count, roles, context)).collect()
}

impl Connections {
    /// Probes the delays that this validator needs: as a merger to its counterparts, as a forwarder to proposers,
    /// and otherwise to aggregators.
    fn probe_delays(&mut self, view: View, is_proposer: bool, context: &Context, outbox: &mut Outbox) {
        let (roles, config) = (context.get_current_roles(), &context.config);
        let is_due = is_proposer || (view.0 + u64::from(config.index.0)).is_multiple_of(DELAY_PROBE_VIEWS);
        for (index, region) in roles.regions.iter().enumerate() {
            let peers = match roles.get_merger_rank(config.index) {
                _ if index == config.region || (!is_due && context.delays.is_measured(index)) => continue,
                _ if is_proposer || roles.get_aggregator_rank(config.index).is_some() => {
                    context.select(&region.aggregators, 0, 2)
                }
                Some(rank) => context.select(&region.mergers, rank, 1),
                None => Vec::from_iter(
                    self.offer_peers.iter().copied().find(|&peer| config.topology.get_region(peer) == index),
                ),
            };
            self.prober.send_probes(peers, context, outbox);
        }
    }

    pub fn poll(
        &mut self,
        list_offer_peers: impl FnOnce() -> Vec<ValidatorIndex>,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (view, is_proposer) = (chain.get_view(), || chain.is_turn_near(context.config.index));
        let previous = std::mem::replace(&mut self.computed_for, (view, context.failures.get_revision()));
        let (round, timeouts) = (&mut self.round, &context.timeouts);
        let now_us = context.now.monotonic_us;
        if previous.0 != view {
            (self.overdue_since_us, round.end_us) = (None, round.end_us.min(now_us + timeouts.hedge_us));
            (round.has_progressed, self.has_deferred_timeout) = (true, false);
        }
        // On a slow host, a first timeout in a running chain shows a busy holder. Probes would add to its work.
        let has_timeout = outbox.take_overdue() || self.has_deferred_timeout;
        let is_repeated = std::mem::take(&mut outbox.has_repeated_timeout);
        let is_stalled =
            timeouts.is_host_slow() && has_timeout && outbox.timers.poll(timeouts.get_stall_time_us());
        let is_overdue = has_timeout && (is_repeated || is_stalled || !timeouts.is_host_slow());
        self.has_deferred_timeout = has_timeout && !is_overdue;
        let is_open = now_us < round.end_us;
        let is_due = round.widen_at_us.take_if(|widen_at_us| outbox.timers.poll(*widen_at_us)).is_some();
        let mut peers = Vec::new();
        if is_overdue && !is_open && !timeouts.is_sync_overdue() {
            let overdue_us = now_us - *self.overdue_since_us.get_or_insert(now_us);
            *round = Round {
                probed: BTreeSet::new(),
                widen_at_us: None,
                end_us: now_us + (ROUND_GROWTH * overdue_us).min(FAILURE_US).max(timeouts.hedge_us),
                has_progressed: false,
            };
            self.prober.shortest_round_trip.start_round(now_us);
            peers = list_recipients(0, &context.get_current_roles(), context);
        } else if is_due || (is_open && previous.1 != self.computed_for.1) {
            let roles = context.get_current_roles();
            // On a slow host, a holder that has not answered yet is probably waiting for a core.
            let has_answer = self.prober.get_round_trip_us(context).is_some();
            let suspects_failure =
                !timeouts.is_host_slow() || (is_due && !(has_answer && round.has_progressed));
            // A failure may have left a role to this validator, whose holders are not probed yet.
            let is_doubtful = |peer: &ValidatorIndex| {
                (suspects_failure && (!round.probed.contains(peer) || self.prober.is_waiting_for(*peer)))
                    || context.failures.is_down(*peer)
            };
            let routes = list_own_routes(&roles, context).into_iter();
            let routes = routes.filter(|route| route.list_peers(0, &roles, context).iter().any(is_doubtful));
            peers.extend(routes.flat_map(|route| route.list_peers(STANDBY_COUNT, &roles, context)));
            if suspects_failure
                && peers.iter().all(|peer| round.probed.contains(peer))
                && (self.prober.shortest_round_trip.is_awaited() || !has_answer)
            {
                peers.extend(
                    roles
                        .regions
                        .iter()
                        .map(|region| region.mergers[context.config.index.as_usize() % region.mergers.len()]),
                );
            }
        }
        peers.retain(|&peer| round.probed.insert(peer));
        if !peers.is_empty() {
            round.widen_at_us = Some(outbox.timers.start(timeouts.local_us));
            round.end_us = round.end_us.max(context.get_deadline_us(timeouts.pull_us));
            self.prober.send_probes(peers, context, outbox);
        }
        self.prober.poll(outbox);
        if previous.0 != view {
            self.offer_peers = list_offer_peers();
            self.probe_delays(view, is_proposer(), context, outbox);
        }
        if previous != self.computed_for {
            self.update_peers(chain, is_proposer(), context, outbox);
        }
    }

    fn update_peers(&mut self, chain: &Chain, is_proposer: bool, context: &Context, outbox: &mut Outbox) {
        let (view, config) = (chain.get_view(), &context.config);

        // Late votes and shares still follow the roles of the last views.
        let mut role_sets = [view.saturating_sub(2), view, view + CONNECT_AHEAD_VIEWS]
            .map(|view| context.get_roles(view))
            .to_vec();
        role_sets.dedup_by(|first, second| Arc::ptr_eq(first, second));
        let mut peers = BTreeSet::from_iter(context.config.get_shard_members().iter().copied());
        for roles in role_sets {
            peers.extend(list_recipients(STANDBY_COUNT, &roles, context));
            peers.extend(roles.relays.list_peers(config.index));
            peers.extend(roles.iter_all_aggregators().filter(|_| is_proposer));
        }
        for turn in view
            .iter_through(view + (CONNECT_AHEAD_VIEWS - 1))
            .filter(|&turn| chain.get_proposer(turn) == config.index)
        {
            peers.extend(context.get_roles(turn).relays.list_proposer_peers(
                config.region,
                turn,
                context.failures.get_absent(),
            ));
        }
        peers.extend(&self.offer_peers);
        peers.remove(&context.config.index);
        if peers != self.peers {
            outbox.set_persistent_peers(peers.iter().copied().collect());
            self.peers = peers;
        }
    }
}

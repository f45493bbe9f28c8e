//! Requests the stripes that the relays did not deliver.
//!
//! A stripe is requested only from a peer that has announced it, and from one peer at a time. So a request never goes
//! to a peer that is silent or still waiting, and none is made while all are slow.

use std::collections::VecDeque;

use tiercert_types::ValidatorIndex;

use super::tree::Tree;
use crate::{
    coding::StripeSet,
    message::{LaneMessage, Message},
    overlay::{backoff::Backoff, outbox::Outbox},
    repair_waits::{get_fetch_us, get_local_fetch_us, limit_wait_us},
};

/// The turn of the members of a host that are not its repairers. They pass nothing on, and by then a batch that no cut needs
/// is usually settled.
const LAST_HOST_RANK: u64 = 8;

/// The sizes of the latest bodies, and the times over which their stripes arrived. The latest is first.
#[derive(Default)]
pub struct SpreadHistory(VecDeque<(u64, u64)>);

impl SpreadHistory {
    /// The medians are those of this many bodies, and the rate of the link is taken from the next number.
    const LENGTH: usize = 5;
    const RATE_LENGTH: usize = 16;
    /// The spread of a small body is mostly jitter, so it is scaled by at most this factor.
    const MAX_GROWTH: u64 = 4;
    /// 100 kB/s. A longer spread is due to the routes or the proposer, and not to the link.
    const MAX_US_PER_BYTE: u64 = 10;

    pub fn record_spread(&mut self, body_bytes: u32, pulls: &Pulls) {
        if pulls.arrivals_us.len() > 1 {
            self.0.truncate(Self::RATE_LENGTH - 1);
            let body_bytes = u64::from(body_bytes.max(1));
            self.0
                .push_front((body_bytes, pulls.measure_spread_us().min(Self::MAX_US_PER_BYTE * body_bytes)));
        }
    }

    /// The upper quartile of the rates, or 0. A slow link spreads every body, and a busy host only some.
    pub fn estimate_link_bytes_per_second(&self) -> u64 {
        let mut rates =
            Vec::from_iter(self.0.iter().map(|&(bytes, spread_us)| bytes * 1_000_000 / spread_us.max(1000)));
        rates.sort_unstable();
        rates.get(rates.len() * 3 / 4).copied().unwrap_or(0)
    }

    pub fn get_usual_spread_us(&self) -> u64 {
        self.0.front().map_or(0, |&(body_bytes, _)| self.predict_spread_us(body_bytes as u32))
    }

    /// The size of a body whose spread would be `max_spread_us`, by the median. A body that is too small to show a rate
    /// suggests `default_bytes`.
    pub fn find_body_bytes(&self, max_spread_us: u64, default_bytes: usize) -> usize {
        let mut sizes = [default_bytes; Self::LENGTH];
        for (size, &(bytes, spread_us)) in sizes.iter_mut().zip(&self.0) {
            *size = match Self::MAX_GROWTH * spread_us <= max_spread_us {
                true => default_bytes.max((Self::MAX_GROWTH * bytes) as usize),
                false => (bytes * max_spread_us / spread_us) as usize,
            };
        }
        let count = self.0.len().clamp(1, Self::LENGTH);
        *sizes[..count].select_nth_unstable(count / 2).1
    }

    /// The median, so that one proposer cannot delay the repair of the next blocks.
    pub fn predict_spread_us(&self, body_bytes: u32) -> u64 {
        let scale_spread = |&(bytes, spread_us): &(u64, u64)| {
            spread_us * u64::from(body_bytes).min(Self::MAX_GROWTH * bytes) / bytes
        };
        let mut spreads_us: Vec<u64> = self.0.iter().take(Self::LENGTH).map(scale_spread).collect();
        spreads_us.sort_unstable();
        spreads_us.get(spreads_us.len().saturating_sub(1) / 2).copied().unwrap_or(0)
    }
}

struct Source {
    peer: ValidatorIndex,
    is_local: bool,
    announced: StripeSet,
    requested: StripeSet,
    timeout_count: u32,
}

pub struct Pulls {
    /// When the first message of the proposal arrived.
    pub started_at_us: u64,
    expected_spread_us: u64,
    /// Each time from then at which a relay delivered or announced a new data stripe.
    arrivals_us: Vec<u64>,
    arrived: StripeSet,
    /// In the order of their first announcements, so the nearest of the remote ones comes first.
    sources: Vec<Source>,
    /// The timeouts of the requests to other regions, and of those within this one.
    answer_backoffs: [Backoff; 2],
    query_backoff: Backoff,
    /// Whether the next announcement may cause a request at once.
    pub is_overdue: bool,
    /// When a poll first found that.
    overdue_at_us: Option<u64>,
}

impl Pulls {
    pub fn new(expected_spread_us: u64, now_us: u64) -> Self {
        let (sources, answer_backoffs, query_backoff) = Default::default();
        Self {
            started_at_us: now_us,
            expected_spread_us,
            arrivals_us: Vec::new(),
            arrived: StripeSet::default(),
            sources,
            answer_backoffs,
            query_backoff,
            is_overdue: false,
            overdue_at_us: None,
        }
    }

    /// Takes data `stripes` that have come along their trees, here or to their relays in this region.
    pub fn record_arrival(&mut self, stripes: StripeSet, now_us: u64) {
        if !(stripes - self.arrived).is_empty() {
            self.arrivals_us.push(now_us - self.started_at_us);
        }
        self.arrived |= stripes;
    }

    pub fn raise_expected_spread(&mut self, spread_us: u64) {
        self.expected_spread_us = self.expected_spread_us.max(spread_us);
    }

    pub fn get_unrelayed(&self, tree: &Tree) -> StripeSet {
        StripeSet::below(tree.proposal.layout.get_data_count()) - self.arrived
    }

    pub fn record_announcement(&mut self, peer: ValidatorIndex, announced: StripeSet, tree: &Tree) {
        match self.sources.iter_mut().find(|source| source.peer == peer) {
            Some(source) => source.announced |= announced,
            None => {
                let (is_local, requested) = (tree.is_local(peer), StripeSet::default());
                self.sources.push(Source { peer, is_local, announced, requested, timeout_count: 0 });
            }
        }
    }

    /// How long the stripes of this block have taken so far, which is long where links or hosts are slow. It follows
    /// from the median, so that a few late relays do not prolong it.
    fn measure_spread_us(&self) -> u64 {
        self.arrivals_us
            .get(self.arrivals_us.len().saturating_sub(1) / 2)
            .map_or(0, |median_us| 2 * median_us)
    }

    /// The first stripes say nothing of the rate, so the spread of earlier blocks counts too.
    fn get_spread_us(&self) -> u64 {
        self.measure_spread_us().max(self.expected_spread_us)
    }

    /// Until then, the rate of earlier blocks explains why stripes are missing.
    pub fn get_expected_end_us(&self) -> u64 {
        self.started_at_us + 4 * self.expected_spread_us
    }

    /// The time at which a missing stripe trails the others by their spread and `quarter_count` quarters of `local_us`.
    pub fn get_overdue_us(&self, quarter_count: u64, tree: &Tree) -> u64 {
        self.started_at_us
            + 2 * self.get_spread_us().min(get_fetch_us(tree.context).max(self.expected_spread_us))
            + quarter_count * get_local_fetch_us(tree.context) / 4
    }

    /// Requests as many `missing` stripes as complete the `held` ones, once they are overdue.
    ///
    /// Those on which others wait go first: the region's repairers, and a relay that lacks a stripe for its cell.
    /// The cell's repairers follow one by one, until one has announced that the body `is_in_cell`. Likewise across regions.
    /// If `is_immediate`, it waits for none of them.
    pub fn poll(
        &mut self,
        (held, missing): (StripeSet, StripeSet),
        is_in_cell: bool,
        is_immediate: bool,
        tree: &Tree,
        outbox: &mut Outbox,
    ) {
        if tree.batch_id.is_some() && !outbox.timers.poll(outbox.batch_pulls_at_us) {
            return;
        }
        let (rank, cell_rank) =
            (tree.find_rank(tree.get_repairers()), tree.find_rank(tree.get_cell_repairers()));
        let is_awaited =
            rank.is_some() || !(tree.get_cell_stripes(tree.context.config.index) & missing).is_empty();
        let quarter_count = match cell_rank {
            _ if is_in_cell && self.arrivals_us.is_empty() => 1,
            _ if is_awaited => 2,
            Some(rank) if !is_in_cell => 2 + rank,
            _ => 4,
        };
        // One stalled host would otherwise delay its whole region. No stripe is urgent while others still arrive,
        // and one arrival shows no spread.
        let is_urgent = is_awaited && tree.is_repair_cheap() && !self.get_unrelayed(tree).is_empty();
        let step_us = get_local_fetch_us(tree.context) / 8;
        let settled_us =
            self.get_spread_us().max(self.arrivals_us.iter().skip(1).next_back().copied().unwrap_or(step_us));
        // What a repairer pushes reaches a cell's relay one hop later.
        let urgent_us = self.started_at_us + settled_us + step_us * if rank.is_some() { 1 } else { 2 };
        self.is_overdue = is_immediate
            || (is_urgent && outbox.timers.poll(urgent_us))
            || outbox.timers.poll(self.get_overdue_us(quarter_count, tree));
        if !self.is_overdue || !self.poll_host_turn(cell_rank, tree, outbox) {
            return;
        }
        let local = self.request_stripes(true, (held, missing), tree, outbox);
        let remote_at_us = self.get_overdue_us(6 * (rank.unwrap_or(0) + 1), tree);
        if tree.proposal.layout.count_needed(held | local) == 0
            || !(is_immediate || outbox.timers.poll(remote_at_us))
        {
            return;
        }
        let remote = self.request_stripes(false, (held | local, missing - local), tree, outbox);
        let timeout_us = limit_wait_us(tree.context.get_pull_us(), tree.context);
        if tree.proposal.layout.count_needed(held | local | remote) > 0
            && outbox.timers.poll(remote_at_us + timeout_us)
            && let Some(attempt) = self.query_backoff.poll(timeout_us, &mut outbox.timers)
        {
            let repairers =
                if cell_rank.or(rank).is_some() { tree.get_repairers() } else { tree.get_cell_repairers() };
            let mut peers = tree.context.select(repairers, attempt as usize, 1);
            peers.push(tree.context.select_pull_peer(attempt));
            peers.extend(rank.map(|_| tree.proposal.header.get_proposer()));
            peers.retain(|&peer| peer != tree.context.config.index);
            send_request(peers, (missing, true), tree, outbox);
        }
    }

    /// Whether the relays have delivered less than half of a batch, so that the whole host probably lacks it.
    fn is_missed_by_host(&self, tree: &Tree) -> bool {
        tree.batch_id.is_some()
            && 2 * self.arrived.count() < tree.proposal.layout.get_data_count()
            && !tree.proposal.layout.is_copied()
            && tree.shares_host(tree.context.config.index)
            && !tree.context.is_host_silent()
    }

    /// Whether a request may leave. The repairers of a host fetch a missed batch one after another, so that it crosses the
    /// link of that host about once.
    fn poll_host_turn(&mut self, cell_rank: Option<u64>, tree: &Tree, outbox: &mut Outbox) -> bool {
        let rank = cell_rank.unwrap_or(LAST_HOST_RANK).min(LAST_HOST_RANK);
        let overdue_at_us = *self.overdue_at_us.get_or_insert(tree.context.now.monotonic_us);
        !self.is_missed_by_host(tree)
            || self.sources.iter().any(|source| tree.shares_host(source.peer))
            || outbox.timers.poll(overdue_at_us + rank * get_fetch_us(tree.context))
    }

    /// Uses the sources of this region if `is_local`, and otherwise the others. Returns what is requested from them.
    fn request_stripes(
        &mut self,
        is_local: bool,
        (held, missing): (StripeSet, StripeSet),
        tree: &Tree,
        outbox: &mut Outbox,
    ) -> StripeSet {
        let (context, timeouts) = (tree.context, &tree.context.timeouts);
        let timeout_us = 2
            * (get_local_fetch_us(context)
                + self.get_spread_us()
                + if is_local { 0 } else { timeouts.delay_us });
        let prefers_host = self.is_missed_by_host(tree);
        let backoff = &mut self.answer_backoffs[usize::from(is_local)];
        let mut sources =
            Vec::from_iter(self.sources.iter_mut().filter(|source| source.is_local == is_local));
        let mut previous =
            sources.iter().fold(StripeSet::default(), |all, source| all | source.requested) & missing;
        let has_timer = !previous.is_empty();
        if has_timer && backoff.poll(timeout_us, &mut outbox.timers).is_some() {
            for source in sources.iter_mut().filter(|source| !(source.requested & missing).is_empty()) {
                (source.announced, source.requested) = Default::default();
                source.timeout_count += 1;
            }
            previous = StripeSet::default();
        }

        // Local sources of equal standing take turns, so that the requesters spread over them.
        let (source_count, proposer) = (sources.len(), tree.proposal.header.get_proposer());
        let get_standing = |source: &Source, index| {
            let Source { peer, timeout_count, .. } = *source;
            (
                timeout_count,
                prefers_host && !tree.shares_host(peer),
                !tree.is_expected_source(peer, index),
                context.failures.is_avoided(peer),
                peer == proposer,
            )
        };
        let choose_source = |index: usize| {
            let holders = (0..source_count).filter(|&position| sources[position].announced.contains(index));
            let holders = holders.map(|position| (get_standing(sources[position], index), position));
            let best = holders.clone().min()?.0;
            let equal = Vec::from_iter(holders.filter(|holder| holder.0 == best));
            let turn = if is_local { context.config.index.as_usize() + index } else { 0 };
            Some((best, index, equal[turn % equal.len()].1))
        };
        let mut choices = Vec::from_iter((missing - previous).iter().filter_map(choose_source));
        choices.sort_unstable();
        let (layout, mut expected) = (&tree.proposal.layout, held | previous);
        choices.retain(|(_, index, _)| {
            let needed_count = layout.count_needed(expected);
            expected |= StripeSet::from_iter([*index]);
            layout.count_needed(expected) < needed_count
        });
        choices.sort_by_key(|(_, _, position)| *position);
        for group in choices.chunk_by(|first, second| first.2 == second.2) {
            let (source, stripes) = (&mut sources[group[0].2], group.iter().map(|choice| choice.1).collect());
            source.requested |= stripes;
            send_request(vec![source.peer], (stripes, false), tree, outbox);
        }
        if !has_timer && !choices.is_empty() {
            backoff.reschedule(outbox.timers.start(timeout_us));
        }
        previous | choices.iter().map(|choice| choice.1).collect()
    }
}

fn send_request(
    peers: Vec<ValidatorIndex>,
    (stripes, is_query): (StripeSet, bool),
    tree: &Tree,
    outbox: &mut Outbox,
) {
    let (view, proposer) = (tree.proposal.header.get_view(), tree.proposal.header.get_proposer());
    let request = match tree.batch_id {
        Some(id) => Message::Lane(LaneMessage::StripeRequest { id, stripes, is_query }),
        None => Message::StripeRequest { view, proposer, stripes, is_query },
    };
    outbox.send(peers, request);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn staggered_stripes_of_a_small_body_show_no_slow_link() {
        let (mut history, mut pulls) = (SpreadHistory::default(), Pulls::new(0, 0));
        (0..3).for_each(|index| pulls.record_arrival(StripeSet::from_iter([index]), index as u64 * 100_000));
        history.record_spread(1500, &pulls);
        assert_eq!(history.get_usual_spread_us(), 15_000);
    }
}

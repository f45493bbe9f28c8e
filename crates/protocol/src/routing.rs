//! Carries messages through other validators when a quorum is connected, but few or none of it reach t-1 others directly.
//!
//! The roles need such validators, so without routing a line or a star would halt. After a stall, or if its probes fail, a
//! validator asks all peers for their routes. It *routes* only while those lead to a quorum and its direct links do not.
//! It then also sends a signed copy of each message for an indirect peer along the shortest route. A validator with a
//! direct quorum only relays, and only while more than f neighbours need routes.
//!
//! A relay can drop or delay a copy, as the network can, and cannot forge or repeat one. Routes are not authenticated,
//! so a faulty peer can attract and drop all copies. See `journal/bug-line-of-validators-halts.md`.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tiercert_types::{Bitmap, Hash, Height, ValidatorIndex};

use crate::{
    keys::{Signer, Verifier},
    message::{Message, Route, RoutedMessage},
    nonce::NonceKey,
    overlay::{context::Context, outbox::Outbox},
};

/// In a larger set, asking all peers would make every outage expensive. See `journal/bug-route-exchange-prevents-recovery.md`.
const MAX_VALIDATOR_COUNT: usize = 40;
/// After this many times `staleness_us` without a new saved height, a direct quorum may include faulty peers.
const SUSPICION_TIMEOUT_COUNT: u64 = 4;
/// It is then ignored until this many times `staleness_us` after the stall, unless all routes become direct.
const SUSPICION_DURATION_COUNT: u64 = 100;
/// The queries begin after this many times `staleness_us` without a new saved height.
const STALL_TIMEOUT_COUNT: u64 = 2;
/// A peer's routes expire this many query intervals after the last query that it answered.
const ROUTE_INTERVAL_COUNT: u64 = 3;
/// A nonce takes up to one query interval for each hop of a route. This allows for 16 hops.
const NONCE_INTERVAL_COUNT: u64 = 16 + ROUTE_INTERVAL_COUNT;
/// A message is dropped if this many later ones of its origin have overtaken it.
const REPLAY_WINDOW_SIZE: usize = 256;
/// The price of verifying a routed message or passing it on, apart from its size.
pub const ROUTED_MESSAGE_US: u64 = 50;

fn get_query_interval_us(context: &Context) -> u64 {
    2 * context.timeouts.connect_us
}

/// Probes, echoes and routing messages test the direct link, and stored blocks take no other. A proposer's own confirmation
/// is routed, so a relayed one would only use up the relays' budgets.
fn is_routable(bytes: &[u8]) -> bool {
    use Message::*;
    !matches!(
        Message::decode(bytes),
        Ok(Probe { .. }
            | ProbeReply { .. }
            | BlockEcho { .. }
            | ProposalConfirmation { proof: None, .. }
            | RouteQuery { .. }
            | Routes { .. }
            | Routed(_)
            | HeightQuery { .. }
            | FinalRequest { .. })
    )
}

/// A peer that has answered a query, which shows a link in both directions.
struct Neighbour {
    expiry_us: u64,
    is_voting: bool,
    routes: Vec<Route>,
}

pub struct Router {
    /// Issues the nonces that routed messages to this process must carry.
    key: NonceKey,
    query_key: NonceKey,
    /// The height of the highest saved certificate, and when it was first seen.
    progress: Option<(Height, u64)>,
    query_at_us: u64,
    /// When each peer last sent a query.
    queried_at_us: BTreeMap<ValidatorIndex, u64>,
    /// Whether so many peers have just sent one that they may need this validator as a relay.
    is_query_requested: bool,
    is_voting: bool,
    /// Until this time, the validator routes even if its direct links have a quorum.
    suspicion_expiry_us: u64,
    neighbours: BTreeMap<ValidatorIndex, Neighbour>,
    /// By destination, the next hop and its route. Empty unless this validator needs routes or is a relay.
    routes: BTreeMap<ValidatorIndex, (ValidatorIndex, Route)>,
    sent_count: u64,
    /// By origin, the highest pairs of a nonce's issue time and a sequence number that were accepted.
    accepted: BTreeMap<ValidatorIndex, BTreeSet<(u64, u64)>>,
}

impl Router {
    pub fn new(seed: u64) -> Self {
        Self {
            key: NonceKey(Hash::compute(&[b"tiercert/routing-key", &seed.to_be_bytes()]).0),
            query_key: NonceKey(Hash::compute(&[b"tiercert/route-query-key", &seed.to_be_bytes()]).0),
            progress: None,
            query_at_us: 0,
            queried_at_us: BTreeMap::new(),
            is_query_requested: false,
            is_voting: false,
            suspicion_expiry_us: 0,
            neighbours: BTreeMap::new(),
            routes: BTreeMap::new(),
            sent_count: 0,
            accepted: BTreeMap::new(),
        }
    }

    fn is_routing(&self, context: &Context) -> bool {
        let other_voters = self
            .neighbours
            .iter()
            .filter(|(peer, neighbour)| neighbour.is_voting && !self.routes.contains_key(peer));
        !self.routes.is_empty() && self.routes.len() + other_voters.count() + 1 >= context.config.threshold
    }

    /// Whether peers have lately answered a query, and too few of them vote or their quorum is suspected.
    fn lacks_direct_quorum(&self, context: &Context) -> bool {
        let voter_count = self.neighbours.values().filter(|neighbour| neighbour.is_voting).count();
        !self.neighbours.is_empty()
            && (voter_count + usize::from(self.is_voting) < context.config.threshold
                || (context.now.monotonic_us < self.suspicion_expiry_us))
    }

    /// Whether more than f neighbours offer a route to themselves, so that a correct one needs routes.
    fn is_relay(&self, context: &Context) -> bool {
        let destinations = self.neighbours.iter().filter(|(peer, neighbour)| {
            neighbour.routes.last().is_some_and(|route| route.destination == **peer)
        });
        destinations.count() > context.config.validator_count - context.config.threshold
    }

    /// A validator that needs no routes offers none to itself, so that nobody can route anything to it.
    pub fn handle_query(
        &mut self,
        sender: ValidatorIndex,
        nonce: Hash,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (config, now_us) = (&context.config, context.now.monotonic_us);
        if config.topology.rule_size > MAX_VALIDATOR_COUNT {
            return;
        }
        self.queried_at_us.retain(|_, time_us| now_us < *time_us + get_query_interval_us(context));
        self.queried_at_us.insert(sender, now_us);
        // The answers to the last query must have expired, or the queries would cause each other for good.
        self.is_query_requested = self.neighbours.is_empty()
            && now_us >= self.query_at_us
            && self.queried_at_us.len() > config.validator_count - config.threshold;
        let mut routes = Vec::from_iter(self.routes.values().map(|(_, route)| route.clone()));
        routes.extend(self.lacks_direct_quorum(context).then(|| Route {
            destination: config.index,
            nonce: self.key.issue_nonce(context.now.monotonic_us),
            path: Bitmap::new(config.validator_count),
        }));
        routes.iter_mut().for_each(|route| route.path.insert(config.index));
        outbox.send([sender], Message::Routes { nonce, is_voting: self.is_voting, routes });
    }

    pub fn handle_routes(
        &mut self,
        sender: ValidatorIndex,
        nonce: &Hash,
        is_voting: bool,
        routes: Vec<Route>,
        context: &Context,
    ) {
        if let Some(asked_at_us) = self.query_key.get_issue_time_us(nonce) {
            let expiry_us = asked_at_us + ROUTE_INTERVAL_COUNT * get_query_interval_us(context);
            self.neighbours.insert(sender, Neighbour { expiry_us, is_voting, routes });
            self.select_routes(context);
        }
    }

    fn select_routes(&mut self, context: &Context) {
        let config = &context.config;
        self.neighbours.retain(|_, neighbour| context.now.monotonic_us < neighbour.expiry_us);
        self.routes.clear();
        if !self.lacks_direct_quorum(context) && !self.is_relay(context) {
            return;
        }
        // Each validator prefers other relays among equally short routes, which spreads the load.
        for (&peer, neighbour) in
            self.neighbours.range(config.index..).chain(self.neighbours.range(..config.index))
        {
            for route in neighbour.routes.iter().filter(|route| !route.path.contains(config.index)) {
                let known = self.routes.get(&route.destination);
                if known.is_none_or(|(_, known)| route.path.count() < known.path.count()) {
                    self.routes.insert(route.destination, (peer, route.clone()));
                }
            }
        }
    }

    /// Takes `bytes` that were sent to `recipients` directly, and routes a copy to each that is not a neighbour.
    pub fn send_copies(
        &mut self,
        recipients: &[ValidatorIndex],
        (bytes, is_bulk): (&Bytes, bool),
        signer: &Signer,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if !self.lacks_direct_quorum(context) || !self.is_routing(context) || !is_routable(bytes) {
            return;
        }
        let indirect = recipients.iter().filter(|recipient| !self.neighbours.contains_key(recipient));
        for (next_hop, route) in indirect.filter_map(|recipient| self.routes.get(recipient)) {
            self.sent_count += 1;
            let mut message = RoutedMessage {
                origin: context.config.index,
                destination: route.destination,
                nonce: route.nonce,
                sequence: self.sent_count,
                is_bulk,
                payload: bytes.clone(),
                signature: Default::default(),
                hop_count: 0,
            };
            signer.sign_routed_message(&mut message);
            outbox.send([*next_hop], Message::Routed(message));
        }
    }

    /// Passes `message` on, or returns its origin and payload if it is for this process, authentic and new.
    pub fn handle_message(
        &mut self,
        mut message: RoutedMessage,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<(ValidatorIndex, Bytes)> {
        if !self.is_routing(context) {
            return None;
        }
        if message.destination != context.config.index {
            message.hop_count += 1;
            if usize::from(message.hop_count) < context.config.validator_count {
                outbox.send([self.routes.get(&message.destination)?.0], Message::Routed(message));
            }
            return None;
        }
        let issued_at_us = self.key.get_issue_time_us(&message.nonce)?;
        let (accepted, id) =
            (self.accepted.entry(message.origin).or_default(), (issued_at_us, message.sequence));
        let is_new = context.now.monotonic_us
            < issued_at_us + NONCE_INTERVAL_COUNT * get_query_interval_us(context)
            && !accepted.contains(&id)
            && (accepted.len() < REPLAY_WINDOW_SIZE || accepted.first() < Some(&id));
        if !is_new || !verifier.verify_routed_message(&message) || !is_routable(&message.payload) {
            return None;
        }
        accepted.insert(id);
        if accepted.len() > REPLAY_WINDOW_SIZE {
            accepted.pop_first();
        }
        Some((message.origin, message.payload))
    }

    /// `is_isolated` is whether too few peers have replied to the latest link probes.
    pub fn poll(
        &mut self,
        saved_height: Height,
        (is_voting, is_isolated): (bool, bool),
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (config, now_us) = (&context.config, context.now.monotonic_us);
        if config.topology.rule_size > MAX_VALIDATOR_COUNT {
            return;
        }
        self.is_voting = is_voting;
        if self.neighbours.values().any(|neighbour| outbox.timers.poll(neighbour.expiry_us)) {
            self.select_routes(context);
        }
        self.progress.take_if(|(height, _)| *height != saved_height);
        let (_, since_us) = *self.progress.get_or_insert((saved_height, now_us));
        if now_us >= since_us + SUSPICION_TIMEOUT_COUNT * context.timeouts.staleness_us {
            self.suspicion_expiry_us = now_us + SUSPICION_DURATION_COUNT * context.timeouts.staleness_us;
        } else if self.suspicion_expiry_us > 0
            && self.routes.keys().all(|peer| self.neighbours.contains_key(peer))
        {
            self.suspicion_expiry_us = 0;
            self.select_routes(context);
        }
        // A block can be saved while the routes are still incomplete.
        if (std::mem::take(&mut self.is_query_requested)
            || !self.routes.is_empty()
            || is_isolated
            || outbox.timers.poll(since_us + STALL_TIMEOUT_COUNT * context.timeouts.staleness_us))
            && outbox.timers.poll(self.query_at_us)
        {
            self.query_at_us = outbox.timers.start(get_query_interval_us(context));
            let peers = ValidatorIndex::iter_all(config.validator_count).filter(|&peer| peer != config.index);
            outbox.send(peers, Message::RouteQuery { nonce: self.query_key.issue_nonce(now_us) });
        }
    }
}

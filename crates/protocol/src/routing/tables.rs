//! Routes of any length in a small set, whose validators exchange their whole tables.
//!
//! After a stall, or if its probes fail, a validator asks all peers for their routes. It *routes* only while those lead
//! to a quorum and its direct links do not.
//! It then also sends a signed copy of each message for an indirect peer along the shortest route. A validator with a
//! direct quorum only relays, and only while more than f neighbours need routes.
//!
//! Routes are not authenticated, so a faulty peer can attract and drop all copies.
//! See `journal/bug-line-of-validators-halts.md`.

use std::collections::BTreeMap;

use bytes::Bytes;
use tiercert_types::{Bitmap, Hash, ValidatorIndex};

use super::{ROUTE_INTERVAL_COUNT, envelope::Envelopes, get_query_interval_us, is_routable};
use crate::{
    keys::{Signer, Verifier},
    message::{Message, Route, RoutedMessage},
    nonce::NonceKey,
    overlay::{context::Context, outbox::Outbox},
};

/// After this many times `staleness_us` without a new saved height, a direct quorum may include faulty peers.
const SUSPICION_TIMEOUT_COUNT: u64 = 4;
/// It is then ignored until this many times `staleness_us` after the stall, unless all routes become direct.
const SUSPICION_DURATION_COUNT: u64 = 100;
/// The queries begin after this many times `staleness_us` without a new saved height.
const STALL_TIMEOUT_COUNT: u64 = 2;

/// A peer that has answered a query, which shows a link in both directions.
struct Neighbour {
    expiry_us: u64,
    is_voting: bool,
    routes: Vec<Route>,
}

pub struct TableRouter {
    envelopes: Envelopes,
    signer: Signer,
    query_key: NonceKey,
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
}

impl TableRouter {
    pub fn new(envelopes: Envelopes, query_key: NonceKey, signer: Signer) -> Self {
        Self {
            envelopes,
            signer,
            query_key,
            query_at_us: 0,
            queried_at_us: BTreeMap::new(),
            is_query_requested: false,
            is_voting: false,
            suspicion_expiry_us: 0,
            neighbours: BTreeMap::new(),
            routes: BTreeMap::new(),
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
        self.queried_at_us.retain(|_, time_us| now_us < *time_us + get_query_interval_us(context));
        self.queried_at_us.insert(sender, now_us);
        // The answers to the last query must have expired, or the queries would cause each other for good.
        self.is_query_requested = self.neighbours.is_empty()
            && now_us >= self.query_at_us
            && self.queried_at_us.len() > config.validator_count - config.threshold;
        let mut routes = Vec::from_iter(self.routes.values().map(|(_, route)| route.clone()));
        routes.extend(self.lacks_direct_quorum(context).then(|| Route {
            destination: config.index,
            nonce: self.envelopes.issue_nonce(context),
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
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if !self.lacks_direct_quorum(context) || !self.is_routing(context) || !is_routable(bytes) {
            return;
        }
        let indirect = recipients.iter().filter(|recipient| !self.neighbours.contains_key(recipient));
        for (next_hop, route) in indirect.filter_map(|recipient| self.routes.get(recipient)) {
            let message = self.envelopes.seal_payload(
                (route.destination, route.nonce),
                (bytes, is_bulk),
                &self.signer,
                context,
            );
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
        (is_routable(&message.payload) && self.envelopes.accept_message(&message, verifier, context))
            .then_some((message.origin, message.payload))
    }

    /// The saved height last rose at `since_us`. `is_isolated` is whether too few peers have replied to the latest link probes.
    pub fn poll(
        &mut self,
        since_us: u64,
        (is_voting, is_isolated): (bool, bool),
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (config, now_us) = (&context.config, context.now.monotonic_us);
        self.is_voting = is_voting;
        if self.neighbours.values().any(|neighbour| outbox.timers.poll(neighbour.expiry_us)) {
            self.select_routes(context);
        }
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

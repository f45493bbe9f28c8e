//! Routes of one relay, which a validator of a large set opens to the peers that it needs.
//!
//! A validator whose [`Search`] shows few links sends each of them a signed *request* with its nonce through a neighbour. The
//! destination answers with its own nonce, and both then send copies through that neighbour. A relay holds no route,
//! and nobody else takes part. See `journal/routes-on-demand.md`.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use tiercert_types::{Bitmap, Hash, ValidatorIndex};

use super::{
    ROUTE_INTERVAL_COUNT, ROUTED_MESSAGE_US,
    envelope::{Envelopes, build_envelope},
    get_query_interval_us, is_routable,
    search::Search,
};
use crate::{
    keys::{Signer, Verifier},
    message::{Message, Route, RoutedMessage},
    nonce::NonceKey,
    overlay::{context::Context, outbox::Outbox},
};

/// The price of passing a message on to a destination that may need a new connection.
const HANDSHAKE_US: u64 = 1000;

#[derive(Clone, Copy)]
struct OpenRoute {
    relay: ValidatorIndex,
    /// That of the destination.
    nonce: Hash,
    expiry_us: u64,
    /// That of the destination's latest request, which is its wall clock. A repetition of an older one changes nothing.
    request_sequence: u64,
}

/// Each map has a validator as its key, which bounds it.
pub struct OnDemandRouter {
    envelopes: Envelopes,
    query_key: NonceKey,
    signer: Signer,
    search: Search,
    routes: BTreeMap<ValidatorIndex, OpenRoute>,
    /// The peers whose roles make them send to this validator unasked.
    pub persistent_peers: Vec<ValidatorIndex>,
    /// When the last request for each destination left.
    requested_at_us: BTreeMap<ValidatorIndex, u64>,
    /// As a relay, until when each destination counts as connected.
    connected_until_us: BTreeMap<ValidatorIndex, u64>,
}

fn get_route_expiry_us(context: &Context) -> u64 {
    context.get_deadline_us(ROUTE_INTERVAL_COUNT * get_query_interval_us(context))
}

impl OnDemandRouter {
    pub fn new(envelopes: Envelopes, query_key: NonceKey, signer: Signer) -> Self {
        let (search, routes, persistent_peers, requested_at_us, connected_until_us) = Default::default();
        Self {
            envelopes,
            query_key,
            signer,
            search,
            routes,
            persistent_peers,
            requested_at_us,
            connected_until_us,
        }
    }

    pub fn record_direct_message(&mut self, sender: ValidatorIndex, context: &Context) {
        self.search.record_sender(sender, context);
    }

    /// A validator that searches offers a route to itself, which tells the sender that it is no relay.
    pub fn handle_query(&self, sender: ValidatorIndex, nonce: Hash, context: &Context, outbox: &mut Outbox) {
        let config = &context.config;
        let routes = Vec::from_iter(self.search.is_active().then(|| Route {
            destination: config.index,
            nonce: Hash::default(),
            path: Bitmap::from_indices(config.validator_count, [config.index]),
        }));
        outbox.send([sender], Message::Routes { nonce, is_voting: false, routes });
    }

    pub fn handle_routes(
        &mut self,
        sender: ValidatorIndex,
        nonce: &Hash,
        routes: &[Route],
        context: &Context,
    ) {
        if let Some(asked_at_us) = self.query_key.get_issue_time_us(nonce) {
            self.search.record_answer(sender, !routes.is_empty(), asked_at_us, context);
        }
    }

    fn get_route(&self, destination: ValidatorIndex, context: &Context) -> Option<OpenRoute> {
        self.routes.get(&destination).copied().filter(|route| context.now.monotonic_us < route.expiry_us)
    }

    /// Opens or renews the route to `destination`, at most once in half a query interval. Each request draws its relay
    /// anew, so a faulty one keeps no route for long.
    fn send_request(&mut self, destination: ValidatorIndex, context: &Context, outbox: &mut Outbox) {
        let now_us = context.now.monotonic_us;
        let is_recent = |time_us: &u64| now_us < time_us + get_query_interval_us(context) / 2;
        if !self.search.needs_routes()
            || self.search.is_neighbour(destination)
            || self.requested_at_us.get(&destination).is_some_and(is_recent)
        {
            return;
        }
        let Some(&relay) = self.search.list_relays().choose(&mut context.create_rng(destination.0)) else {
            return;
        };
        self.requested_at_us.insert(destination, now_us);
        let request: Message = Message::RouteQuery { nonce: self.envelopes.issue_nonce(context) };
        let mut message = build_envelope(
            (destination, Hash::default()),
            context.now.wall_us,
            (&request.encode(), false),
            context,
        );
        self.signer.sign_routed_message(&mut message);
        outbox.send([relay], Message::Routed(message));
    }

    fn send_payload(
        &mut self,
        destination: ValidatorIndex,
        payload: (&Bytes, bool),
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if let Some(OpenRoute { relay, nonce, .. }) = self.get_route(destination, context) {
            let message = self.envelopes.seal_payload((destination, nonce), payload, &self.signer, context);
            outbox.send([relay], Message::Routed(message));
        }
    }

    /// Takes a `payload` that was sent to `recipients` directly, and sends a copy to each that has a route.
    pub fn send_copies(
        &mut self,
        recipients: &[ValidatorIndex],
        payload: (&Bytes, bool),
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let needs_routes = self.search.needs_routes();
        if !(needs_routes || recipients.iter().any(|peer| self.routes.contains_key(peer)))
            || !is_routable(payload.0)
        {
            return;
        }
        for &recipient in recipients {
            self.send_request(recipient, context, outbox);
            self.send_payload(recipient, payload, context, outbox);
        }
    }

    /// Returns the price of `message`, apart from its size.
    pub fn record_cost_us(&mut self, message: &RoutedMessage, context: &Context) -> u64 {
        let is_connected = message.destination == context.config.index
            || self.connected_until_us.insert(message.destination, get_route_expiry_us(context))
                > Some(context.now.monotonic_us);
        if is_connected { ROUTED_MESSAGE_US } else { HANDSHAKE_US }
    }

    /// Passes `message` on, or returns its origin and payload if it is for this process, authentic and new.
    pub fn handle_message(
        &mut self,
        sender: ValidatorIndex,
        mut message: RoutedMessage,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<(ValidatorIndex, Bytes)> {
        let origin = message.origin;
        if message.destination != context.config.index {
            if origin == sender {
                message.hop_count = 1;
                outbox.send([message.destination], Message::Routed(message));
            }
            return None;
        }
        let last_sequence = self.get_route(origin, context).map_or(0, |route| route.request_sequence);
        let build_route = |nonce, request_sequence| OpenRoute {
            relay: sender,
            nonce,
            expiry_us: get_route_expiry_us(context),
            request_sequence,
        };
        if is_routable(&message.payload) {
            return self
                .envelopes
                .accept_message(&message, verifier, context)
                .then_some((origin, message.payload));
        }
        match Message::decode(&message.payload).ok()? {
            Message::RouteQuery { nonce }
                if message.sequence > last_sequence && verifier.verify_routed_message(&message) =>
            {
                self.routes.insert(origin, build_route(nonce, message.sequence));
                let nonce = self.envelopes.issue_nonce(context);
                let answer: Message = Message::Routes { nonce, is_voting: false, routes: Vec::new() };
                self.send_payload(origin, (&answer.encode(), false), context, outbox);
            }
            Message::Routes { nonce, .. } if self.envelopes.accept_message(&message, verifier, context) => {
                self.routes.insert(origin, build_route(nonce, last_sequence));
            }
            _ => {}
        }
        None
    }

    pub fn poll(&mut self, progress_at_us: u64, context: &Context, outbox: &mut Outbox) {
        let now_us = context.now.monotonic_us;
        self.routes.retain(|_, route| now_us < route.expiry_us);
        if let Some(peers) = self.search.poll(progress_at_us, context, &mut outbox.timers) {
            outbox.send(peers, Message::RouteQuery { nonce: self.query_key.issue_nonce(now_us) });
            for peer in self.persistent_peers.clone() {
                self.send_request(peer, context, outbox);
            }
        }
    }
}

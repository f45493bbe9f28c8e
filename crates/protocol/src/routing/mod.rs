//! Carries messages through other validators when a quorum is connected, but few or none of it reach t-1 others directly.
//!
//! The roles need such validators, so without routing a line or a star would halt. A relay can drop or delay a copy, as the
//! network can, and cannot forge or repeat one. A small set uses [`tables`], and a large one routes [`on_demand`].

mod envelope;
mod on_demand;
mod search;
mod tables;

use bytes::Bytes;
use tiercert_types::{Hash, Height, ValidatorIndex};

use self::{envelope::Envelopes, on_demand::OnDemandRouter, tables::TableRouter};
use crate::{
    config::Config,
    keys::{Signer, Verifier},
    message::{Message, Route, RoutedMessage},
    nonce::NonceKey,
    overlay::{context::Context, outbox::Outbox},
};

/// In a larger set, asking all peers would make every outage expensive. See `journal/bug-route-exchange-prevents-recovery.md`.
const MAX_VALIDATOR_COUNT: usize = 40;
/// A peer's routes expire this many query intervals after the last query that it answered.
const ROUTE_INTERVAL_COUNT: u64 = 3;
/// The price of verifying a routed message or passing it on, apart from its size.
const ROUTED_MESSAGE_US: u64 = 50;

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

enum Strategy {
    Tables(TableRouter),
    OnDemand(OnDemandRouter),
}

pub struct Router {
    strategy: Strategy,
    /// The height of the highest saved certificate, and when it was first seen.
    progress: Option<(Height, u64)>,
}

impl Router {
    pub fn new(seed: u64, signer: Signer, config: &Config) -> Self {
        let query_key = NonceKey(Hash::compute(&[b"tiercert/route-query-key", &seed.to_be_bytes()]).0);
        let strategy = match config.topology.rule_size <= MAX_VALIDATOR_COUNT {
            true => Strategy::Tables(TableRouter::new(Envelopes::new(seed), query_key, signer)),
            false => Strategy::OnDemand(OnDemandRouter::new(Envelopes::new(seed), query_key, signer)),
        };
        Self { strategy, progress: None }
    }

    pub fn record_direct_message(&mut self, sender: ValidatorIndex, context: &Context) {
        if let Strategy::OnDemand(router) = &mut self.strategy {
            router.record_direct_message(sender, context);
        }
    }

    pub fn set_persistent_peers(&mut self, peers: &[ValidatorIndex]) {
        if let Strategy::OnDemand(router) = &mut self.strategy {
            peers.clone_into(&mut router.persistent_peers);
        }
    }

    pub fn handle_query(
        &mut self,
        sender: ValidatorIndex,
        nonce: Hash,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        match &mut self.strategy {
            Strategy::Tables(router) => router.handle_query(sender, nonce, context, outbox),
            Strategy::OnDemand(router) => router.handle_query(sender, nonce, context, outbox),
        }
    }

    pub fn handle_routes(
        &mut self,
        sender: ValidatorIndex,
        nonce: &Hash,
        is_voting: bool,
        routes: Vec<Route>,
        context: &Context,
    ) {
        match &mut self.strategy {
            Strategy::Tables(router) => router.handle_routes(sender, nonce, is_voting, routes, context),
            Strategy::OnDemand(router) => router.handle_routes(sender, nonce, &routes, context),
        }
    }

    /// Takes a `payload`, with whether it is bulk, that was sent to `recipients` directly.
    pub fn send_copies(
        &mut self,
        recipients: &[ValidatorIndex],
        payload: (&Bytes, bool),
        context: &Context,
        outbox: &mut Outbox,
    ) {
        match &mut self.strategy {
            Strategy::Tables(router) => router.send_copies(recipients, payload, context, outbox),
            Strategy::OnDemand(router) => router.send_copies(recipients, payload, context, outbox),
        }
    }

    /// Returns the price of `message`, apart from its size.
    pub fn record_cost_us(&mut self, message: &RoutedMessage, context: &Context) -> u64 {
        match &mut self.strategy {
            Strategy::Tables(_) => ROUTED_MESSAGE_US,
            Strategy::OnDemand(router) => router.record_cost_us(message, context),
        }
    }

    /// Passes `message` on, or returns its origin and payload if it is for this process, authentic and new.
    pub fn handle_message(
        &mut self,
        sender: ValidatorIndex,
        message: RoutedMessage,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<(ValidatorIndex, Bytes)> {
        match &mut self.strategy {
            Strategy::Tables(router) => router.handle_message(message, verifier, context, outbox),
            Strategy::OnDemand(router) => router.handle_message(sender, message, verifier, context, outbox),
        }
    }

    /// `status` is whether this validator votes, and whether too few peers have replied to the latest link probes.
    pub fn poll(
        &mut self,
        saved_height: Height,
        status: (bool, bool),
        context: &Context,
        outbox: &mut Outbox,
    ) {
        self.progress.take_if(|(height, _)| *height != saved_height);
        let (_, since_us) = *self.progress.get_or_insert((saved_height, context.now.monotonic_us));
        match &mut self.strategy {
            Strategy::Tables(router) => router.poll(since_us, status, context, outbox),
            Strategy::OnDemand(router) => router.poll(since_us, context, outbox),
        }
    }
}

//! Fault injection and diagnostics. These routes exist only on a development network, and serve only the
//! validator's own machine.

use std::net::{IpAddr, Ipv4Addr};

use axum::{
    Json,
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use bytes::Bytes;
use tiercert_types::development::{Diagnostics, Faults};

use super::support::{Api, parse_json};
use crate::{
    Command,
    error::{ErrorCode, Result},
};

/// Headers by which a reverse proxy on this machine shows that it speaks for another client.
const PROXY_HEADERS: [&str; 4] = ["forwarded", "via", "x-forwarded-for", "x-real-ip"];

/// The extension of a request whose connection comes from this machine.
#[derive(Clone, Copy)]
pub(crate) struct LocalClient;

impl LocalClient {
    /// A connection within one machine has its destination address as its source, or else 127.0.0.1.
    pub fn from_addresses(source: IpAddr, destination: IpAddr) -> Option<Self> {
        (source == destination || source.to_canonical() == Ipv4Addr::LOCALHOST).then_some(Self)
    }
}

pub(super) async fn require_local_client(request: Request, next: Next) -> Result<Response> {
    let is_forwarded = PROXY_HEADERS.iter().any(|name| request.headers().contains_key(*name));
    if is_forwarded || request.extensions().get::<LocalClient>().is_none() {
        let message = "/v1/development serves only direct connections from the validator's own machine";
        return Err(ErrorCode::Forbidden.with_message(message));
    }
    Ok(next.run(request).await)
}

/// Replace the faults that this validator exhibits.
#[utoipa::path(put, path = "/v1/development/faults", tag = "development", request_body = Faults,
    responses((status = 200, description = "The faults that now apply", body = Faults)))]
pub(super) async fn set_faults(State(api): Api, body: Bytes) -> Result<Json<Faults>> {
    let faults: Faults = parse_json(&body)?;
    let validator_count = api.ledger.get_epoch_info().members.len();
    if let Some(peer) = faults.blocked_peers.iter().find(|&&peer| peer as usize >= validator_count) {
        let message = format!("blocked_peers has index {peer}, but there are {validator_count} validators");
        return Err(ErrorCode::InvalidRequest.with_message(message));
    }
    for (name, value) in
        [("forge_probability", faults.forge_probability), ("stale_probability", faults.stale_probability)]
    {
        if !(0.0..=1.0).contains(&value) {
            return Err(
                ErrorCode::InvalidRequest.with_message(format!("{name} must be in 0..=1, not {value}"))
            );
        }
    }
    api.commands.send(Command::SetFaults(faults.clone())).await?;
    api.ledger.set_clock_offset_us(faults.clock_offset_us);
    Ok(Json(faults))
}

/// Get the counters, roles and block traces of the protocol.
#[utoipa::path(get, path = "/v1/development/diagnostics", tag = "development",
    responses((status = 200, description = "The diagnostics", body = Diagnostics)))]
pub(super) async fn get_diagnostics(State(api): Api) -> Result<Json<Diagnostics>> {
    api.commands.get_diagnostics().await.map(Json)
}

/// Set the maxima in the statistics to zero, so that they exclude the start of the process.
#[utoipa::path(delete, path = "/v1/development/maxima", tag = "development",
    responses((status = 200, description = "The diagnostics after the reset", body = Diagnostics)))]
pub(super) async fn reset_maxima(State(api): Api) -> Result<Json<Diagnostics>> {
    api.commands.send(Command::ResetMaxima).await?;
    api.commands.get_diagnostics().await.map(Json)
}

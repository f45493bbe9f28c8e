//! Blocking HTTP requests for a validator's state.

use std::{sync::LazyLock, time::Duration};

use serde::de::DeserializeOwned;
use tiercert_types::{
    Status,
    development::{Diagnostics, Faults},
};

/// Keeps no idle connection, which would hold a descriptor for each validator.
static AGENT: LazyLock<ureq::Agent> = LazyLock::new(|| {
    let builder = ureq::Agent::config_builder().proxy(None).max_idle_connections(0);
    builder.timeout_global(Some(Duration::from_secs(1))).build().into()
});

/// Whether `/health/ready` succeeds within a second. The request adds no work for the validator.
pub fn is_ready(api_url: &str) -> bool {
    AGENT.get(format!("{api_url}/health/ready")).call().is_ok()
}

/// Returns the response of `/v1/status`, or `None` without one within a second.
///
/// The validator then verifies every certificate for some seconds, so poll only a few validators this way.
pub fn fetch_status(api_url: &str) -> Option<Status> {
    fetch_json(&format!("{api_url}/v1/status"))
}

/// Returns the response of `/v1/development/diagnostics`, or `None` without one within a second.
pub fn fetch_diagnostics(api_url: &str) -> Option<Diagnostics> {
    fetch_json(&format!("{api_url}/v1/development/diagnostics"))
}

/// Sets the maxima in the validator's statistics to zero, and returns the diagnostics after that.
pub fn reset_maxima(api_url: &str) -> Option<Diagnostics> {
    let mut response = AGENT.delete(format!("{api_url}/v1/development/maxima")).call().ok()?;
    serde_json::from_slice(&response.body_mut().read_to_vec().ok()?).ok()
}

fn fetch_json<T: DeserializeOwned>(url: &str) -> Option<T> {
    serde_json::from_slice(&AGENT.get(url).call().ok()?.body_mut().read_to_vec().ok()?).ok()
}

/// Replaces the validator's injected faults, and returns whether it confirmed that within a second.
pub fn put_faults(api_url: &str, faults: &Faults) -> bool {
    let request = AGENT.put(format!("{api_url}/v1/development/faults")).content_type("application/json");
    serde_json::to_vec(faults).is_ok_and(|body| request.send(body).is_ok())
}

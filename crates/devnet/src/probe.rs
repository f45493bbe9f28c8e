//! Blocking HTTP requests for a validator's state.

use std::{sync::LazyLock, time::Duration};

use tiercert_types::Status;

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
    let mut response = AGENT.get(format!("{api_url}/v1/status")).call().ok()?;
    serde_json::from_reader(response.body_mut().as_reader()).ok()
}

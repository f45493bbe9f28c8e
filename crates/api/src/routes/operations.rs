//! Status, health checks and metrics.

use axum::{
    Json,
    extract::State,
    http::{HeaderMap, header},
    response::IntoResponse,
};
use tiercert_types::Status;

use super::support::Api;
use crate::{
    error::Result,
    metrics::{convert_to_prometheus_text, encode_metrics},
};

/// Get the validator's state and heights.
#[utoipa::path(get, path = "/v1/status", tag = "operations",
    responses((status = 200, description = "The status, which a client cannot verify", body = Status)))]
pub(super) async fn get_status(State(api): Api) -> Json<Status> {
    Json(api.ledger.get_status())
}

/// Check that the process answers, in any state.
#[utoipa::path(get, path = "/health/live", tag = "operations",
    responses((status = 200, description = "The process is running", body = Status)))]
pub(super) async fn check_liveness(api: Api) -> Json<Status> {
    get_status(api).await
}

/// Check that the validator and any application are `ready`. Otherwise the answer is 503, with the state as its code.
#[utoipa::path(get, path = "/health/ready", tag = "operations",
    responses((status = 200, description = "The validator is ready", body = Status)))]
pub(super) async fn check_readiness(State(api): Api) -> Result<Json<Status>> {
    let (progress, status) = api.ledger.get_progress_and_status();
    progress.ensure_ready()?;
    api.application.as_ref().map_or(Ok(()), |host| host.ensure_ready()).map(|()| Json(status))
}

/// Get the Prometheus metrics.
#[utoipa::path(get, path = "/metrics", tag = "operations",
    responses((status = 200, description = "The text exposition format",
        content((String = "text/plain"), (String = "application/openmetrics-text")))))]
pub(super) async fn get_metrics(State(api): Api, headers: HeaderMap) -> impl IntoResponse {
    let statistics = api.commands.get_diagnostics().await.ok().map(|diagnostics| diagnostics.statistics);
    let text = encode_metrics(&api, statistics.as_ref());
    let accept = headers.get(header::ACCEPT).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let (content_type, text) = if accept.contains("application/openmetrics-text") {
        ("application/openmetrics-text; version=1.0.0; charset=utf-8", text)
    } else {
        ("text/plain; version=0.0.4; charset=utf-8", convert_to_prometheus_text(&text))
    };
    ([(header::CONTENT_TYPE, content_type)], text)
}

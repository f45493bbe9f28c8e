//! The routes, and the OpenAPI document that is generated from them.

mod application;
mod batch;
mod chain;
mod change;
mod development;
mod operations;
mod replication;
mod state_sync;
mod support;
mod transactions;

use std::sync::Arc;

use axum::{
    Extension, Router,
    http::{Method, Uri, header},
    middleware::from_fn,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use utoipa::{
    OpenApi,
    openapi::{self, ContentBuilder, Ref, ResponseBuilder},
};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    error::{ApiError, ErrorCode},
    json::append_json,
    state::ApiState,
};
pub(crate) use development::LocalClient;

#[derive(OpenApi)]
#[openapi(
    info(title = "tiercert", description = "Submit transactions, and read blocks with verifiable finality."),
    components(schemas(ApiError, tiercert_types::Level))
)]
struct BaseDocument;

#[derive(Clone)]
struct OpenApiJson(Bytes);

pub(crate) fn build_router(api: Arc<ApiState>) -> Router {
    let mut router = OpenApiRouter::with_openapi(BaseDocument::openapi())
        .routes(routes!(transactions::submit_transaction))
        .routes(routes!(batch::submit_batch))
        .routes(routes!(transactions::get_transaction))
        .routes(routes!(transactions::get_block_transaction))
        .routes(routes!(chain::get_block))
        .routes(routes!(chain::get_blocks))
        .routes(routes!(chain::get_finality))
        .routes(routes!(chain::get_latest_finality))
        .routes(routes!(chain::stream_finality))
        .routes(routes!(chain::get_genesis))
        .routes(routes!(chain::get_compact_genesis))
        .routes(routes!(chain::get_epoch))
        .routes(routes!(replication::stream_chain))
        .routes(routes!(replication::relay_nonce))
        .routes(routes!(replication::find_intact_height))
        .routes(routes!(state_sync::get_checkpoint))
        .routes(routes!(state_sync::get_ceremony_block))
        .routes(routes!(change::relay_chunks))
        .routes(routes!(change::get_change))
        .routes(routes!(operations::get_status))
        .routes(routes!(get_openapi))
        .routes(routes!(operations::check_liveness))
        .routes(routes!(operations::check_readiness))
        .routes(routes!(operations::get_metrics));
    if api.application.is_some() {
        router = router
            .routes(routes!(transactions::get_transaction_result))
            .routes(routes!(application::get_block_result))
            .routes(routes!(application::get_block_results))
            .routes(routes!(application::get_execution))
            .routes(routes!(application::get_latest_execution))
            .routes(routes!(application::query_application))
            .routes(routes!(state_sync::get_results_page))
            .routes(routes!(state_sync::list_snapshots))
            .routes(routes!(state_sync::get_snapshot_chunk));
    }
    if api.ledger.genesis.development {
        let routes = OpenApiRouter::new()
            .routes(routes!(development::set_faults))
            .routes(routes!(development::get_diagnostics))
            .routes(routes!(development::reset_maxima));
        router = router.merge(routes.route_layer(from_fn(development::require_local_client)));
    }
    let (router, mut document) = router.split_for_parts();
    add_error_responses(&mut document);
    let mut json = Vec::new();
    append_json(&mut json, &document);
    router
        .fallback(reject_path)
        .method_not_allowed_fallback(reject_method)
        .layer(Extension(OpenApiJson(json.into())))
        .with_state(api)
}

/// Any request can be refused, so every operation has the error form as its default response.
fn add_error_responses(document: &mut openapi::OpenApi) {
    let codes = ErrorCode::TABLE.map(|(name, status)| format!("{} `{name}`", status.as_u16()));
    let content = ContentBuilder::new().schema(Some(Ref::from_schema_name("Error"))).build();
    let response =
        ResponseBuilder::new().description(codes.join(", ")).content("application/json", content).build();
    for item in document.paths.paths.values_mut() {
        for operation in
            [&mut item.get, &mut item.post, &mut item.put, &mut item.delete].into_iter().flatten()
        {
            operation.responses.responses.insert("default".to_owned(), response.clone().into());
        }
    }
}

async fn reject_path(uri: Uri) -> ApiError {
    ErrorCode::NotFound.with_message(format!("there is no route {}; see /v1/openapi.json", uri.path()))
}

async fn reject_method(method: Method, uri: Uri) -> ApiError {
    ErrorCode::MethodNotAllowed.with_message(format!("{} does not accept the method {method}", uri.path()))
}

/// This document.
#[utoipa::path(get, path = "/v1/openapi.json", tag = "operations",
    responses((status = 200, description = "The OpenAPI document", body = Object)))]
async fn get_openapi(Extension(OpenApiJson(json)): Extension<OpenApiJson>) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], json).into_response()
}

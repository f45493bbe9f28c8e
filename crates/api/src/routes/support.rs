//! The extractors and response builders that the routes share.

use std::sync::Arc;

use axum::{
    extract::{
        Path, Query, State,
        rejection::{PathRejection, QueryRejection},
    },
    http::{HeaderValue, header},
    response::{IntoResponse, Response},
};
use serde::{Deserialize, de::DeserializeOwned};
use tiercert_types::{Hash, Level};
use utoipa::IntoParams;

use crate::{
    error::{ErrorCode, Result},
    state::ApiState,
};

pub(super) type Api = State<Arc<ApiState>>;
/// Extractors whose rejection the handler converts to an [`crate::error::ApiError`].
pub(super) type PathResult<T> = std::result::Result<Path<T>, PathRejection>;
pub(super) type QueryResult<T> = std::result::Result<Query<T>, QueryRejection>;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct LevelQuery {
    /// `full` by default.
    level: Option<Level>,
}

impl LevelQuery {
    pub fn get_level(&self) -> Level {
        self.level.unwrap_or_default()
    }
}

/// Parses a request body, whatever its content type, and with or without a byte order mark.
pub(super) fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let parsed = axum::Json::from_bytes(json)
        .map_err(|error| ErrorCode::InvalidRequest.with_message(error.body_text()));
    Ok(parsed?.0)
}

/// Lets caches keep the answer about one height, unless `level` is saved, whose certificate is replaced by later ones.
pub(super) fn allow_caching(api: &ApiState, level: Level, response: impl IntoResponse) -> Response {
    let mut response = response.into_response();
    // The next development network usually has the same addresses and other blocks.
    let value = match api.ledger.genesis.development {
        true => "public, max-age=10, immutable",
        false => "public, max-age=31536000, immutable",
    };
    if level != Level::Saved {
        response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static(value));
    }
    response
}

pub(super) fn parse_id(text: &str) -> Result<Hash> {
    text.parse().map_err(|error| {
        ErrorCode::InvalidRequest.with_message(format!("id must be 64 hexadecimal digits: {error}"))
    })
}

//! A snapshot of an application's state, as a node lists it.

use serde::{Deserialize, Serialize};

/// Only the application interprets `format`, `hash` and `metadata`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SnapshotInfo {
    pub app_height: u64,
    pub format: u32,
    pub chunk_count: u32,
    #[serde(with = "const_hex::serde::no_prefix")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^([0-9a-f]{2})*$"))]
    pub hash: Vec<u8>,
    #[serde(with = "const_hex::serde::no_prefix")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^([0-9a-f]{2})*$"))]
    pub metadata: Vec<u8>,
}

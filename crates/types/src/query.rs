//! The request and the response of `POST /v1/query`.

use serde::{Deserialize, Serialize};

use crate::ExecutionProof;

/// A query of the application's state. The application defines `path` and `data`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct Query {
    pub path: String,
    #[serde(with = "const_hex::serde::no_prefix")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^([0-9a-f]{2})*$"))]
    pub data: Vec<u8>,
    /// The default is the latest state.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub app_height: Option<u64>,
    /// Whether the response includes `proof_ops` and `execution`.
    pub prove: bool,
}

/// Only a check of `proof_ops` against `execution.app_hash` authenticates `key` and `value`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct QueryResponse {
    pub code: u32,
    pub log: String,
    #[serde(with = "const_hex::serde::no_prefix")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^([0-9a-f]{2})*$"))]
    pub key: Vec<u8>,
    #[serde(with = "const_hex::serde::no_prefix")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^([0-9a-f]{2})*$"))]
    pub value: Vec<u8>,
    pub app_height: u64,
    #[serde(default)]
    pub proof_ops: Vec<ProofOperation>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub execution: Option<ExecutionProof>,
}

/// One step of a proof in the application's own format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ProofOperation {
    #[serde(rename = "type")]
    pub kind: String,
    #[serde(with = "const_hex::serde::no_prefix")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^([0-9a-f]{2})*$"))]
    pub key: Vec<u8>,
    #[serde(with = "const_hex::serde::no_prefix")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^([0-9a-f]{2})*$"))]
    pub data: Vec<u8>,
}

//! Decides whether a validator of the genesis starts although its share or its transport key cannot serve in epoch 0.

use std::fs;

use anyhow::{Context, Result};
use tiercert_config::NodeConfig;
use tiercert_types::{DurableState, Epoch};

/// An empty file in the data directory. A restart must not fail for a key that the previous start did without.
const MARKER_FILE: &str = "genesis-key.missing";

/// `key_error` is the `genesis_key_error` of the node's setup.
pub fn check_genesis_keys(
    config: &NodeConfig,
    state: &DurableState,
    key_error: Option<tiercert_config::Error>,
) -> Result<()> {
    let marker_path = config.data_dir.join(MARKER_FILE);
    let Some(error) = key_error.filter(|_| state.epoch == Epoch::ZERO) else {
        // A marker that stays only turns a later error into the warning below.
        let _ = fs::remove_file(marker_path);
        return Ok(());
    };
    if !marker_path.exists() {
        // The epoch of a lost or copied log is only a lower bound, and upstreams may lead to a change of the key.
        if !(state.is_lost || state.is_copy) && config.upstreams.is_empty() {
            return Err(error).context(
                "restore this key of the genesis, or set `upstreams` in config.toml to run until a change replaces it",
            );
        }
        if let Err(error) = tiercert_config::replace_public_file(&marker_path, &[]) {
            tracing::warn!("the next start may need `upstreams` in config.toml: {error}");
        }
    }
    tracing::warn!("this validator cannot take its full part until an epoch has replaced this key: {error}");
    Ok(())
}

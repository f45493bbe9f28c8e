//! Opens a node's data directory.

use anyhow::Result;
use tiercert_config::{NodeConfig, check_archive};
use tiercert_storage::{Error, Owner, Reader, Writer, mark_archive};
use tiercert_types::{DurableState, Epoch, Genesis, PublicKey};

/// An open data directory.
pub struct Store {
    pub writer: Writer,
    pub reader: Reader,
    pub durable_state: DurableState,
}

/// A node without `vote_key` has no vote log.
pub fn open_store(config: &NodeConfig, genesis: &Genesis, vote_key: Option<PublicKey>) -> Result<Store> {
    let owner = vote_key.map_or(Owner::Follower, |vote_key| Owner::from_vote_key(genesis, &vote_key));
    if config.archive {
        match mark_archive(&config.data_dir, genesis.chain_id, owner) {
            // `check_archive` reports that.
            Err(Error::Pruned { .. }) => {}
            result => result?,
        }
    }
    let (mut writer, reader, mut durable_state) =
        tiercert_storage::open(&config.data_dir, genesis.chain_id, owner)?;
    check_archive(config, &reader)?;
    if vote_key.is_some() {
        let is_outdated = writer.attach_floor_file(config.get_floor_path())?;
        durable_state.is_copy |= is_outdated || (!durable_state.is_lost && writer.is_restored());
        // A joiner's log starts as lost.
        let may_have_voted = config.index.is_some() || durable_state.epoch > Epoch::ZERO;
        if is_outdated {
            tracing::warn!(
                "{} shows that this validator has since used a later vote log: it votes once t running peers have answered",
                config.get_floor_path().display()
            );
        } else if durable_state.is_lost && may_have_voted {
            tracing::warn!(
                "the vote log is missing or damaged: this validator votes once t running peers have answered"
            );
        } else if durable_state.is_copy {
            tracing::warn!("the vote log is a copy: this validator votes once t running peers have answered");
        }
    }
    Ok(Store { writer, reader, durable_state })
}

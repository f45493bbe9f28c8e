//! Reads the stored epochs.

use std::sync::Arc;

use anyhow::{Context, Result};
use tiercert_storage::Reader;
use tiercert_types::{Epoch, EpochInfo, Genesis, Height};

/// Also returns the first height of `epoch`.
pub fn read_epoch(genesis: &Genesis, reader: &Reader, epoch: Epoch) -> Result<(Arc<EpochInfo>, Height)> {
    if epoch == Epoch::ZERO {
        return Ok((Arc::new(genesis.into()), Height(1)));
    }
    let start = reader
        .read_epoch_start(epoch)?
        .with_context(|| format!("the start of epoch {epoch} is not stored"))?;
    Ok((start.info.clone(), start.get_first_height()))
}

/// Returns the epoch whose ceremony dealt the shares of `epoch`, or `None` for the shares of the genesis.
pub fn find_dealing_epoch(genesis: &Genesis, reader: &Reader, epoch: Epoch) -> Result<Option<Epoch>> {
    // A new polynomial changes every share key.
    let read_first_key = |epoch| anyhow::Ok(read_epoch(genesis, reader, epoch)?.0.members[0].share_keys[0]);
    let present_key = read_first_key(epoch)?;
    for earlier in Epoch::ZERO.iter_through(epoch).rev().skip(1) {
        if read_first_key(earlier)? != present_key {
            return Ok(Some(earlier));
        }
    }
    Ok(None)
}

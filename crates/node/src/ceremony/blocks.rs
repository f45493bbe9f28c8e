//! Lets a ceremony read its dealings from the node's blocks, so that they are stored only once.

use std::{io, sync::Arc};

use anyhow::{Context, Result};
use bytes::Bytes;
use tiercert_dkg::Ceremony;
use tiercert_storage::{Error, Reader};
use tiercert_types::Height;

use super::files::CeremonyFiles;

pub fn attach_stored_blocks(ceremony: Ceremony, reader: &Reader, files: &Arc<CeremonyFiles>) -> Ceremony {
    let (reader, files) = (reader.clone(), files.clone());
    ceremony.with_stored_blocks(Ceremony::CACHED_BYTES, move |height| {
        read_system_data(&reader, &files, height).map_err(|error| io::Error::other(format!("{error:#}")))
    })
}

fn read_system_data(reader: &Reader, files: &CeremonyFiles, height: Height) -> Result<Bytes> {
    let system_data = match reader.read_final(height) {
        Ok(Some(stored)) => Some(stored.block.get_system_data()),
        Ok(None) | Err(Error::Pruned { .. }) => files.read_block(height)?.map(|block| block.system_data),
        Err(error) => return Err(error.into()),
    };
    system_data.with_context(|| format!("height {height} is not stored"))
}

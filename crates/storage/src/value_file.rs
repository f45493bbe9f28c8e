//! A small file that holds one value, after its checksum.

use std::{fs::File, path::PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{error::Result, file::NamedFile};

/// Returns `None` if the file is missing or invalid.
pub fn read_value_file<T: BorshDeserialize>(path: PathBuf) -> Result<Option<T>> {
    let Some(file) = NamedFile::find(path)? else { return Ok(None) };
    let value = read_value(&file)?;
    if value.is_none() {
        tracing::warn!("{} is incomplete, damaged or of another format: it is ignored", file.path.display());
    }
    Ok(value)
}

/// Returns `None` if `file` is invalid.
pub fn read_value<T: BorshDeserialize>(file: &NamedFile) -> Result<Option<T>> {
    let bytes = file.read_at(0, file.get_length()?.min(crate::MAX_PAYLOAD_BYTES as u64) as usize)?;
    Ok(bytes
        .split_first_chunk()
        .filter(|(checksum, content)| crc32fast::hash(content) == u32::from_le_bytes(**checksum))
        .and_then(|(_, content)| borsh::from_slice(content).ok()))
}

/// Writes `value` in place, without a sync.
pub fn write_value_file(path: PathBuf, value: &impl BorshSerialize) -> Result<NamedFile> {
    let content = borsh::to_vec(value).expect("a Vec accepts any write");
    let bytes = [&crc32fast::hash(&content).to_le_bytes()[..], &content].concat();
    // A rename or a truncation to zero would make ext4 flush the file.
    let file = NamedFile::open(path, File::options().write(true).create(true))?;
    file.write_at(0, &bytes)?;
    file.set_length(bytes.len() as u64)?;
    Ok(file)
}

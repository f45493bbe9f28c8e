//! Bounded reads of text files, and durable atomic writes.

use std::{
    fs::{self, File, Permissions},
    io::{self, Read, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};

use crate::{Error, Result};

/// The largest valid genesis has about 55 MB.
const MAX_JSON_BYTES: u64 = 64 << 20;
const TOML_LIMITS: TomlLimits = TomlLimits { max_bytes: 4 << 20, max_token_count: 250_000 };
/// The largest share has about 20 KB.
pub(crate) const MAX_SECRET_BYTES: u64 = 256 << 10;
pub(crate) const PUBLIC_MODE: u32 = 0o644;
pub(crate) const SECRET_MODE: u32 = 0o600;

pub(crate) struct TomlLimits {
    pub max_bytes: u64,
    /// The parser allocates up to 1 KB for two tokens.
    pub max_token_count: usize,
}

/// Returns the content of a UTF-8 file of at most `max_bytes`, without a leading byte order mark.
///
/// A larger regular file is refused without being read, and a pipe or a device once it exceeds `max_bytes`.
pub fn read_text(path: &Path, max_bytes: u64) -> Result<String> {
    let read_bytes = || {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        if length > max_bytes {
            return Ok(None);
        }
        let mut bytes = Vec::with_capacity(length as usize + 1);
        let read_length = file.take(max_bytes.saturating_add(1)).read_to_end(&mut bytes)?;
        Ok((read_length as u64 <= max_bytes).then_some(bytes))
    };
    let bytes =
        read_bytes().map_err(|cause| Error::Read { path: path.to_owned(), cause })?.ok_or_else(|| {
            Error::reject_file(path, format!("the file exceeds the limit of {max_bytes} bytes"))
        })?;
    let mut text = String::from_utf8(bytes)
        .map_err(|error| Error::reject_file(path, format!("{error}; save the file as UTF-8")))?;
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}

/// Returns the content of a TOML file whose parsing takes bounded memory.
pub fn read_toml_text(path: &Path) -> Result<String> {
    read_toml_text_within(path, TOML_LIMITS)
}

fn read_toml_text_within(
    path: &Path,
    TomlLimits { max_bytes, max_token_count }: TomlLimits,
) -> Result<String> {
    let text = read_text(path, max_bytes)?;
    if toml_parser::Source::new(&text).lex().nth(max_token_count).is_some() {
        let cause = format!("the file exceeds the limit of {max_token_count} TOML tokens");
        return Err(Error::reject_file(path, cause));
    }
    Ok(text)
}

/// Reads a TOML file. An error names the line and the key.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    read_toml_within(path, TOML_LIMITS)
}

pub(crate) fn read_toml_within<T: DeserializeOwned>(path: &Path, limits: TomlLimits) -> Result<T> {
    let text = read_toml_text_within(path, limits)?;
    toml::from_str(&text).map_err(|error| Error::reject_file(path, error.to_string().trim_end()))
}

/// Reads a JSON file. An error names the line and the key. `T` must not hold a `serde_json::Value`, which can
/// take many times the memory of its text.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = read_text(path, MAX_JSON_BYTES)?;
    serde_json::from_str(&text).map_err(|error| {
        // Tracking the key doubles the parse time, so only a failed parse is repeated with it.
        match serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_str(&text)) {
            Err(error_with_key) => Error::reject_file(path, error_with_key),
            Ok(_) => Error::reject_file(path, error),
        }
    })
}

/// Writes `value` as JSON, atomically and durably, over any file at `path`.
pub fn replace_json(path: &Path, value: &impl Serialize) -> Result<()> {
    replace_file(path, &encode_json(value), PUBLIC_MODE)
}

pub(crate) fn encode_json(value: &impl Serialize) -> String {
    serde_json::to_string_pretty(value).expect("the value has only string keys and UTF-8 paths") + "\n"
}

/// Writes `content` atomically and durably over any file at `path`, or over the target of a symbolic link there.
pub fn replace_public_file(path: &Path, content: &[u8]) -> Result<()> {
    replace_file(path, content, PUBLIC_MODE)
}

pub(crate) fn replace_file(path: &Path, content: &(impl AsRef<[u8]> + ?Sized), mode: u32) -> Result<()> {
    let path = &resolve_link(path).map_err(|cause| Error::Write { path: path.to_owned(), cause })?;
    write_file(path, content.as_ref(), mode, |file| file.persist(path))
}

/// A rename over a symbolic link would replace the link, and leave its target unchanged.
fn resolve_link(path: &Path) -> io::Result<PathBuf> {
    if !path.is_symlink() {
        Ok(path.to_owned())
    } else if path.is_file() {
        path.canonicalize()
    } else {
        Err(io::Error::other("the target of the symbolic link is not an accessible regular file"))
    }
}

/// Creates `path` and its directory. Fails if the file exists, even when another process races to create it.
pub(crate) fn create_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    write_file(path, text.as_bytes(), mode, |file| file.persist_noclobber(path))
}

/// Creates `directory` and each `(name, text)` of `files` in it, for their owner only. A crash may truncate any.
pub(crate) fn create_unsynced_files(
    directory: &Path,
    files: impl IntoIterator<Item = (impl AsRef<Path>, impl AsRef<str>)>,
) -> Result<()> {
    fs::create_dir_all(directory).map_err(|cause| Error::Write { path: directory.to_owned(), cause })?;
    for (name, text) in files {
        let path = directory.join(name);
        let file = File::options().write(true).create_new(true).mode(SECRET_MODE).open(&path);
        file.and_then(|mut file| file.write_all(text.as_ref().as_bytes()))
            .map_err(|cause| Error::Write { path, cause })?;
    }
    Ok(())
}

/// Creates `directory`, and makes all that `write_files` writes in it durable with one sync of its file system.
pub fn write_with_one_sync(directory: &Path, write_files: impl FnOnce() -> Result<()>) -> Result<()> {
    let describe_failure = |cause| Error::Write { path: directory.to_owned(), cause };
    // `syncfs` reports only the errors that occur after its descriptor was opened.
    let descriptor =
        fs::create_dir_all(directory).and_then(|()| File::open(directory)).map_err(describe_failure)?;
    write_files()?;
    rustix::fs::syncfs(descriptor).map_err(|cause| describe_failure(cause.into()))
}

/// Fails if `path` exists, so that a command refuses before it has written anything.
pub(crate) fn check_absent(path: &Path) -> Result<()> {
    if path.symlink_metadata().is_ok() { Err(Error::Exists { path: path.to_owned() }) } else { Ok(()) }
}

fn write_file(
    path: &Path,
    content: &[u8],
    mode: u32,
    persist: impl FnOnce(tempfile::NamedTempFile) -> std::result::Result<File, tempfile::PersistError>,
) -> Result<()> {
    let absolute_path =
        std::path::absolute(path).map_err(|cause| Error::Write { path: path.to_owned(), cause })?;
    let directory = absolute_path.with_file_name("");
    tiercert_storage::create_directory(&directory)?;
    let write = || {
        let mut file =
            tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(&directory)?;
        if let Ok(replaced) = path.metadata() {
            // A file that root replaces must stay readable for the service. Only root may change an owner.
            let _ = fchown(&file, Some(replaced.uid()), Some(replaced.gid()));
            if mode == PUBLIC_MODE {
                file.as_file().set_permissions(replaced.permissions())?;
            }
        }
        file.write_all(content)?;
        file.as_file().sync_all()?;
        persist(file)?;
        File::open(directory)?.sync_all()
    };
    write().map_err(|cause| match cause.kind() {
        io::ErrorKind::AlreadyExists if path.exists() => Error::Exists { path: path.to_owned() },
        _ => Error::Write { path: path.to_owned(), cause },
    })
}

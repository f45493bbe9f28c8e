//! Bounded reads of text files, and durable atomic writes.

use std::{
    ffi::OsStr,
    fs::{self, File, Permissions},
    io::{self, Read, Write},
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    },
    path::{Path, PathBuf},
};

use rustix::{
    fs::{Mode, OFlags},
    io::Errno,
    process::geteuid,
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Error, Result};

/// The largest valid genesis has about 55 MB.
const MAX_JSON_BYTES: u64 = 64 << 20;
const TOML_LIMITS: TomlLimits = TomlLimits { max_bytes: 4 << 20, max_token_count: 250_000 };
/// The largest share has about 20 KB.
pub(crate) const MAX_SECRET_BYTES: u64 = 256 << 10;
/// Of the file from which an atomic write renames.
pub(crate) const TEMPORARY_PREFIX: &str = ".tmp";
/// The limit of Linux.
const MAX_LINK_COUNT: usize = 40;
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
    parse_toml(path, &read_toml_text_within(path, limits)?)
}

/// Parses `text`, the content of `path`. An error quotes no line and no URL, which may hold a password.
pub(crate) fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T> {
    let describe_error = |key: String, error: &toml::de::Error| {
        let preceding = &text[..text.floor_char_boundary(error.span().map_or(0, |span| span.start))];
        let line = preceding.matches('\n').count() + 1;
        let column = preceding.chars().rev().take_while(|&character| character != '\n').count() + 1;
        let key = if key == "." || may_hold_url(&key) { String::new() } else { format!("{key}: ") };
        Error::reject_file(
            path,
            format!("line {line}, column {column}: {key}{}", redact_value(error.message())),
        )
    };
    let deserializer = toml::Deserializer::parse(text).map_err(|error| describe_error(".".into(), &error))?;
    serde_path_to_error::deserialize(deserializer)
        .map_err(|error| describe_error(error.path().to_string(), error.inner()))
}

fn may_hold_url(text: &str) -> bool {
    text.contains(['/', '@', '?'])
}

/// serde quotes an unexpected value or key, and then names the expected ones.
fn redact_value(message: &str) -> String {
    let end = message.rfind(", expected ").unwrap_or(message.len());
    match message[..end].find(['"', '`']).filter(|&start| may_hold_url(&message[start..end])) {
        Some(start) => format!("{}\"***\"{}", &message[..start], &message[end..]),
        None => message.to_owned(),
    }
}

/// Reads a JSON file. An error names the line and the key. `T` must not hold a `serde_json::Value`, which can
/// take many times the memory of its text.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    read_json_and_unknown_keys(path).map(|(value, _)| value)
}

/// Also returns the full names of the keys that `T` ignores.
pub(crate) fn read_json_and_unknown_keys<T: DeserializeOwned>(path: &Path) -> Result<(T, Vec<String>)> {
    let (text, mut unknown_keys) = (read_text(path, MAX_JSON_BYTES)?, Vec::new());
    let mut deserializer = serde_json::Deserializer::from_str(&text);
    // `?` stands for the content of an `Option`.
    let value = serde_ignored::deserialize(&mut deserializer, |key| {
        unknown_keys.push(key.to_string().replace(".?", ""))
    });
    value.and_then(|value| deserializer.end().map(|()| (value, unknown_keys))).map_err(|error| {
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
    replace_file_like(path, content.as_ref(), mode, path)
}

/// As [`replace_file`], with the owner of the file at `template`, and for a public file also with its mode.
pub(crate) fn replace_file_like(path: &Path, content: &[u8], mode: u32, template: &Path) -> Result<()> {
    let path = &resolve_link(path).map_err(|cause| Error::Write { path: path.to_owned(), cause })?;
    write_file(path, content, (mode, template), |file| file.persist(path))
}

/// Returns a descriptor of the directory entry itself, which may be a symbolic link. It can neither read nor write.
pub(crate) fn open_entry(path: &Path) -> io::Result<File> {
    Ok(rustix::fs::open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?.into())
}

/// A rename over a symbolic link would replace the link, and leave its target unchanged. The owner of a link chooses that
/// target, so only the links of root and of this process's user are followed.
fn resolve_link(path: &Path) -> io::Result<PathBuf> {
    if path.is_symlink() && !path.is_file() {
        return Err(io::Error::other("the target of the symbolic link is not an accessible regular file"));
    }
    let mut path = path.to_owned();
    for _ in 0..MAX_LINK_COUNT {
        // The descriptor makes the owner and the target those of one link.
        let entry = match open_entry(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(path),
            result => result?,
        };
        let metadata = entry.metadata()?;
        if !metadata.is_symlink() {
            return Ok(path);
        }
        let owner = metadata.uid();
        if ![0, geteuid().as_raw()].contains(&owner) {
            let cause =
                format!("the symbolic link {} belongs to user {owner}: pass its target", path.display());
            return Err(io::Error::other(cause));
        }
        path.set_file_name(OsStr::from_bytes(rustix::fs::readlinkat(entry, "", Vec::new())?.as_bytes()));
    }
    Err(Errno::LOOP.into())
}

/// Creates `path` and its directory. Fails if the file exists, even when another process races to create it.
pub(crate) fn create_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    write_file(path, text.as_bytes(), (mode, path), |file| file.persist_noclobber(path))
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

/// Returns the entries of `directory` whose name `is_selected` accepts. A missing directory has none.
pub(crate) fn list_paths(directory: &Path, is_selected: impl Fn(&str) -> bool) -> Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(Path::new(".").join(directory)) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.and_then(Iterator::collect::<io::Result<Vec<_>>>),
    };
    let entries = entries.map_err(|cause| Error::Read { path: directory.to_owned(), cause })?;
    let names = entries.iter().filter_map(|entry| entry.file_name().into_string().ok());
    Ok(names.filter(|name| is_selected(name)).map(|name| directory.join(name)).collect())
}

/// Fails if `path` exists, so that a command refuses before it has written anything.
pub(crate) fn check_absent(path: &Path) -> Result<()> {
    if path.symlink_metadata().is_ok() { Err(Error::Exists { path: path.to_owned() }) } else { Ok(()) }
}

/// Overwrites the content of `path`, also behind a symbolic link, and removes `path`. An absent file is no error.
pub fn erase_file(path: &Path) -> Result<()> {
    let overwrite_content = || {
        let mut file = File::options().write(true).open(path)?;
        io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
        file.sync_data()
    };
    // An operator may have made the file read-only. Its removal then has to suffice.
    let overwritten = overwrite_content().or_else(|cause| match cause.kind() {
        io::ErrorKind::PermissionDenied if !path.is_symlink() => Ok(()),
        _ => Err(cause),
    });
    match overwritten.and_then(|()| fs::remove_file(path)) {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
            Err(Error::Write { path: path.to_owned(), cause })
        }
        _ => Ok(()),
    }
}

fn write_file(
    path: &Path,
    content: &[u8],
    (mode, template): (u32, &Path),
    persist: impl FnOnce(tempfile::NamedTempFile) -> std::result::Result<File, tempfile::PersistError>,
) -> Result<()> {
    let absolute_path =
        std::path::absolute(path).map_err(|cause| Error::Write { path: path.to_owned(), cause })?;
    let directory = absolute_path.with_file_name("");
    tiercert_storage::create_directory(&directory)?;
    let write = || {
        let mut file = tempfile::Builder::new()
            .prefix(TEMPORARY_PREFIX)
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(&directory)?;
        if let Ok(replaced) = template.metadata() {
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

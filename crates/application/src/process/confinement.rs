//! Keeps a child application away from the node's secrets and state, with Landlock.
//!
//! Invariant: no process of the application can read a private path, or change or replace a private or read-only one.
//! It can neither trace nor signal the node. Everything else that its user may access stays accessible.
//!
//! Landlock only grants, and a grant covers a whole subtree. So the rules name each entry of each directory above a
//! protected path, and the application can create no file directly in such a directory.

use std::{
    collections::BTreeSet,
    env, fs, io,
    os::unix::fs::MetadataExt,
    path::{self, Path, PathBuf},
    process::{Child, Command},
    thread,
};

use landlock::{
    ABI, AccessFs, BitFlags, PathBeneath, Ruleset, RulesetAttr, RulesetCreated, RulesetCreatedAttr,
    RulesetStatus, Scope,
};
use rustix::{
    fs::{Mode, OFlags},
    io::Errno,
    thread::{CapabilitySet, capabilities, set_capabilities},
};

/// The first version that covers truncation. An older kernel enforces the other rights.
const LANDLOCK_ABI: ABI = ABI::V3;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Confinement {
    /// Files and directories with secrets. Beside such a file, only what every user may read is accessible, since the rest
    /// may be a backup.
    pub private_paths: Vec<PathBuf>,
    pub read_only_paths: Vec<PathBuf>,
    /// Whether a kernel without Landlock is an error.
    pub is_required: bool,
}

/// What the application needs, also beside or below a protected path.
pub(super) struct Exceptions<'a> {
    pub state_directory: &'a Path,
    /// Replaces the system's temporary directory if that is above a protected path.
    pub temporary_directory: &'a Path,
    pub socket_path: Option<&'a Path>,
    /// The words of the command, which may name files beside the keys.
    pub words: &'a [String],
}

/// Returns the canonical locations whose replacement would change what `paths` refer to: each target, each symbolic link
/// on the way, and the first component that does not exist yet.
fn resolve_paths(paths: &[PathBuf]) -> io::Result<BTreeSet<PathBuf>> {
    let mut locations = BTreeSet::new();
    for path in paths {
        let path = path::absolute(path)?;
        let replaceable = path.ancestors().filter(|ancestor| ancestor.is_symlink() || !ancestor.exists());
        let locate = |path: &Path| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
        locations.extend(replaceable.filter_map(locate).chain(path.canonicalize().ok()));
    }
    Ok(locations)
}

fn find_protected_below<'a>(protected: &'a BTreeSet<PathBuf>, path: &Path) -> Option<&'a PathBuf> {
    protected.range(path.to_owned()..).next().filter(|next| next.starts_with(path))
}

fn grant_access(ruleset: &mut RulesetCreated, path: &Path, access: BitFlags<AccessFs>) -> io::Result<()> {
    // A rule applies to an inode, so one for a symbolic link would open its target.
    let file = match rustix::fs::open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())
    {
        // The application could not open it either.
        Err(Errno::NOENT | Errno::ACCESS | Errno::NOTCONN | Errno::STALE) => return Ok(()),
        result => fs::File::from(result?),
    };
    let file_type = file.metadata()?.file_type();
    if !file_type.is_symlink() {
        let access = if file_type.is_dir() { access } else { access & AccessFs::from_file(LANDLOCK_ABI) };
        ruleset.add_rule(PathBeneath::new(file, access)).map_err(io::Error::other)?;
    }
    Ok(())
}

/// Grants `access` to everything in `directory` that is neither in `protected` nor above one of those paths.
fn grant_complement(
    ruleset: &mut RulesetCreated,
    directory: &Path,
    protected: &BTreeSet<PathBuf>,
    access: BitFlags<AccessFs>,
) -> io::Result<()> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(()),
        result => result?,
    };
    for entry in entries {
        let path = entry?.path();
        match find_protected_below(protected, &path) {
            None => grant_access(ruleset, &path, access)?,
            Some(below) if *below != path => grant_complement(ruleset, &path, protected, access)?,
            Some(_) => {}
        }
    }
    Ok(())
}

/// Returns the entries beside the files of `private` that not every user may read, unless one of `words` refers to them.
fn list_possible_backups(private: &BTreeSet<PathBuf>, words: &[String]) -> io::Result<Vec<PathBuf>> {
    let named_paths = BTreeSet::from_iter(
        words
            .iter()
            .flat_map(|word| word.split([' ', '=']))
            .filter_map(|part| Path::new(part).canonicalize().ok()),
    );
    let directories =
        BTreeSet::from_iter(private.iter().filter(|path| path.is_file()).filter_map(|path| path.parent()));
    let mut backups = Vec::new();
    for entry in directories.into_iter().flat_map(fs::read_dir).flatten() {
        let entry = entry?;
        let is_public = entry.metadata().is_ok_and(|metadata| metadata.mode() & Mode::ROTH.bits() != 0);
        if !is_public && find_protected_below(&named_paths, &entry.path()).is_none() {
            backups.push(entry.path());
        }
    }
    Ok(backups)
}

/// Landlock does not stop a process that may administer the system, or inspect its memory.
fn drop_capabilities() -> io::Result<()> {
    let retained = CapabilitySet::CHOWN
        | CapabilitySet::DAC_OVERRIDE
        | CapabilitySet::FOWNER
        | CapabilitySet::SETGID
        | CapabilitySet::SETUID
        | CapabilitySet::NET_BIND_SERVICE;
    let mut sets = capabilities(None)?;
    for set in [&mut sets.effective, &mut sets.permitted, &mut sets.inheritable] {
        *set &= retained;
    }
    Ok(set_capabilities(None, sets)?)
}

impl Confinement {
    /// Adds `TMPDIR` to `command` where that is needed.
    fn build_ruleset(&self, command: &mut Command, exceptions: &Exceptions) -> io::Result<RulesetCreated> {
        let (read, write) = (BitFlags::from(AccessFs::ReadFile), AccessFs::from_write(LANDLOCK_ABI));
        let mut ruleset = (Ruleset::default().handle_access(read | write))
            .and_then(|ruleset| ruleset.scope(Scope::Signal)?.create())
            .map_err(io::Error::other)?;
        let mut protected = resolve_paths(&self.private_paths)?;
        let (read_only, state_directory) =
            (resolve_paths(&self.read_only_paths)?, exceptions.state_directory.canonicalize()?);
        if let Some(path) = [&protected, &read_only]
            .into_iter()
            .find_map(|paths| find_protected_below(paths, &state_directory))
        {
            return Err(io::Error::other(format!(
                "application.state_dir must not contain {}",
                path.display()
            )));
        }
        protected.extend(list_possible_backups(&protected, exceptions.words)?);
        grant_complement(&mut ruleset, Path::new("/"), &protected, read)?;
        // The application must not redirect the next grant of its state directory.
        protected.extend(read_only.into_iter().chain(resolve_paths(&[exceptions.state_directory.into()])?));
        grant_complement(&mut ruleset, Path::new("/"), &protected, write)?;

        grant_access(&mut ruleset, &state_directory, read | write)?;
        if let Some(directory) =
            exceptions.socket_path.map(path::absolute).transpose()?.as_deref().and_then(Path::parent)
        {
            grant_access(&mut ruleset, &directory.canonicalize()?, AccessFs::MakeSock.into())?;
        }
        if env::temp_dir()
            .canonicalize()
            .is_ok_and(|directory| find_protected_below(&protected, &directory).is_some())
        {
            fs::create_dir_all(exceptions.temporary_directory)?;
            let directory = path::absolute(exceptions.temporary_directory)?;
            grant_access(&mut ruleset, &directory, read | write)?;
            command.env("TMPDIR", directory);
        }
        Ok(ruleset)
    }

    /// The outer error is of the confinement, and the inner one of `command`.
    pub(super) fn spawn_child(
        &self,
        command: &mut Command,
        exceptions: &Exceptions,
    ) -> io::Result<io::Result<Child>> {
        let ruleset = self.build_ruleset(command, exceptions)?;
        // Both restrictions apply to one thread and its descendants, so this one ends after the spawn.
        let spawn = || {
            let status = ruleset.restrict_self().map_err(io::Error::other)?;
            if status.ruleset == RulesetStatus::NotEnforced && self.is_required {
                return Err(io::Error::other(
                    "the kernel has no Landlock. Enable it, or remove application.command and run the application as \
                     another user",
                ));
            }
            drop_capabilities()?;
            Ok(command.spawn())
        };
        thread::scope(|scope| {
            thread::Builder::new().spawn_scoped(scope, spawn)?.join().expect("the spawn does not panic")
        })
    }
}

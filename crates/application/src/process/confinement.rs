//! Keeps a child application away from the node's secrets and state, with Landlock and seccomp.
//!
//! Invariant: no process of the application can read a private path, or change or replace a private or read-only one.
//! It can neither trace nor signal the node, nor change its limits or scheduling. Everything else that its user may access stays accessible.
//!
//! Another process may change modes, so no rule depends on a mode, and a path that cannot be inspected is never granted.
//!
//! Landlock only grants, and a grant covers a whole subtree. So the rules name each entry of each directory above a
//! protected path, and the application can create no file directly in such a directory.

mod filter;
mod mounts;
mod supervisor;

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs, io,
    os::unix::fs::MetadataExt,
    path::{self, Path, PathBuf},
    process::{Child, Command},
    sync::mpsc,
    thread,
};

use landlock::{
    ABI, AccessFs, BitFlags, PathBeneath, Ruleset, RulesetAttr, RulesetCreated, RulesetCreatedAttr,
    RulesetStatus, Scope,
};
use rustix::{
    fs::{Mode, OFlags},
    io::Errno,
    process::geteuid,
    thread::{CapabilitySet, capabilities, set_capabilities},
};

use self::{filter::install_filter, mounts::Mounts, supervisor::Supervisor};

/// The first version that covers truncation. An older kernel enforces the other rights.
const LANDLOCK_ABI: ABI = ABI::V3;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Confinement {
    /// Files and directories with secrets. Whatever is beside such a file may be a backup, and is private too.
    pub private_paths: Vec<PathBuf>,
    /// One user may run several nodes. A directory beside one of this node's is private if it has one of these files, or
    /// if it is empty, since a node may start there.
    pub node_file_names: Vec<&'static str>,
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
        let describe_error =
            |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
        let resolve = |path: &Path| match path.canonicalize() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some).map_err(describe_error),
        };
        locations.extend(resolve(&path)?);
        for (ancestor, name) in
            path.ancestors().filter_map(|ancestor| Some((ancestor, ancestor.file_name()?)))
        {
            if let Some(parent) = resolve(ancestor.parent().expect("it has a name"))?
                && resolve(ancestor)? != Some(parent.join(name))
            {
                locations.insert(parent.join(name));
            }
        }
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

/// Lists each directory once, so that no grant covers an entry which the search for secrets has not seen.
struct Listings {
    /// They stand for the entries of a directory that cannot be listed.
    known_paths: BTreeSet<PathBuf>,
    entries: BTreeMap<PathBuf, Vec<PathBuf>>,
}

impl Listings {
    fn list_entries(&mut self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        if !self.entries.contains_key(directory) {
            let paths = match fs::read_dir(directory) {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    let ancestors = self.known_paths.iter().flat_map(|path| path.ancestors());
                    ancestors.filter(|path| path.parent() == Some(directory)).map(Path::to_owned).collect()
                }
                entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
            };
            self.entries.insert(directory.to_owned(), paths);
        }
        Ok(self.entries[directory].clone())
    }
}

/// Returns the highest paths in `directory` that are neither in `protected` nor above one of those.
fn list_complement(
    listings: &mut Listings,
    directory: &Path,
    protected: &BTreeSet<PathBuf>,
) -> io::Result<BTreeSet<PathBuf>> {
    let mut paths = BTreeSet::new();
    for path in listings.list_entries(directory)? {
        match find_protected_below(protected, &path) {
            None => paths.extend([path]),
            Some(below) if *below != path => paths.extend(list_complement(listings, &path, protected)?),
            Some(_) => {}
        }
    }
    Ok(paths)
}

/// Returns the directories that hold the files of `private`. A path that is absent counts as neither a file nor a directory.
fn list_key_directories(private: &BTreeSet<PathBuf>) -> io::Result<BTreeSet<PathBuf>> {
    let mut directories = BTreeSet::new();
    for path in private {
        match path.symlink_metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => {
                directories.extend(result?.is_file().then(|| path.parent().map(Path::to_owned)).flatten())
            }
        }
    }
    Ok(directories)
}

/// Returns the locations of the paths that `words` refer to, and of their ancestors.
fn list_named_paths(words: &[String], protected: &BTreeSet<PathBuf>) -> BTreeSet<PathBuf> {
    let parts = words.iter().flat_map(|word| word.split([' ', '=']).chain([word.as_str()]));
    // A word may be a shell script, a list of paths or a URL.
    let is_separator =
        |character: char| character.is_ascii_whitespace() || ";&|<>()`\"':,".contains(character);
    let parts = parts.flat_map(|part| part.split(is_separator).chain([part]));
    let paths = Vec::from_iter(parts.filter_map(|part| path::absolute(part).ok()));
    let locate = |path: &Path| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
    let mut pending = Vec::from_iter(paths.iter().flat_map(|path| path.ancestors()).filter_map(locate));
    let mut locations = BTreeSet::new();
    while let Some(location) = pending.pop() {
        // The application could make a link to a backup, but not in a directory above a protected path.
        if locations.insert(location.clone())
            && let Some(parent) =
                location.parent().filter(|parent| find_protected_below(protected, parent).is_some())
            && let Ok(target) = location.read_link()
        {
            pending.extend(parent.join(target).ancestors().filter_map(locate));
        }
    }
    locations
}

/// Returns the entries of `directories`, apart from `readable_paths`.
fn list_possible_backups(
    listings: &mut Listings,
    directories: &BTreeSet<PathBuf>,
    readable_paths: &BTreeSet<PathBuf>,
) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for directory in directories {
        paths.extend(listings.list_entries(directory)?);
    }
    paths.retain(|path| !readable_paths.contains(path));
    Ok(paths)
}

/// Whether `path` is a directory of `user_id` without entries, and no temporary one. A new file system has `lost+found`.
fn is_unused_directory(path: &Path, user_id: u32) -> bool {
    let is_own = |metadata: fs::Metadata| {
        metadata.is_dir() && metadata.uid() == user_id && metadata.mode() & Mode::SVTX.bits() == 0
    };
    let has_entry = |entries: fs::ReadDir| entries.flatten().any(|entry| entry.file_name() != "lost+found");
    path.metadata().is_ok_and(is_own) && !fs::read_dir(path).is_ok_and(has_entry)
}

/// Returns the directories beside `own_directories` that may have one of `file_names`, those that are unused and not among
/// `readable_paths`, and the targets of such links.
fn list_other_nodes(
    listings: &mut Listings,
    own_directories: &BTreeSet<PathBuf>,
    file_names: &[&str],
    readable_paths: &BTreeSet<PathBuf>,
) -> io::Result<Vec<PathBuf>> {
    let is_absent =
        |error: io::Error| matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory);
    let mut paths = Vec::new();
    for parent in own_directories.iter().filter_map(|directory| directory.parent()) {
        paths.extend(listings.list_entries(parent)?);
    }
    paths.retain(|path| {
        file_names.iter().any(|name| !path.join(name).symlink_metadata().is_err_and(is_absent))
            || (!readable_paths.contains(path) && is_unused_directory(path, geteuid().as_raw()))
    });
    paths.extend(Vec::from_iter(paths.iter().filter_map(|path| path.canonicalize().ok())));
    paths.retain(|path| !own_directories.contains(path));
    Ok(paths)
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
    /// Whether a grant on `directory` would cover a protected path.
    pub(super) fn has_protected_path_below(&self, directory: &Path) -> io::Result<bool> {
        let protected = &resolve_paths(&self.private_paths)? | &resolve_paths(&self.read_only_paths)?;
        Ok(find_protected_below(&protected, &directory.canonicalize()?).is_some())
    }

    /// Adds `TMPDIR` to `command` where that is needed.
    fn build_rules(
        &self,
        command: &mut Command,
        exceptions: &Exceptions,
    ) -> io::Result<(RulesetCreated, Supervisor)> {
        let (read, write) = (BitFlags::from(AccessFs::ReadFile), AccessFs::from_write(LANDLOCK_ABI));
        let mut ruleset = (Ruleset::default().handle_access(read | write))
            .and_then(|ruleset| ruleset.scope(Scope::Signal)?.create())
            .map_err(io::Error::other)?;
        let mounts = Mounts::read()?;
        let locate_paths = |paths| {
            let mut locations = resolve_paths(paths)?;
            let aliases = mounts.list_aliases(&locations).into_iter();
            locations.extend(aliases.filter(|alias| alias.symlink_metadata().is_ok()));
            io::Result::Ok(locations)
        };
        let mut protected = locate_paths(&self.private_paths)?;
        let (read_only, state_directory) =
            (locate_paths(&self.read_only_paths)?, exceptions.state_directory.canonicalize()?);
        if let Some(path) = [&protected, &read_only]
            .into_iter()
            .find_map(|paths| find_protected_below(paths, &state_directory))
        {
            return Err(io::Error::other(format!(
                "application.state_dir must not contain {}",
                path.display()
            )));
        }
        let mut own_directories = list_key_directories(&protected)?;
        let readable_paths = &list_named_paths(exceptions.words, &(&protected | &read_only)) | &read_only;
        let listings = &mut Listings { known_paths: &readable_paths | &protected, entries: BTreeMap::new() };
        let backups = list_possible_backups(listings, &own_directories, &readable_paths)?;
        own_directories.extend(protected.iter().filter(|path| path.is_dir()).cloned());
        let other_nodes =
            list_other_nodes(listings, &own_directories, &self.node_file_names, &readable_paths)?;
        let others = BTreeSet::from_iter(backups.into_iter().chain(other_nodes));
        // A container runtime may count as another node, and mounts all kinds of directories below its own.
        protected = mounts.list_all_aliases(&protected);
        protected.extend(mounts.list_aliases(&others).into_iter().chain(others));
        for path in list_complement(listings, Path::new("/"), &protected)? {
            grant_access(&mut ruleset, &path, read)?;
        }
        // The application must not redirect the next grant of its state directory.
        protected.extend(mounts.list_all_aliases(&read_only));
        protected.extend(locate_paths(&[exceptions.state_directory.into()])?);
        let mut writable_paths = list_complement(listings, Path::new("/"), &protected)?;
        for path in &writable_paths {
            grant_access(&mut ruleset, path, write)?;
        }

        grant_access(&mut ruleset, &state_directory, read | write)?;
        writable_paths.insert(state_directory);
        if let Some(path) = exceptions.socket_path.map(path::absolute).transpose()?
            && let Some((directory, name)) = path.parent().zip(path.file_name())
        {
            let directory = directory.canonicalize()?;
            grant_access(&mut ruleset, &directory, AccessFs::MakeSock.into())?;
            writable_paths.insert(directory.join(name));
        }
        if env::temp_dir()
            .canonicalize()
            .is_ok_and(|directory| find_protected_below(&protected, &directory).is_some())
        {
            fs::create_dir_all(exceptions.temporary_directory)?;
            let directory = path::absolute(exceptions.temporary_directory)?;
            grant_access(&mut ruleset, &directory, read | write)?;
            writable_paths.insert(directory.canonicalize()?);
            command.env("TMPDIR", directory);
        }
        Ok((ruleset, Supervisor { writable_paths }))
    }

    /// The outer error is of the confinement, and the inner one of `command`.
    pub(super) fn spawn_child(
        &self,
        command: &mut Command,
        exceptions: &Exceptions,
    ) -> io::Result<io::Result<Child>> {
        let (ruleset, supervisor) = self.build_rules(command, exceptions)?;
        let (listener_sender, listener_receiver) = mpsc::sync_channel::<io::Result<_>>(1);
        thread::Builder::new().name("app-supervisor".into()).spawn(move || {
            if let Ok(Err(error)) = listener_receiver.recv().map(|listener| supervisor.serve_calls(listener?))
            {
                tracing::warn!(
                    "cannot supervise the application's changes of file modes and resource limits: {error}"
                );
            }
        })?;
        // All restrictions apply to one thread and its descendants, so this one ends after the spawn.
        let spawn = || {
            let status = ruleset.restrict_self().map_err(io::Error::other)?;
            if status.ruleset == RulesetStatus::NotEnforced && self.is_required {
                return Err(io::Error::other(
                    "the kernel has no Landlock. Enable it, or remove application.command and run the application as \
                     another user",
                ));
            }
            // The kernel allows one supervisor, and a container runtime may be that. No secret depends on the filter.
            listener_sender.send(install_filter()).expect("the supervisor waits for the listener");
            drop_capabilities()?;
            Ok(command.spawn())
        };
        thread::scope(|scope| {
            thread::Builder::new().spawn_scoped(scope, spawn)?.join().expect("the spawn does not panic")
        })
    }
}

#[cfg(test)]
mod tests {
    use std::{os::unix::process::CommandExt, process::Stdio};

    use super::*;

    #[test]
    fn parent_of_one_own_directory_beside_another_is_no_node() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path().canonicalize().unwrap();
        let [keys, data, other] = ["etc/keys", "data", "other"].map(|name| root.join(name));
        [&keys, &data, &other].into_iter().for_each(|path| fs::create_dir_all(path).unwrap());
        fs::write(other.join("vote.key"), "").unwrap();
        let listings = &mut Listings { known_paths: BTreeSet::new(), entries: BTreeMap::new() };
        let paths =
            list_other_nodes(listings, &[keys, data].into(), &["vote.key"], &BTreeSet::new()).unwrap();
        assert_eq!(BTreeSet::from_iter(paths), [other].into());
    }

    /// Starts a child beside the keys in `etc/keys`, and then puts a new file at `path`. Returns whether the child can read it.
    fn can_read_later_file(path: &str, argument: &str) -> bool {
        let root = tempfile::tempdir().unwrap();
        let [keys, state_directory, empty] =
            ["etc/keys", "state", "etc/empty"].map(|name| root.path().join(name));
        [&keys, &state_directory, &empty].into_iter().for_each(|path| fs::create_dir_all(path).unwrap());
        std::os::unix::fs::symlink(&empty, root.path().join("link")).unwrap();
        let [key, resolver, new] =
            ["keys/vote.key", "resolv.conf", "new"].map(|name| root.path().join("etc").join(name));
        [&key, &resolver].into_iter().for_each(|path| fs::write(path, "").unwrap());
        let exceptions = Exceptions {
            state_directory: &state_directory,
            temporary_directory: &root.path().join("temporary"),
            socket_path: None,
            words: &[root.path().join(argument).display().to_string()],
        };
        let (path, mut command) = (root.path().join(path), Command::new("sh"));
        command
            .args(["-c", r#"read -r line; cat "$0" 2>&1"#])
            .arg(&path)
            .stdin(Stdio::piped())
            .stdout(Stdio::null());
        let confinement =
            Confinement { private_paths: vec![key], is_required: true, ..Confinement::default() };
        let mut child = confinement.spawn_child(&mut command, &exceptions).unwrap().unwrap();
        fs::write(&new, "").unwrap();
        fs::rename(new, path).unwrap();
        child.wait().unwrap().success()
    }

    #[test]
    fn empty_directory_beside_the_nodes_is_private_unless_the_command_names_it() {
        assert!(!can_read_later_file("etc/empty/control.token", "state"));
        assert!(can_read_later_file("etc/empty/cache", "etc/empty"));
        for suffix in ["; exec application", ">&2", "<&0", ")", "`", "\tname", ":/lib", ",other"] {
            assert!(can_read_later_file("etc/empty/cache", &format!("etc/empty{suffix}")), "{suffix}");
        }
    }

    #[test]
    fn child_reads_an_empty_directory_that_the_command_names_by_a_link() {
        assert!(can_read_later_file("etc/empty/cache", "link"), "the child cannot read the link's target");
    }

    /// Returns those of `scripts` that succeed in a child. It runs in `state`, beside `keys`, and `$0` is a process outside
    /// the confinement.
    fn list_successes<'a>(scripts: &[&'a str]) -> Vec<&'a str> {
        let root = tempfile::tempdir().unwrap();
        let [keys, state_directory] = ["keys", "state"].map(|name| root.path().join(name));
        [&keys, &state_directory].into_iter().for_each(|path| fs::create_dir(path).unwrap());
        let [key, genesis] = ["vote.key", "genesis.json"].map(|name| keys.join(name));
        [&key, &genesis].into_iter().for_each(|path| fs::write(path, "").unwrap());
        let exceptions = Exceptions {
            state_directory: &state_directory,
            temporary_directory: &root.path().join("temporary"),
            socket_path: None,
            words: &[],
        };
        let confinement = Confinement {
            private_paths: vec![key],
            read_only_paths: vec![genesis],
            is_required: true,
            ..Confinement::default()
        };
        // It has the capabilities of the child, as a node that is not root has.
        let spawn_node =
            || drop_capabilities().and_then(|()| Command::new("cat").stdin(Stdio::piped()).spawn());
        let mut node = thread::spawn(spawn_node).join().unwrap().unwrap();
        let has_succeeded = |script: &&str| {
            let mut command = Command::new("sh");
            command
                .args(["-c", script, &node.id().to_string()])
                .current_dir(&state_directory)
                .process_group(0);
            command.stdout(Stdio::null()).stderr(Stdio::null());
            confinement.spawn_child(&mut command, &exceptions).unwrap().unwrap().wait().unwrap().success()
        };
        let successes = scripts.iter().copied().filter(has_succeeded).collect();
        node.wait().unwrap();
        successes
    }

    #[test]
    fn child_cannot_change_the_resource_limits_of_its_node() {
        let scripts = [
            "prlimit --fsize=0 --pid $0",
            "renice -n 19 -p $0",
            "chrt --idle --pid 0 $0",
            "ionice -c 3 -p $0",
        ];
        assert_eq!(list_successes(&scripts), [""; 0]);
        let own_scripts = scripts.map(|script| script.replace("$0", "$$"));
        let own_scripts = Vec::from_iter(own_scripts.iter().map(String::as_str));
        assert_eq!(list_successes(&own_scripts), own_scripts);
    }

    #[test]
    fn child_changes_only_the_modes_of_its_own_files() {
        let denied = [
            "chmod 644 ../keys/vote.key",
            "chmod 500 ../keys",
            "chmod 755 ..",
            "ln -s ../keys/vote.key link && chmod 644 link",
            "chmod 400 /proc/self/fd/0 < ../keys/genesis.json",
            "perl -e 'chmod(0400, *STDIN) or die' < ../keys/genesis.json",
        ];
        assert_eq!(list_successes(&denied), [""; 0]);
        let allowed = [
            "echo true > script && chmod 700 script && ./script",
            "cp -p script copy && ./copy",
            "chmod 600 /proc/self/fd/0 < copy && test ! -x copy",
            "perl -e 'chmod(0700, *STDIN) or die' < copy && test -x copy",
            "chmod 600 /dev/fd/0 < copy && test ! -x copy",
            "chmod 700 . && chmod 640 $(mktemp)",
        ];
        assert_eq!(list_successes(&allowed), allowed);
    }

    /// See `journal/bug-signal-interrupts-childs-chmod.md`.
    #[test]
    #[should_panic(expected = "the child cannot change the mode")]
    fn child_changes_the_mode_of_an_open_file_whose_first_name_is_removed() {
        let setup = "touch first && ln first second && exec < first && rm first";
        let script = format!("{setup} && perl -e 'chmod(0700, *STDIN) or die'");
        assert_eq!(list_successes(&[setup]), [setup]);
        assert!(!list_successes(&[&script]).is_empty(), "the child cannot change the mode");
    }

    #[test]
    #[should_panic(expected = "the child cannot read the new file")]
    fn child_reads_a_replaced_file_of_a_directory_above_the_keys() {
        assert!(can_read_later_file("etc/resolv.conf", "state"), "the child cannot read the new file");
    }
}

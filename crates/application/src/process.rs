//! An application that runs as a child of the node.
//!
//! Rule 2 needs every process of the application to end before the next starts, also one behind a wrapper script, which
//! a parent-death signal would not reach. So the processes form a group with a *guard*: a shell that kills the group
//! when its pipe from the node closes. They also inherit a locked file as standard input, so the lock is free only after
//! the last has exited.

mod confinement;
mod socket;

use std::{
    fs::{self, File, TryLockError},
    io,
    net::TcpListener,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread,
};

use rustix::{
    io::Errno,
    process::{Pid, WaitOptions, waitpgid},
};

pub use self::confinement::Confinement;
use self::{confinement::Exceptions, socket::SocketLink};
use crate::abci::Address;

const TEMPORARY_DIRECTORY: &str = "application.tmp";
const GUARD_SCRIPT: &str = "trap '' HUP INT TERM; read -r line; kill -s KILL 0";

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    #[error("the application command {0:?} is empty or has an unclosed quote")]
    Malformed(String),
    #[error("the application command has {{port}}, but the address {0} has no port")]
    NoPort(Address),
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ProcessError {
    #[error("cannot {action}: {cause}")]
    Io { action: String, cause: io::Error },
    #[error("an earlier process of the application still has {} open", .0.display())]
    StillRunning(PathBuf),
    #[error("the application ended with {0}")]
    Exited(ExitStatus),
}

fn describe_io(verb: &str, object: impl std::fmt::Display) -> impl FnOnce(io::Error) -> ProcessError {
    move |cause| ProcessError::Io { action: format!("{verb} {object}"), cause }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ApplicationCommand {
    /// The program and its arguments, with their placeholders.
    words: Vec<String>,
    state_directory: PathBuf,
    confinement: Option<Confinement>,
}

impl ApplicationCommand {
    /// Splits `template` as a shell would. Each start replaces `{address}`, `{port}` and `{directory}` in each word.
    pub fn parse(template: &str, address: &Address, state_directory: &Path) -> Result<Self, CommandError> {
        let words = shlex::split(template).filter(|words| !words.is_empty());
        let words = words.ok_or_else(|| CommandError::Malformed(template.into()))?;
        if matches!(address, Address::Unix(_)) && template.contains("{port}") {
            return Err(CommandError::NoPort(address.clone()));
        }
        Ok(Self { words, state_directory: state_directory.into(), confinement: None })
    }

    pub fn with_confinement(self, confinement: Option<Confinement>) -> Self {
        Self { confinement, ..self }
    }

    fn expand_words(&self, address: &Address) -> Vec<String> {
        let port = match address {
            Address::Tcp { port, .. } => port.to_string(),
            Address::Unix(_) => String::new(),
        };
        let expand_word = |word: &String| {
            word.replace("{port}", &port)
                .replace("{address}", &address.to_string())
                .replace("{directory}", &self.state_directory.to_string_lossy())
        };
        self.words.iter().map(expand_word).collect()
    }

    /// Moves the socket of a confined application away from the node's files, if `{address}` tells it where to listen.
    fn link_socket(&self, address: &Address) -> io::Result<Option<SocketLink>> {
        match (address, &self.confinement) {
            (Address::Unix(path), Some(confinement))
                if self.words.iter().any(|word| word.contains("{address}")) =>
            {
                SocketLink::create(path, confinement)
            }
            _ => Ok(None),
        }
    }
}

/// Dropping it kills every process of the application.
pub(crate) struct ApplicationProcess {
    guard: Child,
    /// `None` only if the spawn has failed.
    child: Option<Child>,
    socket_link: Option<SocketLink>,
}

impl ApplicationProcess {
    pub fn spawn(
        command: &ApplicationCommand,
        address: &Address,
        lock_path: &Path,
    ) -> Result<Self, ProcessError> {
        let ApplicationCommand { state_directory, confinement, .. } = command;
        let lock_directory = lock_path.parent().expect("the lock is in the results directory");
        fs::create_dir_all(lock_directory).map_err(describe_io("create", lock_directory.display()))?;
        let lock_file = File::options().read(true).append(true).create(true).open(lock_path);
        let lock_file = lock_file.map_err(describe_io("open", lock_path.display()))?;
        lock_file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => ProcessError::StillRunning(lock_path.into()),
            TryLockError::Error(cause) => describe_io("lock", lock_path.display())(cause),
        })?;
        clear_address(address).map_err(describe_io("give the application the address", address))?;
        fs::create_dir_all(state_directory).map_err(describe_io("create", state_directory.display()))?;
        let socket_link = command.link_socket(address).map_err(describe_io("link the socket of", address))?;

        let mut guard = Command::new("/bin/sh");
        guard.args(["-c", GUARD_SCRIPT]).stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
        let mut process =
            Self { guard: guard.spawn().map_err(describe_io("run", "/bin/sh"))?, child: None, socket_link };
        let address = process.socket_link.as_ref().map_or(address, |link| &link.target);
        let words = &command.expand_words(address);
        let mut child = Command::new(&words[0]);
        child
            .args(&words[1..])
            .stdin(lock_file)
            .stdout(io::stderr())
            .process_group(process.guard.id() as i32);
        let exceptions = Exceptions {
            state_directory,
            temporary_directory: &lock_path.with_file_name(TEMPORARY_DIRECTORY),
            socket_path: if let Address::Unix(path) = address { Some(path) } else { None },
            words,
        };
        let child = match confinement {
            Some(confinement) => confinement
                .spawn_child(&mut child, &exceptions)
                .map_err(describe_io("confine", "the application"))?,
            None => child.spawn(),
        };
        process.child = Some(child.map_err(describe_io("run", &words[0]))?);
        Ok(process)
    }

    pub fn check_running(&mut self) -> Result<(), ProcessError> {
        let status = self.child.as_mut().map_or(Ok(None), Child::try_wait);
        status
            .map_err(describe_io("wait for", "the application"))?
            .map_or(Ok(()), |status| Err(ProcessError::Exited(status)))
    }
}

impl Drop for ApplicationProcess {
    fn drop(&mut self) {
        // `wait` closes the guard's pipe. It fails only for a process that is already reaped.
        let _ = self.guard.wait();
        if let Some(mut child) = self.child.take() {
            // The child may have left the group. One that has changed its user, or waits for a disk, can outlast the signal.
            let _ = child.kill();
            let group_id = Pid::from_child(&self.guard);
            let _ = thread::Builder::new().spawn(move || {
                let _ = child.wait();
                // A node that is process 1 inherits the processes that a wrapper has started. The loop ends with ECHILD.
                while matches!(waitpgid(group_id, WaitOptions::empty()), Ok(_) | Err(Errno::INTR)) {}
            });
        }
    }
}

/// Ensures that a connection to `address` reaches no process that already runs.
fn clear_address(address: &Address) -> io::Result<()> {
    match address {
        Address::Tcp { host, port } => TcpListener::bind(format!("{host}:{port}")).map(drop),
        Address::Unix(_) => address.remove_socket_file(),
    }
}

//! Child processes that cannot outlive this process.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Child, Command},
    sync::{LazyLock, mpsc},
    thread,
};

use rustix::{
    io::Errno,
    process::{Signal, getpid, getppid, set_parent_process_death_signal},
};

type Request = (Command, mpsc::SyncSender<io::Result<Child>>);

/// The kernel sends the parent-death signal when the spawning *thread* ends, so one thread that never ends
/// spawns all children.
static SPAWNER: LazyLock<mpsc::SyncSender<Request>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::sync_channel::<Request>(0);
    thread::spawn(move || {
        for (mut command, reply) in requests {
            reply.send(command.spawn()).expect("the caller waits for the reply");
        }
    });
    sender
});

/// Spawns `command` so that it gets SIGKILL when this process ends in any way.
///
/// The child has its own process group, so Ctrl-C reaches only the parent, which decides how to stop it.
pub fn spawn_child(mut command: Command) -> io::Result<Child> {
    let parent_pid = getpid();
    let bind_to_parent = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died before the signal was set.
        if getppid() == Some(parent_pid) { Ok(()) } else { Err(Errno::SRCH.into()) }
    };
    // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
    unsafe { command.process_group(0).pre_exec(bind_to_parent) };
    let (reply, response) = mpsc::sync_channel(1);
    SPAWNER.send((command, reply)).expect("the spawner thread never ends");
    response.recv().expect("the spawner thread answers every request")
}

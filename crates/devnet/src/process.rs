//! Child processes that cannot outlive this process.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Child, Command},
    sync::{Arc, LazyLock, Mutex, mpsc},
    thread,
};

use rustix::{
    io::Errno,
    process::{Signal, getpid, getppid, set_parent_process_death_signal},
};

type Request = (Command, mpsc::SyncSender<io::Result<Child>>);

/// The file from which this process runs, even after a build or an upgrade has replaced it. Its path would then start
/// another version.
pub const RUNNING_EXECUTABLE: &str = "/proc/self/exe";

/// A spawn waits for its child to be scheduled, which can take long.
const SPAWNER_COUNT: usize = 32;

/// The kernel sends the parent-death signal when the spawning *thread* ends, so threads that never end spawn
/// all children.
static SPAWNERS: LazyLock<mpsc::SyncSender<Request>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::sync_channel::<Request>(0);
    let requests = Arc::new(Mutex::new(requests));
    for _ in 0..SPAWNER_COUNT {
        let requests = requests.clone();
        thread::spawn(move || {
            let receive_request = || requests.lock().expect("no spawner panics").recv();
            while let Ok((mut command, reply)) = receive_request() {
                // If the caller has gone, the child still ends with this process.
                let _ = reply.send(command.spawn());
            }
        });
    }
    sender
});

/// Sets the name that `ps` and `top` show, which is `exe` after a start from [`RUNNING_EXECUTABLE`]. Call it on the main
/// thread.
pub fn name_process() {
    // SAFETY: the name is a static C string.
    unsafe { libc::prctl(libc::PR_SET_NAME, c"tiercert".as_ptr()) };
}

/// Whether this process ignores SIGHUP, as it does under `nohup`.
pub fn is_hangup_ignored() -> bool {
    // SAFETY: all zeros are a valid `sigaction`, and without a new action the call only fills it.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, std::ptr::null(), &mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Spawns `command` so that it gets SIGKILL when this process ends in any way.
///
/// The child has its own process group, so Ctrl-C reaches only the parent, which decides how to stop it.
pub fn spawn_child(command: Command) -> io::Result<Child> {
    start_spawn(command)()
}

/// Starts [`spawn_child`] in the background, and returns a function that waits for its result.
pub(crate) fn start_spawn(mut command: Command) -> impl FnOnce() -> io::Result<Child> {
    let parent_pid = getpid();
    let bind_to_parent = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // Under the batch policy a woken validator does not preempt the one that woke it, which may be in the
        // middle of sending to its shard. If the policy is refused, the cluster is only slower.
        // SAFETY: the pointer is valid during the call.
        unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &libc::sched_param { sched_priority: 0 }) };
        // The parent may have died before the signal was set.
        if getppid() == Some(parent_pid) { Ok(()) } else { Err(Errno::SRCH.into()) }
    };
    // SAFETY: the closure makes three system calls, and neither allocates nor takes a lock.
    unsafe { command.process_group(0).pre_exec(bind_to_parent) };
    let (reply, response) = mpsc::sync_channel(1);
    SPAWNERS.send((command, reply)).expect("the spawner threads never end");
    move || response.recv().expect("a spawner thread answers every request")
}

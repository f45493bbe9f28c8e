//! The seccomp filter of a child application, for the system calls that Landlock does not cover.
//!
//! A filter sees neither paths nor processes, so it passes each such call to the [supervisor](super::supervisor).

use std::{
    collections::BTreeMap,
    env, io,
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
};

use libc::c_long;
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

/// These numbers are equal on all architectures, and `libc` lacks them on some.
const SYS_FCHMODAT2: c_long = 452;
const SYS_SETXATTRAT: c_long = 463;
/// Marks the calls of the x32 ABI, which have the architecture of x86-64.
const X32_BIT: c_long = 0x4000_0000;
/// The supervisor wakes on the caller's core.
const SYNC_WAKE_UP: u64 = 1;
const IOPRIO_WHO_PROCESS: u32 = 1;

#[derive(Clone, Copy)]
pub enum Call {
    #[cfg(target_arch = "x86_64")]
    Chmod,
    Fchmod,
    Fchmodat,
    Fchmodat2,
    /// Its first argument is the id of a thread.
    ChangeThread,
    /// Its second argument is the id of a thread if the first has this value, and otherwise of a group or a user.
    ChangePriority(u32),
    /// It fails with this error number.
    Unsupported(i32),
}

pub const CALLS: &[(c_long, Call)] = &[
    #[cfg(target_arch = "x86_64")]
    (libc::SYS_chmod, Call::Chmod),
    (libc::SYS_fchmod, Call::Fchmod),
    (libc::SYS_fchmodat, Call::Fchmodat),
    (SYS_FCHMODAT2, Call::Fchmodat2),
    (libc::SYS_prlimit64, Call::ChangeThread),
    (libc::SYS_sched_setaffinity, Call::ChangeThread),
    (libc::SYS_sched_setattr, Call::ChangeThread),
    (libc::SYS_sched_setparam, Call::ChangeThread),
    (libc::SYS_sched_setscheduler, Call::ChangeThread),
    (libc::SYS_setpriority, Call::ChangePriority(0)),
    (libc::SYS_ioprio_set, Call::ChangePriority(IOPRIO_WHO_PROCESS)),
    // An access control list is an extended attribute that sets the mode. Programs expect file systems without them.
    (libc::SYS_setxattr, Call::Unsupported(libc::EOPNOTSUPP)),
    (libc::SYS_lsetxattr, Call::Unsupported(libc::EOPNOTSUPP)),
    (libc::SYS_fsetxattr, Call::Unsupported(libc::EOPNOTSUPP)),
    (SYS_SETXATTRAT, Call::Unsupported(libc::EOPNOTSUPP)),
    // A ring sets those attributes without a system call.
    (libc::SYS_io_uring_setup, Call::Unsupported(libc::ENOSYS)),
];

fn build_program() -> Result<BpfProgram, seccompiler::BackendError> {
    use seccompiler::{SeccompCmpArgLen::Dword, SeccompCmpOp::Ne, SeccompCondition, SeccompRule};

    let mut rules = BTreeMap::new();
    for &(number, call) in CALLS {
        // The id 0 is the caller, and the C library reads its limits that way.
        let conditions = match call {
            Call::ChangeThread => vec![SeccompRule::new(vec![SeccompCondition::new(0, Dword, Ne, 0)?])?],
            _ => Vec::new(),
        };
        rules.extend([(number, conditions), (number | X32_BIT, Vec::new())]);
    }
    // `seccompiler` has no action for notifications, so `Trace` stands for it.
    let filter = SeccompFilter::new(
        rules,
        SeccompAction::Allow,
        SeccompAction::Trace(0),
        env::consts::ARCH.try_into()?,
    )?;
    let mut program = BpfProgram::try_from(filter)?;
    for instruction in &mut program {
        if (u32::from(instruction.code), instruction.k) == (libc::BPF_RET, libc::SECCOMP_RET_TRACE) {
            instruction.k = libc::SECCOMP_RET_USER_NOTIF;
        }
    }
    Ok(program)
}

/// Restricts the calling thread and its descendants, and returns the descriptor on which their calls arrive.
#[allow(unsafe_code)]
pub fn install_filter() -> io::Result<OwnedFd> {
    let mut instructions = build_program().map_err(io::Error::other)?;
    let program =
        libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr().cast() };
    rustix::thread::set_no_new_privs(true)?;
    let install = |flags: libc::c_ulong| {
        let (operation, flags) =
            (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | flags);
        // SAFETY: `program` describes `instructions`, which have the kernel's layout and outlive the call.
        match unsafe { libc::syscall(libc::SYS_seccomp, operation, flags, &raw const program) } {
            ..0 => Err(io::Error::last_os_error()),
            // SAFETY: The kernel has just opened this descriptor, with `O_CLOEXEC`.
            descriptor => Ok(unsafe { OwnedFd::from_raw_fd(descriptor as i32) }),
        }
    };
    // From Linux 5.19 on, a signal interrupts a call only until the supervisor has received it.
    let listener = install(libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV).or_else(|_| install(0))?;
    // SAFETY: The argument is an integer. Before Linux 6.6 it fails, and the supervisor only wakes later.
    unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, SYNC_WAKE_UP) };
    Ok(listener)
}

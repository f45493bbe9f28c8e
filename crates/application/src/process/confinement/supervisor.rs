//! Decides the system calls that the [filter](super::filter) of a child application has suspended.
//!
//! Invariant: a call continues in the child only if the decision has read nothing but its registers. The child can change
//! its memory, links and descriptors meanwhile, so the supervisor opens the file of a `chmod`, checks it, and changes it.

use std::{
    collections::BTreeSet,
    ffi::{CStr, OsStr},
    fs::{self, File, Permissions},
    io, mem,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::{
            ffi::OsStrExt,
            fs::{FileExt, MetadataExt, PermissionsExt},
        },
    },
    path::{Path, PathBuf},
};

use rustix::{
    event::{PollFd, PollFlags, poll},
    fs::{Mode, OFlags},
    io::Errno,
    process::{Pid, getpgid, getpgrp},
};

use super::filter::{CALLS, Call};

enum Decision {
    Continue,
    Completed,
}

pub struct Supervisor {
    /// The child may change modes at and below these locations, where it may also write.
    pub writable_paths: BTreeSet<PathBuf>,
}

/// Allows a call that changes `target_id` only within the caller's process group, which must not be the node's.
fn check_target(caller_id: u32, target_id: u64) -> io::Result<Decision> {
    let get_group = |id: i32| getpgid(Some(Pid::from_raw(id.max(0)).ok_or(Errno::INVAL)?));
    if target_id as i32 != 0 {
        let group = get_group(target_id as i32)?;
        if group == getpgrp() || group != get_group(caller_id as i32)? {
            return Err(Errno::PERM.into());
        }
    }
    Ok(Decision::Continue)
}

fn read_path(process: &Path, address: u64) -> io::Result<PathBuf> {
    let mut bytes = [0; libc::PATH_MAX as usize];
    // The read ends at the first page that is not mapped.
    let length = File::open(process.join("mem"))?.read_at(&mut bytes, address).map_err(|_| Errno::FAULT)?;
    let path = CStr::from_bytes_until_nul(&bytes[..length]).map_err(|_| Errno::NAMETOOLONG)?;
    Ok(OsStr::from_bytes(path.to_bytes()).into())
}

/// Returns the user id with which `process` accesses files.
fn read_user_id(process: &Path) -> io::Result<u32> {
    let status = fs::read(process.join("status"))?;
    let status = String::from_utf8_lossy(&status);
    let user_ids = status.lines().find_map(|line| line.strip_prefix("Uid:"));
    Ok(user_ids.and_then(|ids| ids.split_whitespace().last()?.parse().ok()).ok_or(Errno::PERM)?)
}

/// Opens the file that the arguments of `fchmodat2` name in `process`.
fn open_target(process: &Path, descriptor: i32, path: &Path, flags: i32) -> io::Result<File> {
    let directory =
        process.join(if descriptor == libc::AT_FDCWD { "cwd".into() } else { format!("fd/{descriptor}") });
    let mut open_flags = OFlags::PATH | OFlags::CLOEXEC;
    let path = if path.as_os_str().is_empty() {
        (flags & libc::AT_EMPTY_PATH != 0).then_some(directory).ok_or(Errno::NOENT)?
    } else {
        open_flags.set(OFlags::NOFOLLOW, flags & libc::AT_SYMLINK_NOFOLLOW != 0);
        // These would name the node's own descriptors.
        match (path.strip_prefix("/proc/self"), path.strip_prefix("/dev/fd")) {
            (Ok(rest), _) => process.join(rest),
            (_, Ok(rest)) => process.join("fd").join(rest),
            _ => directory.join(path),
        }
    };
    Ok(rustix::fs::open(path, open_flags, Mode::empty())?.into())
}

impl Supervisor {
    /// Returns once no process has the filter any more. After an error, each suspended call fails with `ENOSYS`.
    #[allow(unsafe_code)]
    pub fn serve_calls(&self, listener: OwnedFd) -> io::Result<()> {
        loop {
            let mut descriptors = [PollFd::new(&listener, PollFlags::IN)];
            rustix::io::retry_on_intr(|| poll(&mut descriptors, None))?;
            if !descriptors[0].revents().contains(PollFlags::IN) {
                return Ok(());
            }
            // SAFETY: The structure has only integers, and the kernel requires zeros.
            let mut request: libc::seccomp_notif = unsafe { mem::zeroed() };
            // SAFETY: The kernel writes one `seccomp_notif`.
            if unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut request) }
                < 0
            {
                let error = io::Error::last_os_error();
                match Errno::from_io_error(&error) {
                    Some(Errno::NOENT | Errno::INTR) => continue,
                    _ => return Err(error),
                }
            }
            let mut response = libc::seccomp_notif_resp { id: request.id, val: 0, error: 0, flags: 0 };
            // SAFETY: The kernel reads one id.
            let is_waiting = || unsafe {
                libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_ID_VALID, &raw const request.id)
                    == 0
            };
            match self.decide_call(&request, is_waiting) {
                Ok(Decision::Continue) => response.flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
                Ok(Decision::Completed) => {}
                Err(error) => response.error = -error.raw_os_error().unwrap_or(libc::EPERM),
            }
            // SAFETY: The kernel reads one `seccomp_notif_resp`. It fails if a signal has interrupted the caller.
            unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &raw mut response) };
        }
    }

    fn decide_call(
        &self,
        request: &libc::seccomp_notif,
        is_waiting: impl Fn() -> bool,
    ) -> io::Result<Decision> {
        let (_, call) = CALLS
            .iter()
            .find(|(number, _)| *number == libc::c_long::from(request.data.nr))
            .ok_or(Errno::NOSYS)?;
        let [first, second, third, fourth, ..] = request.data.args;
        let process = &PathBuf::from(format!("/proc/{}", request.pid));
        let open_path = |descriptor, address, flags| {
            open_target(process, descriptor, &read_path(process, address)?, flags)
        };
        let (file, mode) = match *call {
            #[cfg(target_arch = "x86_64")]
            Call::Chmod => (open_path(libc::AT_FDCWD, first, 0)?, second),
            Call::Fchmod => (open_target(process, first as i32, Path::new(""), libc::AT_EMPTY_PATH)?, second),
            Call::Fchmodat => (open_path(first as i32, second, 0)?, third),
            Call::Fchmodat2 => (open_path(first as i32, second, fourth as i32)?, third),
            Call::ChangeThread => return check_target(request.pid, first),
            Call::ChangePriority(kind) if first as u32 == kind => return check_target(request.pid, second),
            Call::ChangePriority(_) => return Err(Errno::PERM.into()),
            Call::Unsupported(number) => return Err(io::Error::from_raw_os_error(number)),
        };
        let user_id = read_user_id(process)?;
        // A caller that a signal has interrupted may have reused the descriptor or the path.
        if !is_waiting() {
            return Err(Errno::INTR.into());
        }
        self.change_mode(&file, mode as u32, user_id)?;
        Ok(Decision::Completed)
    }

    fn change_mode(&self, file: &File, mode: u32, user_id: u32) -> io::Result<()> {
        let link = format!("/proc/self/fd/{}", file.as_raw_fd());
        let (location, metadata) = (fs::read_link(&link)?, file.metadata()?);
        if metadata.is_symlink() {
            return Err(Errno::OPNOTSUPP.into());
        }
        let is_unnamed = metadata.nlink() == 0 || location.is_relative();
        // In a mount of the child's own namespace, the location may be that of another file.
        let is_same_file =
            |other: fs::Metadata| (other.dev(), other.ino()) == (metadata.dev(), metadata.ino());
        let is_writable = is_unnamed
            || (location.ancestors().any(|path| self.writable_paths.contains(path))
                && location.symlink_metadata().is_ok_and(is_same_file));
        // The child of a node that runs as root may have changed its user.
        let is_owner = user_id == 0 || user_id == metadata.uid();
        if !(is_writable && is_owner) {
            return Err(Errno::PERM.into());
        }
        fs::set_permissions(link, Permissions::from_mode(mode))
    }
}

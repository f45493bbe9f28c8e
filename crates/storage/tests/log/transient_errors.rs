//! A system call that fails for a lack of memory gives no answer: the operation fails, and records nothing.

use std::{ffi::c_long, fs, thread};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, sock_filter, sock_fprog};
use tiercert_storage::{Error, Scrubber};
use tiercert_types::Height;

use crate::test_log::*;

/// Runs `operation` on a thread in which a seccomp filter fails each call of `system_call` with ENOMEM.
fn run_with_failing_call<T: Send>(system_call: c_long, operation: impl FnOnce() -> T + Send) -> T {
    let build_instruction = |code: u32, jf, k| sock_filter { code: code as u16, jt: 0, jf, k };
    let run_operation = || {
        let mut instructions = [
            build_instruction(BPF_LD | BPF_W | BPF_ABS, 0, 0),
            build_instruction(BPF_JMP | BPF_JEQ, 1, system_call as u32),
            build_instruction(BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::ENOMEM as u32),
            build_instruction(BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
        ];
        let program = sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
        // SAFETY: `program` outlives the call, and both settings apply only to this thread.
        unsafe {
            assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
            assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &program), 0);
        }
        operation()
    };
    thread::scope(|scope| scope.spawn(run_operation).join().unwrap())
}

#[test]
fn failed_query_of_the_origin_fails_the_start_and_makes_no_copy() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 3);
    let result = run_with_failing_call(libc::SYS_ioctl, || log.try_open().map(drop));
    assert!(matches!(result, Err(Error::Io { path, .. }) if path == log.get_path(ACTIVE)));
    log.assert_intact();
}

#[test]
fn failed_query_of_the_path_does_not_confirm_a_deleted_active_segment() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 3);
    let (mut writer, ..) = log.open();
    log.remove_file(ACTIVE);
    assert!(run_with_failing_call(libc::SYS_statx, || writer.sync()).is_err());
}

#[test]
fn inaccessible_progress_file_does_not_erase_known_damage() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 7);
    let mut index = log.read_file(INDEX);
    index[15] ^= 1;
    log.write_file(INDEX, &index);
    Scrubber::start(log.open().1).unwrap().run_step().unwrap();
    // Unlike a file mode, a link to itself also binds root.
    let [path, moved_path] = ["scrub.progress", "moved"].map(|name| log.get_path(name));
    fs::rename(&path, &moved_path).and_then(|()| std::os::unix::fs::symlink(&path, &path)).unwrap();
    assert!(Scrubber::start(log.open().1).is_err());
    fs::rename(moved_path, path).unwrap();
    let reader = log.open().1;
    Scrubber::start(reader.clone()).unwrap();
    assert_eq!(reader.get_damaged_heights(), [Height(1)]);
}

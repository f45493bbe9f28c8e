//! A start makes a copied directory durable. Mocks of the C library's `fsync` and `fdatasync` record their files.

use std::{
    cell::{Cell, RefCell},
    ffi::{c_int, c_long},
    fs,
    path::PathBuf,
};

use crate::test_log::*;

thread_local! {
    static SYNCED_PATHS: RefCell<Option<Vec<PathBuf>>> = const { RefCell::new(None) };
    /// The number of syncs that succeed before one fails.
    static SYNCS_BEFORE_ERROR: Cell<Option<usize>> = const { Cell::new(None) };
    static SYNC_OBSERVER: RefCell<Option<SyncObserver>> = const { RefCell::new(None) };
}

/// Takes the path of each sync of this thread, before that sync.
pub type SyncObserver = Box<dyn Fn(PathBuf)>;

pub fn set_sync_observer(observer: Option<SyncObserver>) {
    SYNC_OBSERVER.set(observer);
}

/// Ends `operation` by failing the sync that follows `sync_count` others. Returns whether it came to that sync.
pub fn interrupt_at_sync(
    sync_count: usize,
    operation: impl FnOnce() -> tiercert_storage::Result<()>,
) -> bool {
    SYNCS_BEFORE_ERROR.set(Some(sync_count));
    let result = operation();
    assert_eq!(SYNCS_BEFORE_ERROR.take().is_none(), result.is_err(), "{result:?}");
    result.is_err()
}

/// Returns the paths that `operation` syncs, in order.
pub fn list_synced_paths(operation: impl FnOnce()) -> Vec<PathBuf> {
    SYNCED_PATHS.set(Some(Vec::new()));
    operation();
    SYNCED_PATHS.take().unwrap()
}

fn sync_descriptor(system_call: c_long, descriptor: c_int) -> c_int {
    let read_path = || fs::read_link(format!("/proc/self/fd/{descriptor}"));
    SYNCED_PATHS.with_borrow_mut(|paths| paths.iter_mut().for_each(|paths| paths.extend(read_path())));
    SYNC_OBSERVER.with_borrow(|observer| observer.iter().for_each(|observer| observer(read_path().unwrap())));
    let remaining_count = SYNCS_BEFORE_ERROR.get();
    SYNCS_BEFORE_ERROR.set(remaining_count.and_then(|count| count.checked_sub(1)));
    let descriptor = if remaining_count == Some(0) { -1 } else { descriptor };
    // SAFETY: both system calls take only a descriptor.
    unsafe { libc::syscall(system_call, descriptor) as c_int }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    sync_descriptor(libc::SYS_fsync, descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    sync_descriptor(libc::SYS_fdatasync, descriptor)
}

#[test]
fn start_syncs_every_file_of_a_copy_and_its_parent_directory() {
    for has_active_segment in [true, false] {
        let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 7);
        if !has_active_segment {
            log.remove_file(ACTIVE);
        }
        let (snapshot, directory) = (log.take_snapshot(), log.directory.path().canonicalize().unwrap());
        log.restore_snapshot(&snapshot);
        let synced_paths = list_synced_paths(|| drop(log.open()));
        let files = snapshot.iter().map(|(name, _)| directory.join(name));
        for path in files.chain(directory.ancestors().take(2).map(PathBuf::from)) {
            assert!(synced_paths.contains(&path), "{path:?} is not among {synced_paths:?}");
        }
    }
}

#[test]
fn scrub_syncs_its_progress_only_for_new_damage() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 7);
    let (_writer, reader, _) = log.open();
    let mut scrubber = tiercert_storage::Scrubber::start(reader.clone()).unwrap();
    let mut is_progress_synced = || {
        SYNCED_PATHS.set(Some(Vec::new()));
        scrubber.run_step().unwrap();
        SYNCED_PATHS.take().unwrap().iter().any(|path| path.ends_with("scrub.progress"))
    };
    assert!(!is_progress_synced());
    log.remove_file(&get_sealed_name(1));
    assert!(!find_damaged_heights(&reader).is_empty());
    assert_eq!([is_progress_synced(), is_progress_synced()], [true, false]);
}

#[test]
fn progress_with_damage_is_replaced_durably_and_never_overwritten() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 7);
    log.remove_file(&get_sealed_name(1));
    let (mut writer, reader, _) = log.open();
    let mut scrubber = tiercert_storage::Scrubber::start(reader).unwrap();
    scrubber.run_step().unwrap();
    fs::hard_link(log.get_path("scrub.progress"), log.get_path("link")).unwrap();
    let old_bytes = log.read_file("link");
    writer.append(&[tiercert_types::Record::Final(CHAIN.build_final(1))]).unwrap();
    writer.start_segment().unwrap();
    SYNCED_PATHS.set(Some(Vec::new()));
    scrubber.run_step().unwrap();
    assert!(SYNCED_PATHS.take().unwrap().iter().any(|path| path.ends_with("scrub.progress")));
    assert!(log.read_file("link") == old_bytes && log.read_file("scrub.progress") != old_bytes);
}

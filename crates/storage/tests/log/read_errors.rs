//! A read that fails with EIO is damage, as Btrfs and ZFS report a wrong checksum that way. It can also be
//! transient, so a start that needs the page fails, and changes nothing.
//!
//! The errors come from mocks of the C library's `pread64` and `pwrite64`. As on those file systems, a write
//! into an unreadable page fails too, and the page stays unreadable until its file is replaced.

use std::{
    cell::{Cell, RefCell},
    ffi::{c_int, c_long, c_void},
    fs::{self, File},
    os::unix::fs::MetadataExt,
};

use tiercert_storage::{Error, Reader, Scrubber};
use tiercert_types::{Height, Record};

use crate::{damage::assert_safe, test_log::*};

const PAGE_BYTES: u64 = 4096;

thread_local! {
    /// A file, held open so that its inode number is not reused, and the offset of its unreadable page.
    static UNREADABLE_PAGE: RefCell<Option<(File, u64)>> = const { RefCell::new(None) };
    /// The number of reads that succeed before one fails.
    static READS_BEFORE_ERROR: Cell<Option<usize>> = const { Cell::new(None) };
    /// A direct transfer must be a multiple of it.
    static SECTOR_BYTES: Cell<usize> = const { Cell::new(1) };
}

fn set_unreadable_page(log: &TestLog, name: &str, offset: u64) {
    UNREADABLE_PAGE.set(Some((File::open(log.get_path(name)).unwrap(), offset)));
}

/// # Safety
///
/// The arguments must be valid for the system call `number`, which is `pread64` or `pwrite64`.
unsafe fn transfer_bytes(
    number: c_long,
    descriptor: c_int,
    buffer: usize,
    length: usize,
    offset: i64,
) -> isize {
    let is_unreadable = UNREADABLE_PAGE.with_borrow(|page| {
        page.as_ref().is_some_and(|(file, start)| {
            let (damaged, accessed) =
                (file.metadata().unwrap(), fs::metadata(format!("/proc/self/fd/{descriptor}")).unwrap());
            (damaged.dev(), damaged.ino()) == (accessed.dev(), accessed.ino())
                && (offset as u64) < start + PAGE_BYTES
                && offset as u64 + length as u64 > *start
        })
    });
    let is_failing_once = number == libc::SYS_pread64
        && READS_BEFORE_ERROR.replace(READS_BEFORE_ERROR.get().and_then(|count| count.checked_sub(1)))
            == Some(0);
    // SAFETY: the caller guarantees the arguments, and `errno` belongs to this thread.
    unsafe {
        if is_unreadable || is_failing_once {
            *libc::__errno_location() = libc::EIO;
            return -1;
        }
        if !(offset as usize | length).is_multiple_of(SECTOR_BYTES.get())
            && libc::fcntl(descriptor, libc::F_GETFL) & libc::O_DIRECT != 0
        {
            *libc::__errno_location() = libc::EINVAL;
            return -1;
        }
        libc::syscall(number, descriptor, buffer, length, offset) as isize
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(descriptor: c_int, buffer: *mut c_void, length: usize, offset: i64) -> isize {
    // SAFETY: these are the caller's arguments for this system call.
    unsafe { transfer_bytes(libc::SYS_pread64, descriptor, buffer as usize, length, offset) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(descriptor: c_int, buffer: *const c_void, length: usize, offset: i64) -> isize {
    // SAFETY: these are the caller's arguments for this system call.
    unsafe { transfer_bytes(libc::SYS_pwrite64, descriptor, buffer as usize, length, offset) }
}

/// Appends the damaged heights and those up to `tip_height`, as a validator does with its peers' answers.
fn repair_heights(writer: &mut tiercert_storage::Writer, reader: &Reader, tip_height: Height) {
    let missing = (reader.get_tip_height() + 1).iter_through(tip_height);
    for height in find_damaged_heights(reader).into_iter().chain(missing) {
        writer.append(&[Record::Final(CHAIN.build_final(height.0))]).unwrap();
    }
    writer.sync().unwrap();
}

#[test]
fn unreadable_page_in_any_file_drops_no_vote_silently_and_is_repaired() {
    let log = TestLog::create_with_heights(40, 12);
    let snapshot = log.take_snapshot();
    let (mut lost_count, mut damaged_count) = (0, 0);
    for (name, bytes) in &snapshot {
        for offset in (0..bytes.len() as u64).step_by(PAGE_BYTES as usize) {
            log.restore_snapshot(&snapshot);
            set_unreadable_page(&log, name, offset);
            if let Err(error) = log.try_open() {
                assert!(matches!(error, Error::UnreadableSegment { path, .. } if path == log.get_path(name)));
                let tip_bytes = borsh::to_vec(&CHAIN.build_final(12).block.header).unwrap();
                let has_tip = bytes.windows(tip_bytes.len()).any(|window| window == tip_bytes);
                assert!(name == ACTIVE || has_tip, "{name} has neither the votes nor the tip");
                let unreadable_page = UNREADABLE_PAGE.take();
                assert!(log.take_snapshot() == snapshot, "{name} at {offset}");
                UNREADABLE_PAGE.set(unreadable_page);
                log.remove_file(name);
            }
            let (mut writer, reader, state) = log.open();
            assert_safe(&log, &reader, &state);
            assert!(name == ACTIVE || !state.is_lost, "{name} at {offset}");
            lost_count += usize::from(state.is_lost);
            damaged_count += find_damaged_heights(&reader).len();
            repair_heights(&mut writer, &reader, Height(30));
            drop(writer);

            let (_, reader, later_state) = log.open();
            assert_eq!(later_state.is_lost, state.is_lost, "{name} at {offset}");
            assert_eq!((later_state.get_tip_height(), find_damaged_heights(&reader)), (Height(30), vec![]));
        }
    }
    assert!(lost_count > 0 && damaged_count > 0);
}

#[test]
fn unreadable_block_before_the_last_vote_keeps_that_vote() {
    let chain = crate::fixtures::Chain { transaction_count: 100, ..CHAIN };
    let mut log = TestLog::create(usize::MAX);
    log.commit(&chain.build_batches(1)[0]);
    set_unreadable_page(&log, ACTIVE, 2 * PAGE_BYTES);
    for _ in 0..2 {
        let (.., state) = log.open();
        assert_eq!((state.is_lost, &state.votes, state.blocks.len()), (false, &log.model.votes, 0));
    }
    UNREADABLE_PAGE.set(None);
    assert_eq!(log.open().2, log.model);
}

#[test]
fn transient_error_in_any_read_of_a_start_loses_nothing() {
    // The tip is in the active segment, and then in a sealed one.
    for (height_count, has_index) in [(5, true), (4, true), (4, false)] {
        let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, height_count);
        let mut snapshot = log.take_snapshot();
        snapshot.retain(|(name, _)| has_index || name != INDEX);
        for read_count in 0.. {
            log.restore_snapshot(&snapshot);
            READS_BEFORE_ERROR.set(Some(read_count));
            match log.try_open() {
                Ok((.., state)) => assert_eq!(state, log.model, "read {read_count}"),
                Err(error) => assert!(matches!(error, Error::UnreadableSegment { .. }), "{error}"),
            }
            if READS_BEFORE_ERROR.take().is_some() {
                assert!(read_count > 5);
                break;
            }
            log.assert_intact();
        }
    }
}

#[test]
fn device_with_sectors_larger_than_a_page_holds_a_log() {
    SECTOR_BYTES.set(16 << 10);
    // A real file system, which supports direct I/O.
    let mut log = TestLog::create(SMALL_SEGMENT_FRAMES);
    let snapshot = log.take_snapshot();
    log.directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    log.restore_snapshot(&snapshot);
    log.model = log.open().2;
    (1..=3).for_each(|height| log.commit(&CHAIN.build_batches(height).concat()));
    log.assert_intact();
}

#[test]
fn unreadable_index_is_rebuilt_at_the_start() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 6);
    set_unreadable_page(&log, INDEX, 0);
    log.assert_intact();
}

#[test]
fn index_that_becomes_unreadable_is_damage_and_is_replaced_at_the_next_segment() {
    for is_read_first in [true, false] {
        let log = TestLog::create(SMALL_SEGMENT_FRAMES);
        let (mut writer, reader, _) = log.open();
        repair_heights(&mut writer, &reader, Height(300));
        // The second page holds the heights from 257 on, and receives the next entries.
        set_unreadable_page(&log, INDEX, PAGE_BYTES);
        if is_read_first {
            assert_eq!(find_damaged_heights(&reader).first(), Some(&Height(257)));
        }
        for height in Height(301).iter_through(Height(320)) {
            writer.append(&[Record::Final(CHAIN.build_final(height.0))]).unwrap();
        }
        assert!(find_damaged_heights(&reader).iter().all(|height| (257..=300).contains(&height.0)));
        repair_heights(&mut writer, &reader, Height(340));
        assert_eq!(find_damaged_heights(&reader), []);
    }
}

#[test]
fn index_entries_that_a_transient_error_dropped_return_without_peers() {
    for is_restarted in [false, true] {
        let log = TestLog::create(SMALL_SEGMENT_FRAMES);
        let (mut writer, reader, _) = log.open();
        let mut scrubber = Scrubber::start(reader.clone()).unwrap();
        repair_heights(&mut writer, &reader, Height(300));
        for (offset, heights) in [(PAGE_BYTES, 301..=320), (0, 321..=340)] {
            set_unreadable_page(&log, INDEX, offset);
            assert!(reader.read_final(Height(offset / 16 + 1)).is_err());
            let records = Vec::from_iter(heights.map(|height| Record::Final(CHAIN.build_final(height))));
            writer.append(&records).unwrap();
        }
        scrubber.run_step().unwrap();
        assert!(reader.read_final(Height(1)).is_err());
        UNREADABLE_PAGE.set(None);
        let reader = if is_restarted {
            drop(writer);
            log.open().1
        } else {
            scrubber.run_step().unwrap();
            reader
        };
        for height in 1..=340 {
            assert_eq!(reader.read_final(Height(height)).unwrap(), Some(CHAIN.build_final(height)));
        }
        assert!(!log.get_path("heights.incomplete").exists());
    }
}

#[test]
fn unreadable_progress_file_is_replaced() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 7);
    log.write_file("scrub.progress", b"unreadable");
    set_unreadable_page(&log, "scrub.progress", 0);
    let mut index = log.read_file(INDEX);
    index[15] ^= 1;
    log.write_file(INDEX, &index);
    Scrubber::start(log.open().1).unwrap().run_step().unwrap();
    let reader = log.open().1;
    Scrubber::start(reader.clone()).unwrap();
    assert_eq!(reader.get_damaged_heights(), [Height(1)]);
}

#[test]
fn unreadable_old_segment_does_not_prevent_a_start_with_an_incomplete_index() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 7);
    let mut index = log.read_file(INDEX);
    index[16..3 * 16].fill(0);
    log.write_file(INDEX, &index);
    log.write_file("heights.incomplete", &[]);
    set_unreadable_page(&log, &get_sealed_name(1), 0);
    assert_eq!(find_damaged_heights(&log.open().1), [1, 2].map(Height));
    UNREADABLE_PAGE.set(None);
    log.assert_intact();
    assert!(!log.get_path("heights.incomplete").exists());
}

#[test]
fn unreadable_newest_segment_prevents_an_index_rebuild_only_if_it_has_the_tip() {
    let mut log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 5);
    log.open().0.start_segment().unwrap();
    log.remove_file(INDEX);
    set_unreadable_page(&log, &get_sealed_name(3), 0);
    assert!(matches!(log.try_open(), Err(Error::UnreadableSegment { .. })));
    UNREADABLE_PAGE.set(None);

    log.commit(&[6, 7].map(|height| Record::Final(CHAIN.build_final(height))));
    log.remove_file(INDEX);
    set_unreadable_page(&log, &get_sealed_name(3), 0);
    assert_eq!(log.open().2, log.model);
    assert_eq!(find_damaged_heights(&log.open().1), [5, 6].map(Height));
    UNREADABLE_PAGE.set(None);
    log.assert_intact();
}

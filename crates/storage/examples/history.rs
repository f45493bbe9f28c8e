//! Measures how the time to open a log and to read old heights depends on the number of heights.

#![forbid(unsafe_code)]

#[path = "../tests/log/fixtures.rs"]
mod fixtures;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use clap::Parser;
use fixtures::{CHAIN_ID, Chain, VALIDATOR_INDEX};
use rustix::fs::{Advice, fadvise};
use tiercert_storage::{Reader, initialize, open};
use tiercert_types::Height;

const OPEN_COUNT: usize = 5;
const READ_COUNT: usize = 500;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1000)]
    heights: u64,
    /// The number of 250-byte transactions in each of the last 1,000 blocks. Earlier blocks have one.
    #[arg(long, default_value_t = 500)]
    transactions: usize,
    /// A directory on the disk to measure.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
}

fn evict_page_cache(directory: &Path) {
    for entry in fs::read_dir(directory).unwrap() {
        fadvise(File::open(entry.unwrap().path()).unwrap(), 0, None, Advice::DontNeed).unwrap();
    }
}

/// Prints the median and the maximum time of `operation`, each time with nothing in the page cache.
fn measure_operation(name: &str, directory: &Path, count: usize, operation: impl Fn()) {
    let measure_once = |_| {
        evict_page_cache(directory);
        let start = Instant::now();
        operation();
        start.elapsed()
    };
    let mut times: Vec<Duration> = (0..count).map(measure_once).collect();
    times.sort();
    println!("{name:32} median {:9.2?}, maximum {:9.2?}", times[count / 2], times[count - 1]);
}

fn main() {
    let arguments = Arguments::parse();
    let temporary_directory = tempfile::tempdir_in(&arguments.directory).unwrap();
    let directory = temporary_directory.path();
    let open_log = || open(directory, CHAIN_ID, VALIDATOR_INDEX).unwrap();
    initialize(directory, CHAIN_ID, VALIDATOR_INDEX).unwrap();
    let (mut writer, reader, _) = open_log();
    let recent_heights = arguments.heights.saturating_sub(1000) + 1..=arguments.heights;
    for height in 1..=arguments.heights {
        let transaction_count = if recent_heights.contains(&height) { arguments.transactions } else { 1 };
        let chain = Chain { validator_count: 1000, transaction_count, payload_bytes: 250 };
        writer.append(&chain.build_batches(height).concat()).unwrap();
        if recent_heights.contains(&height) {
            writer.sync().unwrap();
        }
    }
    let active_bytes = fs::metadata(directory.join("active.log")).unwrap().len();
    println!(
        "{} heights, {} MiB, {} MiB active",
        arguments.heights,
        writer.get_bytes_written() >> 20,
        active_bytes >> 20
    );

    let measure_read = |name, heights: &std::ops::RangeInclusive<u64>, read: fn(&Reader, Height) -> bool| {
        measure_operation(name, directory, READ_COUNT, || {
            assert!(read(&reader, Height(rand::random_range(heights.clone()))))
        });
    };
    measure_read("read_finality, any height", &(1..=arguments.heights), |reader, height| {
        reader.read_finality(height).unwrap().is_some()
    });
    measure_read("read_final_encoded, full block", &recent_heights, |reader, height| {
        reader.read_final_encoded(height).unwrap().is_some()
    });
    measure_read("read_final, full block", &recent_heights, |reader, height| {
        reader.read_final(height).unwrap().is_some()
    });
    drop(writer);

    let reopen = || assert_eq!(open_log().2.get_tip_height(), Height(arguments.heights));
    measure_operation("open", directory, OPEN_COUNT, reopen);
    fs::remove_file(directory.join("heights.index")).unwrap();
    measure_operation("open, rebuilding the index", directory, 1, reopen);
}

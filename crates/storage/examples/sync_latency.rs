//! Measures the syncs of many validators that share one disk, for the log and for other file layouts.
//!
//! Each validator is a thread with its own directory. The layouts other than `log` write the same number
//! of bytes to a bare file. `journal/storage-layout.md` has the results.

#![forbid(unsafe_code)]

#[path = "../tests/log/fixtures.rs"]
mod fixtures;

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Barrier, OnceLock},
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use fixtures::{CHAIN_ID, Chain, VALIDATOR_INDEX};
use rustix::{
    fs::{Advice, FallocateFlags, OFlags, fadvise, fallocate},
    time::{ClockId, clock_gettime},
};
use tiercert_types::Record;

const BLOCK_INTERVAL_MS: u64 = 500;
/// When the prepare, commit, final and saved batches are written, after the validator receives the block.
const PHASE_TIMES_MS: [u64; 4] = [0, 100, 300, 300];
const WARMUP_BLOCKS: u64 = 2;
/// When each third of the validators receives the block.
const REGION_TIMES_MS: [u64; 3] = [0, 60, 130];
const CHUNK_BYTES: usize = 768 << 10;
const PAGE_BYTES: usize = 4096;

#[derive(Parser)]
struct Arguments {
    /// `log`, or a `+`-separated list of: grow, direct, dsync, aligned, sector, slack, zero, chunk, fallocate,
    /// overwrite, dontneed.
    #[arg(default_value = "log")]
    layouts: Vec<String>,
    #[arg(long, default_value_t = 1000)]
    validators: usize,
    #[arg(long, default_value_t = 16)]
    blocks: u64,
    /// The number of 250-byte transactions in a block.
    #[arg(long, default_value_t = 500)]
    transactions: usize,
    /// A directory on the disk to measure.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
}

/// A file that is written in the way that its options select.
struct BareFile<'a> {
    options: Vec<&'a str>,
    file: File,
    /// Page-aligned bytes to write.
    source: &'a [u8],
    end: usize,
    /// The offset up to which `slack`, `zero`, `chunk` or `fallocate` has prepared the file.
    prepared_end: usize,
}

impl<'a> BareFile<'a> {
    fn create(directory: &Path, layout: &'a str, source: &'a [u8], total_bytes: usize) -> Self {
        let options: Vec<_> = layout.split('+').collect();
        let mut flags = OFlags::empty();
        flags.set(OFlags::DIRECT, options.contains(&"direct"));
        flags.set(OFlags::DSYNC, options.contains(&"dsync"));
        let mut open_options = File::options();
        open_options.write(true).create(true).custom_flags(flags.bits() as i32);
        let file = open_options.open(directory.join("bare")).unwrap();
        let bare_file = Self { options, file, source, end: 0, prepared_end: 0 };
        if bare_file.has_option("overwrite") {
            (0..total_bytes)
                .step_by(1 << 16)
                .for_each(|start| bare_file.write_range(start, start + (1 << 16)));
        }
        bare_file.file.sync_all().unwrap();
        bare_file
    }

    fn has_option(&self, option: &str) -> bool {
        self.options.contains(&option)
    }

    fn write_range(&self, start: usize, end: usize) {
        self.file.write_all_at(&self.source[..end - start], start as u64).unwrap();
    }

    /// With `chunk`, zero-fills the space for several blocks whenever the next block would not fit.
    fn fill_chunk(&mut self, block_bytes: usize) {
        if self.has_option("chunk") && self.end + block_bytes + 2 * PAGE_BYTES > self.prepared_end {
            let start = self.prepared_end;
            self.prepared_end +=
                (block_bytes + rand::random_range(8 << 10..CHUNK_BYTES)).next_multiple_of(PAGE_BYTES);
            self.write_range(start, self.prepared_end);
            self.file.sync_data().unwrap();
        }
    }

    fn write_batch(&mut self, phase: usize, length: usize, block_bytes: usize) {
        if phase == 3 {
            return self.fill_chunk(block_bytes);
        }
        let unit = if self.has_option("sector") { 512 } else { PAGE_BYTES };
        let start = if self.has_option("aligned") { self.end.next_multiple_of(unit) } else { self.end };
        self.end = start + length;
        let mut range = match self.has_option("grow") {
            true => start..self.end,
            false => start / unit * unit..self.end.next_multiple_of(unit),
        };
        if self.has_option("slack") && range.end > self.prepared_end {
            range.end += 2 * PAGE_BYTES;
        } else if self.has_option("zero") && phase == 2 {
            range.end += (block_bytes + 2 * PAGE_BYTES).next_multiple_of(PAGE_BYTES);
        } else if self.has_option("fallocate")
            && phase == 2
            && range.end + block_bytes + 2 * PAGE_BYTES > self.prepared_end
        {
            self.prepared_end = range.end + block_bytes + rand::random_range(8 << 10..2 * CHUNK_BYTES);
            fallocate(&self.file, FallocateFlags::empty(), 0, self.prepared_end as u64).unwrap();
        }
        self.prepared_end = self.prepared_end.max(range.end);
        self.write_range(range.start, range.end);
        if !self.has_option("dsync") {
            self.file.sync_data().unwrap();
        }
        if self.has_option("dontneed") && phase == 2 {
            let length = (self.end / PAGE_BYTES * PAGE_BYTES) as u64;
            fadvise(&self.file, 0, length.try_into().ok(), Advice::DontNeed).unwrap();
        }
    }
}

#[derive(Default)]
struct Measurement {
    /// For each phase, the time from the scheduled start of a batch until it is durable.
    latencies: [Vec<Duration>; 4],
    cpu_time: Duration,
    device_bytes: u64,
}

/// Returns the CPU time of this thread and the number of bytes that it has caused to be written.
fn get_thread_usage() -> (Duration, u64) {
    let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
    let write_bytes = counters.lines().find_map(|line| line.strip_prefix("write_bytes: ")).unwrap();
    (clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap(), write_bytes.parse().unwrap())
}

fn measure_validator(
    start: Instant,
    block_count: u64,
    mut write_batch: impl FnMut(usize, usize),
) -> Measurement {
    let (mut measurement, usage_before) = (Measurement::default(), get_thread_usage());
    for block in 0..block_count {
        for (phase, time_ms) in PHASE_TIMES_MS.into_iter().enumerate() {
            let scheduled = start + Duration::from_millis(block * BLOCK_INTERVAL_MS + time_ms);
            thread::sleep(scheduled.saturating_duration_since(Instant::now()));
            write_batch(block as usize, phase);
            measurement.latencies[phase].extend((block >= WARMUP_BLOCKS).then(|| scheduled.elapsed()));
        }
    }
    let usage = get_thread_usage();
    Measurement { cpu_time: usage.0 - usage_before.0, device_bytes: usage.1 - usage_before.1, ..measurement }
}

fn measure_layout(arguments: &Arguments, layout: &str, blocks: &[[Vec<Record>; 4]]) -> Vec<Measurement> {
    let root = tempfile::tempdir_in(&arguments.directory).unwrap();
    let lengths = [arguments.transactions * 262 + 900, 448, 1024, 0];
    let (barrier, start) = (Barrier::new(arguments.validators), OnceLock::new());
    let run_validator = |index: usize| {
        let directory = root.path().join(index.to_string());
        fs::create_dir(&directory).unwrap();
        let wait_for_start = || {
            barrier.wait();
            let delay = Duration::from_millis(200 + REGION_TIMES_MS[index % 3]);
            *start.get_or_init(Instant::now) + delay + Duration::from_micros(index as u64 * 7 % 3000)
        };
        if layout != "log" {
            let memory =
                vec![1; lengths[0] + if layout.contains("chunk") { CHUNK_BYTES } else { 0 } + (96 << 10)];
            let source = &memory[memory.as_ptr().align_offset(PAGE_BYTES)..];
            let total_bytes = blocks.len() * (lengths[0] + 3 * PAGE_BYTES);
            let mut file = BareFile::create(&directory, layout, source, total_bytes);
            let write_batch = |_, phase| file.write_batch(phase, lengths[phase], lengths[0]);
            return measure_validator(wait_for_start(), arguments.blocks, write_batch);
        }
        tiercert_storage::initialize(&directory, CHAIN_ID, VALIDATOR_INDEX).unwrap();
        let (mut writer, ..) = tiercert_storage::open(&directory, CHAIN_ID, VALIDATOR_INDEX).unwrap();
        measure_validator(wait_for_start(), arguments.blocks, |block, phase| {
            writer.append(&blocks[block][phase]).unwrap();
            if phase < 3 {
                writer.sync().unwrap();
            }
        })
    };
    thread::scope(|scope| {
        let run_validator = &run_validator;
        let threads: Vec<_> =
            (0..arguments.validators).map(|index| scope.spawn(move || run_validator(index))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn main() {
    let arguments = Arguments::parse();
    let chain =
        Chain { validator_count: 1000, transaction_count: arguments.transactions, payload_bytes: 250 };
    let blocks: Vec<_> = (1..=arguments.blocks).map(|height| chain.build_batches(height)).collect();
    println!(
        "{:28} prepare, commit, final, saved: p50 / p99 ms; for each validator and block: CPU, written",
        "layout"
    );
    for layout in &arguments.layouts {
        let measurements = measure_layout(&arguments, layout, &blocks);
        print!("{layout:28}");
        for phase in 0..4 {
            let mut latencies: Vec<_> = measurements.iter().flat_map(|each| &each.latencies[phase]).collect();
            latencies.sort();
            let [p50, p99] = [50, 99].map(|rank| latencies[latencies.len() * rank / 100].as_secs_f64() * 1e3);
            print!(" {p50:6.1} / {p99:6.1} |");
        }
        let sample_count = arguments.blocks * arguments.validators as u64;
        let cpu_time = measurements.iter().map(|each| each.cpu_time).sum::<Duration>() / sample_count as u32;
        let device_bytes = measurements.iter().map(|each| each.device_bytes).sum::<u64>() / sample_count;
        println!(" {:4} us {:4} KiB", cpu_time.as_micros(), device_bytes >> 10);
    }
}

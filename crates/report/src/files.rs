//! The files in a run's directory.
//!
//! Reading refuses a `rounds.csv` that disagrees with its `summary.json`, so no round can be dropped unnoticed.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use serde::de::DeserializeOwned;
use tiercert_types::{Hash, Level};
use walkdir::{DirEntry, WalkDir};

use crate::{
    group::get_setup_key,
    page,
    results::{Failure, PerLevel, Percentiles, Round, Summary},
};

const SUMMARY_FILE: &str = "summary.json";
const ROUNDS_FILE: &str = "rounds.csv";
const PAGE_FILE: &str = "report.html";
const FAILURE_FILE: &str = "failure.json";
/// The files that [`write_run`] and [`Failure::write`] write.
pub const RUN_FILES: [&str; 4] = [ROUNDS_FILE, PAGE_FILE, SUMMARY_FILE, FAILURE_FILE];
/// With a number, it names a subdirectory for the files that a later command has replaced.
pub const REPLACED_RUN_PREFIX: &str = "replaced-run-";
const MAX_JSON_BYTES: u64 = 8 << 20;
/// About 800,000 rounds, or four days.
const MAX_ROUNDS_BYTES: u64 = 32 << 20;
/// The rows have one decimal.
const MAX_ROUNDING_ERROR_MS: f64 = 0.0501;
const ROUND_COLUMNS: [&str; 6] = ["slot", "height", "preliminary_ms", "full_ms", "saved_ms", "late_full_ms"];

impl Failure {
    pub fn write(&self, directory: &Path) -> anyhow::Result<()> {
        write_file(directory, FAILURE_FILE, serde_json::to_string_pretty(self)? + "\n")
    }

    pub fn read(directory: &Path) -> anyhow::Result<Self> {
        read_json(&directory.join(FAILURE_FILE))
    }

    /// Deletes the record that [`Self::write`] has made.
    pub fn delete(directory: &Path) -> anyhow::Result<()> {
        let path = directory.join(FAILURE_FILE);
        fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))
    }
}

fn has_file(directory: &Path, name: &str) -> anyhow::Result<bool> {
    directory.join(name).try_exists().with_context(|| format!("cannot read {}", directory.display()))
}

/// Whether `directory` has the record of a failed run.
pub fn has_failed(directory: &Path) -> anyhow::Result<bool> {
    has_file(directory, FAILURE_FILE)
}

/// Whether `directory` has the results of a run, and no record of its failure.
pub fn has_results(directory: &Path) -> anyhow::Result<bool> {
    Ok(has_file(directory, SUMMARY_FILE)? && !has_failed(directory)?)
}

/// Returns the files in and below `root`, sorted. It follows symbolic links, and skips replaced runs below `root`.
pub fn find_files(root: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let is_replaced_run = |entry: &DirEntry| {
        let number = entry.file_name().to_str().and_then(|name| name.strip_prefix(REPLACED_RUN_PREFIX));
        entry.depth() > 0 && number.is_some_and(|number| number.parse::<u32>().is_ok())
    };
    let entries = WalkDir::new(root).follow_links(true).sort_by_file_name().into_iter();
    let mut paths = Vec::new();
    for entry in entries.filter_entry(|entry| !is_replaced_run(entry)) {
        // A link to an ancestor leads to no further file.
        if !entry.as_ref().is_err_and(|error| error.loop_ancestor().is_some()) {
            let entry = entry.with_context(|| format!("cannot search {}", root.display()))?;
            paths.extend((!entry.file_type().is_dir()).then(|| entry.into_path()));
        }
    }
    Ok(paths)
}

#[derive(Default)]
pub struct RunSet {
    pub runs: Vec<Summary>,
    pub failures: Vec<Failure>,
}

impl RunSet {
    /// Searches each of `directories` recursively. A run that is found twice, even as a copy, counts once.
    pub fn read(directories: &[PathBuf]) -> anyhow::Result<Self> {
        let (mut run_set, mut run_indices) = (Self::default(), BTreeMap::<_, Vec<(usize, PathBuf)>>::new());
        for root in directories {
            let mut has_run = false;
            for path in find_files(root)? {
                let Some(directory) = path.parent() else { continue };
                if path.ends_with(SUMMARY_FILE) {
                    let run = read_run(directory)?;
                    let similar_runs = run_indices
                        .entry((run.validators, run.mode, run.scenario["seed"].as_u64()))
                        .or_default();
                    match similar_runs.iter().find(|(index, _)| is_same_run(&run_set.runs[*index], &run)) {
                        Some((index, other_directory)) => {
                            let other = &mut run_set.runs[*index];
                            ensure!(
                                have_same_findings(other, &run),
                                "{} and {} hold different results of one run: keep that of all its histories",
                                other_directory.display(),
                                directory.display()
                            );
                            if rank_coverage(&run) > rank_coverage(other) {
                                *other = run;
                            }
                        }
                        None => {
                            similar_runs.push((run_set.runs.len(), directory.to_owned()));
                            run_set.runs.push(run);
                        }
                    }
                } else if path.ends_with(FAILURE_FILE) {
                    let failure = Failure::read(directory)?;
                    if !run_set.failures.contains(&failure) {
                        run_set.failures.push(failure);
                    }
                } else {
                    ensure!(
                        !path.ends_with(ROUNDS_FILE)
                            || has_file(directory, SUMMARY_FILE)?
                            || has_failed(directory)?,
                        "{} has no {SUMMARY_FILE} beside it",
                        path.display()
                    );
                    continue;
                }
                has_run = true;
            }
            ensure!(
                has_run,
                "found no {SUMMARY_FILE} under {}: `bench run`, `bench sweep` and `bench merge` write one",
                root.display()
            );
        }
        Ok(run_set)
    }
}

/// Without a chain id, a run is known by the times of its start and of its rounds.
fn is_same_run(left: &Summary, right: &Summary) -> bool {
    match left.chain_id.zip(right.chain_id) {
        Some((left_id, right_id)) => left_id == right_id,
        None => {
            (left.startup, &left.round_rows) == (right.startup, &right.round_rows)
                && get_setup_key(left, &[]) == get_setup_key(right, &[])
        }
    }
}

/// Returns a key that is greater for the summary of a run that was computed from more of its events.
fn rank_coverage(run: &Summary) -> impl Ord + use<> {
    let event_counts = run.unfinished_event_counts.values();
    let event_count = event_counts.clone().fold(0, |sum: usize, &count| sum.saturating_add(count));
    (run.history_ids.len(), Reverse(event_counts.len()), event_count)
}

/// Whether two summaries of one run agree on everything that a verdict rests on.
fn have_same_findings(left: &Summary, right: &Summary) -> bool {
    left.round_rows == right.round_rows
        && left.violations == right.violations
        && left.unverified.is_empty() == right.unverified.is_empty()
        && left.incomplete_hosts == right.incomplete_hosts
        && left.unexpected_exits.len() == right.unexpected_exits.len()
        && left.resources.host_saturated == right.resources.host_saturated
        && left.get_emulator() == right.get_emulator()
}

/// Returns [`Summary::rounds_sha256`]. It does not depend on how an editor has saved the file.
pub fn compute_rounds_digest(rounds: &[Round]) -> Hash {
    Hash::compute(&[&format_rounds(rounds).expect("a vector accepts every row")])
}

/// Writes the results of one run. `summary.json` is last, so its presence means that the others are complete.
pub fn write_run(directory: &Path, summary: &Summary) -> anyhow::Result<()> {
    write_file(directory, ROUNDS_FILE, format_rounds(&summary.round_rows)?)?;
    write_file(directory, PAGE_FILE, page::render_run(summary))?;
    write_file(directory, SUMMARY_FILE, serde_json::to_string_pretty(summary)? + "\n")
}

pub fn read_run(directory: &Path) -> anyhow::Result<Summary> {
    let mut summary: Summary = read_json(&directory.join(SUMMARY_FILE))?;
    let path = directory.join(ROUNDS_FILE);
    summary.round_rows =
        read_rounds(&path, &summary).with_context(|| format!("cannot use {}", path.display()))?;
    Ok(summary)
}

/// Replaces the file `name` atomically, so that a crash or a full disk leaves no part of it.
pub fn write_file(directory: &Path, name: &str, content: impl AsRef<[u8]>) -> anyhow::Result<()> {
    Ok(tiercert_config::replace_public_file(&directory.join(name), content.as_ref())?)
}

fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let text = tiercert_config::read_text(path, MAX_JSON_BYTES)?;
    serde_json::from_str(&text).with_context(|| format!("cannot read {}", path.display()))
}

fn format_rounds(rounds: &[Round]) -> anyhow::Result<Vec<u8>> {
    let format_latency = |ms: Option<f64>, absent: &str| ms.map_or(absent.into(), |ms| format!("{ms:.1}"));
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(ROUND_COLUMNS)?;
    for round in rounds {
        let latencies = Level::ALL.map(|level| format_latency(*round.latency_ms.get(level), "timeout"));
        writer.serialize((round.slot, round.height, latencies, format_latency(round.late_full_ms, "")))?;
    }
    Ok(writer.into_inner()?)
}

fn parse_latency(text: &str, absent: &str) -> anyhow::Result<Option<f64>> {
    match text.parse::<f64>() {
        Ok(latency_ms) if latency_ms.abs() < 1e12 => Ok(Some(latency_ms)),
        _ if text == absent => Ok(None),
        _ => bail!("expected a number of milliseconds or {absent:?}, not {text:?}"),
    }
}

fn read_rounds(path: &Path, summary: &Summary) -> anyhow::Result<Vec<Round>> {
    let text = tiercert_config::read_text(path, MAX_ROUNDS_BYTES)?;
    let mut reader = csv::Reader::from_reader(text.as_bytes());
    ensure!(*reader.headers()? == ROUND_COLUMNS[..], "the columns must be {}", ROUND_COLUMNS.join(","));
    let mut rounds: Vec<Round> = Vec::new();
    for (index, record) in reader.into_records().enumerate() {
        let parse_row = || {
            let record = record?;
            let (slot, height, [preliminary, full, saved], late): (_, _, [&str; 3], _) =
                record.deserialize(None)?;
            let is_consecutive = rounds.last().is_none_or(|last| last.slot.checked_add(1) == Some(slot));
            ensure!(is_consecutive, "slot {slot} does not follow the previous row's");
            let latency_ms = PerLevel {
                preliminary: parse_latency(preliminary, "timeout")?,
                full: parse_latency(full, "timeout")?,
                saved: parse_latency(saved, "timeout")?,
            };
            let time_s = index as f64 * summary.layout.block_interval_ms as f64 / 1e3;
            let late_full_ms = parse_latency(late, "")?;
            Ok(Round { slot, time_s, height, is_missed: height.is_none(), latency_ms, late_full_ms })
        };
        let round = parse_row().with_context(|| format!("line {}", index + 2))?;
        if let Some(previous) = rounds.last_mut() {
            previous.is_missed |= previous.height == round.height;
        }
        rounds.push(round);
    }
    let timeout_count = rounds.iter().filter(|round| round.latency_ms.saved.is_none()).count() as u64;
    let (row_count, expected) = (rounds.len() as u64, summary.rounds);
    ensure!(
        row_count > 0 && (row_count, timeout_count) == (expected.scheduled, expected.timed_out),
        "it has {row_count} rounds with {timeout_count} timeouts, but {SUMMARY_FILE} has {} with {}",
        expected.scheduled,
        expected.timed_out
    );
    for level in Level::ALL {
        let actual = Percentiles::compute(rounds.iter().map(|round| *round.latency_ms.get(level)));
        let [actual, expected] =
            [actual, *summary.latency_ms.get(level)].map(|own| [own.p50, own.p99, own.max]);
        let is_close = |(left, right): (&Option<f64>, Option<f64>)| {
            left.zip(right)
                .map_or(*left == right, |(left, right)| (left - right).abs() <= MAX_ROUNDING_ERROR_MS)
        };
        ensure!(
            actual.iter().zip(expected).all(is_close),
            "its percentiles at level {level} differ from those in {SUMMARY_FILE}"
        );
    }
    ensure!(
        summary.rounds_sha256.is_none_or(|digest| digest == compute_rounds_digest(&rounds)),
        "its digest differs from `rounds_sha256` in {SUMMARY_FILE}"
    );
    Ok(rounds)
}

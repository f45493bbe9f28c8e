//! Reading histories: truncated, damaged, copied, foreign, released and oversized ones.

use std::{fs, io::Write, path::Path};

use flate2::{Compression, write::GzEncoder};
use tiercert_bench::{
    Recording,
    history::{Event, History},
    read_run_set, summarize,
};
use tiercert_report::{Failure, results::Build, write_run};

use crate::support::{Run, summarize_histories};

#[test]
fn histories_of_different_runs_are_refused() {
    let history = Run::new().history;
    let mut other = history.clone();
    other.header.scenario.seed += 1;
    assert!(Recording::new(vec![history, other]).err().unwrap().to_string().contains("different runs"));
}

#[test]
fn history_that_ends_in_the_middle_of_a_line_is_read_up_to_that_line() {
    let History { header, events } = Run::new().history;
    let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
    writeln!(encoder, "{}", serde_json::json!(header)).unwrap();
    events[..3].iter().for_each(|event| writeln!(encoder, "{}", serde_json::json!(event)).unwrap());
    write!(encoder, "{:.40}", serde_json::json!(events[3]).to_string()).unwrap();
    encoder.flush().unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, encoder.get_ref()).unwrap();
    assert_eq!(History::read(file.path()).unwrap().events.len(), 3);
}

#[test]
fn history_whose_max_delay_would_overflow_the_bounds_is_refused() {
    let mut header = Run::new().history.header;
    header.scenario.parameters.max_delay_ms = u64::MAX;
    let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
    writeln!(encoder, "{}", serde_json::json!(header)).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, encoder.finish().unwrap()).unwrap();
    let message = format!("{:#}", History::read(file.path()).err().unwrap());
    assert!(message.contains("parameters.max_delay_ms"), "{message}");
}

#[test]
fn history_of_the_first_release_is_read_and_judged() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/histories/history-v0.1.0.jsonl.gz");
    let summary = summarize(&Recording::read(&[path], 1).unwrap());
    assert_eq!((summary.violations, summary.unverified), (vec![], vec![]));
    assert!(summary.outages[0].refusal_s.is_some() && summary.transactions.refusal_reasons["unrecorded"] > 0);
}

#[test]
fn histories_and_schedules_past_the_size_limit_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let mut header = Run::new().history.header;
    let write_history = |name: &str, text: String| {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        encoder.write_all(text.as_bytes()).unwrap();
        fs::write(directory.path().join(name), encoder.finish().unwrap()).unwrap();
        directory.path().join(name)
    };
    let text = format!("{}\n{}", serde_json::json!(header), "\"finished\"\n".repeat(10_000));
    let parts = ["first", "second"].map(|name| write_history(name, text.clone()));
    assert!(Recording::read(&parts[..1], 1).is_ok());
    header.scenario.load.transactions_per_second = 1e6;
    let long_schedule = [write_history("schedule", format!("{}\n", serde_json::json!(header)))];
    let long_line = [write_history("line", " ".repeat(17 << 20))];
    for (paths, max_mib, expected_text) in [
        (&parts[..], 1, "--max-history-mib"),
        (&long_schedule, 256, "256 MiB"),
        (&long_line, 256, "a line exceeds"),
    ] {
        let message = format!("{:#}", Recording::read(paths, max_mib).err().unwrap());
        assert!(message.contains(expected_text), "{message}");
    }
}

#[test]
fn histories_of_different_builds_are_refused() {
    let mut histories = Run::new().split_history();
    for (index, history) in histories.iter_mut().enumerate() {
        let executable_sha256 = tiercert_types::Hash::compute(&[&index.to_be_bytes()]);
        history.header.build = Some(Build { version: "1".into(), commit: None, executable_sha256 });
    }
    assert!(Recording::new(histories).err().unwrap().to_string().contains("need the same executable"));
}

#[test]
fn copies_and_the_order_of_histories_do_not_change_the_summary() {
    for id in [None, Some(1)] {
        let mut run = Run::new();
        run.history.header.id = id;
        run.history.header.scenario.load.transactions_per_second = 0.0;
        let histories = run.split_history();
        let [first, second] = [0, 1].map(|host| histories[host].clone());
        let mut prefix = first.clone();
        prefix.events.truncate(30);
        let copies = vec![second.clone(), prefix.clone(), first.clone(), second, first.clone()];
        assert_eq!(summarize_histories(copies), summarize_histories(histories));
        prefix.events.push(Event::Finished);
        assert_eq!(Recording::new(vec![first, prefix]).is_err(), id.is_some());
    }
    let history = Run::new().history;
    assert_eq!(summarize_histories(vec![history.clone(), history]).violations, []);
}

#[test]
fn history_with_a_wrong_gzip_checksum_is_refused_and_one_without_is_incomplete() {
    let mut bytes = include_bytes!("history-v0.1.0.jsonl.gz").to_vec();
    let (file, checksum_offset) = (tempfile::NamedTempFile::new().unwrap(), bytes.len() - 8);
    bytes[checksum_offset] ^= 1;
    fs::write(&file, &bytes).unwrap();
    assert!(format!("{:#}", History::read(file.path()).unwrap_err()).contains("it is damaged"));
    fs::write(&file, &bytes[..checksum_offset]).unwrap();
    assert_eq!(summarize_histories(vec![History::read(file.path()).unwrap()]).incomplete_hosts, [0]);
}

#[test]
fn truncated_history_is_valid_up_to_its_last_checksum() {
    let History { mut header, events } = Run::new().history;
    header.id = Some(1);
    let verified_text = format!("{}\n{}\n", serde_json::json!(header), serde_json::json!(events[0]));
    let mut checksum = flate2::Crc::new();
    checksum.update(verified_text.as_bytes());
    let [checksum_line, last_line] =
        [&Event::Checksum(checksum.sum()), &events[1]].map(|event| serde_json::json!(event));
    let text = format!("{verified_text}{checksum_line}\n{last_line}\n");
    let read_history = |text: &str, zero_count: usize| {
        let (mut encoder, file) =
            (GzEncoder::new(Vec::new(), Compression::fast()), tempfile::NamedTempFile::new().unwrap());
        encoder.write_all(text.as_bytes()).and_then(|()| encoder.flush()).unwrap();
        fs::write(&file, [&encoder.get_ref()[..], &vec![0; zero_count]].concat()).unwrap();
        History::read(file.path())
    };
    for zero_count in [0, 4096] {
        assert_eq!(read_history(&text, zero_count).unwrap().events, events[..1]);
    }
    let error = read_history(&text.replacen("100000", "100001", 1), 0).unwrap_err();
    assert!(format!("{error:#}").contains("the checksum in line 3 does not match"), "{error:#}");
}

fn write_history(path: &Path, history: &History) {
    let mut encoder = GzEncoder::new(fs::File::create(path).unwrap(), Compression::fast());
    writeln!(encoder, "{}", serde_json::json!(history.header)).unwrap();
    history.events.iter().for_each(|event| writeln!(encoder, "{}", serde_json::json!(event)).unwrap());
    encoder.finish().unwrap();
}

#[test]
fn failed_run_has_the_violations_of_its_history() {
    let (mut run, directory) = (Run::new(), tempfile::tempdir().unwrap());
    run.history.events.retain(|event| *event != Event::Finished);
    run.add_exit(6);
    let summary = run.summarize();
    let (name, validators, mode) = (summary.name, summary.validators, summary.mode);
    let failure =
        Failure { name, validators, mode, seed: None, message: "interrupted".into(), violations: Vec::new() };
    failure.write(directory.path()).unwrap();
    write_history(&directory.path().join("history-0-0.jsonl.gz"), &run.history);
    fs::write(directory.path().join("history-1-0.jsonl.gz"), "").unwrap();
    let failures = read_run_set(&[directory.path().into()], 1).unwrap().failures;
    assert_eq!(summary.violations[0].promise, "availability");
    assert_eq!(failures, [Failure { violations: summary.violations, ..failure }]);
}

#[test]
fn summary_of_a_prefix_does_not_cover_the_whole_history() {
    for id in [None, Some(1)] {
        let (mut run, directory) = (Run::new(), tempfile::tempdir().unwrap());
        run.history.header.id = id;
        run.history.events.retain(|event| *event != Event::Finished);
        let read_with_history = |history: &History| {
            write_history(&directory.path().join("history-0-0.jsonl.gz"), history);
            read_run_set(&[directory.path().into()], 1)
        };
        write_run(directory.path(), &run.summarize()).unwrap();
        let prefix = run.history.clone();
        read_with_history(&prefix).unwrap();
        run.add_exit(6);
        assert!(read_with_history(&run.history).err().unwrap().to_string().contains("no summary covers"));
        write_run(directory.path(), &run.summarize()).unwrap();
        read_with_history(&run.history).and_then(|_| read_with_history(&prefix)).unwrap();
    }
}

#[test]
fn summary_does_not_cover_an_audit_without_an_id_that_finds_a_loss() {
    let (mut run, directory) = (Run::new(), tempfile::tempdir().unwrap());
    let summary = tiercert_report::results::Summary { chain_id: None, ..run.summarize() };
    write_run(directory.path(), &summary).unwrap();
    write_history(&directory.path().join("history-0-0.jsonl.gz"), &run.history);
    for (height, is_covered) in [(4, true), (3, false)] {
        run.shorten_disk(1, height);
        let mut audit = run.history.clone();
        audit.events.retain(|event| matches!(event, Event::Disk { .. }));
        write_history(&directory.path().join("history-0-1.jsonl.gz"), &audit);
        let error = read_run_set(&[directory.path().into()], 1).err();
        assert_eq!(error.map(|error| error.to_string().contains("P4")), (!is_covered).then_some(true));
    }
}

//! Reading histories: truncated, foreign, released and oversized ones.

use std::{fs, io::Write, path::Path};

use flate2::{Compression, write::GzEncoder};
use tiercert_bench::{Recording, history::History, summarize};

use crate::support::Run;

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

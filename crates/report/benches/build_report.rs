//! Times `bench report` on 210 synthetic runs of 3,000 rounds: reading the runs, and writing the report.

#![forbid(unsafe_code)]

#[path = "../tests/report/support.rs"]
mod support;

use std::time::Instant;

use tiercert_report::{Criteria, RunSet, write_report, write_run};

fn main() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    for (index, run) in support::create_sweep(10, 3000).iter().enumerate() {
        write_run(&directory.path().join(index.to_string()), run)?;
    }
    for _ in 0..5 {
        let start_time = Instant::now();
        let run_set = RunSet::read(&[directory.path().into()])?;
        let read_duration = start_time.elapsed();
        write_report(
            directory.path(),
            &run_set,
            Criteria { current_validators: 500, target_p99_ms: 1000.0 },
        )?;
        println!(
            "{} runs: {:.2?}, of which {read_duration:.2?} for reading",
            run_set.runs.len(),
            start_time.elapsed()
        );
    }
    Ok(())
}

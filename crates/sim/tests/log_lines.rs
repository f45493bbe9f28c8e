//! What validators log about the quorum margin. The subscriber is global, so these tests have their own executable.

use std::{cell::RefCell, io, sync::Once};

use tiercert_sim::{Config, ProcessId, SECOND, Simulation, Traffic, Violation};
use tiercert_types::Parameters;

thread_local! {
    static LOG: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

struct ThreadLog;

impl io::Write for ThreadLog {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        LOG.with_borrow_mut(|log| log.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the lines about the margin that this thread's simulation has logged since the last call.
fn take_margin_lines() -> Vec<String> {
    let text = String::from_utf8(LOG.take()).unwrap();
    text.lines().filter(|line| line.contains("margin")).map(str::to_owned).collect()
}

fn start_cluster(validator_count: usize, joiner_count: usize) -> Result<Simulation, Violation> {
    static SUBSCRIBER: Once = Once::new();
    SUBSCRIBER.call_once(|| tracing_subscriber::fmt().with_writer(|| ThreadLog).init());
    let regions = (0..validator_count + joiner_count).map(|node| node % 3).collect();
    let mut simulation = Simulation::new(Config { regions, joiner_count, ..Config::new(0) });
    simulation.run_for(10 * SECOND)?;
    take_margin_lines();
    Ok(simulation)
}

#[test]
fn joiner_logs_no_margin_before_its_first_survey() -> Result<(), Violation> {
    for pause_us in [8 * SECOND, 0] {
        let mut simulation = start_cluster(13, 1)?;
        simulation.start_change(&Vec::from_iter(0..14), Parameters::default());
        // Only the joiner logs this line, at its entry into the epoch.
        simulation.wait_until("the joiner is ready", 15 * SECOND, |_| {
            LOG.with_borrow(|log| String::from_utf8_lossy(log).contains("the validator is ready"))
        })?;
        // The joiner's inherited readiness ends before it has an answer.
        simulation.drop_traffic(&Vec::from_iter(0..13), &[13], &Traffic::ALL, pause_us);
        simulation.run_for(pause_us + 10 * SECOND)?;
        let lines = take_margin_lines();
        let is_false = |line: &String| line.contains("quorum_margin=-") || line.contains("quorum_margin=0");
        assert!(!lines.iter().any(is_false), "pause_us {pause_us}: {lines:#?}");
    }
    Ok(())
}

#[test]
fn margin_of_zero_without_a_down_validator_names_the_links() -> Result<(), Violation> {
    let mut simulation = start_cluster(4, 0)?;
    let links: [(ProcessId, ProcessId); 4] = [(0, 1), (1, 0), (2, 3), (3, 2)];
    for (sender, recipient) in links {
        simulation.drop_traffic(&[sender], &[recipient], &Traffic::ALL, u64::MAX);
    }
    simulation.run_for(30 * SECOND)?;
    let mut lines = take_margin_lines();
    lines.retain(|line| line.contains("the quorum margin is 0") && line.contains("down_validators=[]"));
    assert!(!lines.is_empty() && lines.iter().all(|line| line.contains("links between")), "{lines:#?}");
    Ok(())
}

//! `tiercert drain` on running validators.

use rustix::process::Signal;
use tiercert_devnet::is_ready;
use tiercert_types::{DrainState, NotReadyReason, State};

use crate::{
    probes::fetch_metric,
    support::{Process, TestCluster, create_transaction, send_request, wait_for, wait_for_status},
};

/// The verdicts of `drain` on the chain's speed. They are correct whenever the machine or its disk stalls for a second.
const SPEED_VERDICTS: [&str; 6] = [
    "the follower is not ready",
    "sees no recent saved block",
    "a proof or a saved certificate took longer than",
    "finality was so slow",
    "reported that it refused requests",
    "blocks were saved, and at least",
];

/// Returns the first exited process of `spawn_command` whose trial has not ended with one of [`SPEED_VERDICTS`].
/// The simulator, where no stall occurs, requires the first trial on a healthy chain to succeed.
#[track_caller]
pub fn run_undisturbed_trial(spawn_command: impl Fn() -> Process) -> Process {
    wait_for("a trial without a verdict on the speed", || {
        let mut command = spawn_command();
        wait_for("the end of the trial", || command.poll_exit());
        let stderr = command.read_stderr();
        (!SPEED_VERDICTS.iter().any(|verdict| stderr.contains(verdict))).then_some(command)
    })
}

impl TestCluster {
    fn spawn_drain(&self, index: u32, options: &str) -> Process {
        let config = &self.processes.get_layout().validators[&index].config;
        self.workspace.spawn(&format!("drain --config {} {options}", config.display()))
    }

    #[track_caller]
    fn wait_until_resumed(&self, index: u32) {
        wait_for_status(&self.get_api_url(index), |status| {
            assert_ne!(status.drain, Some(DrainState::Drained));
            status.drain.is_none() && status.voting && status.state == State::Ready
        });
    }
}

#[test]
fn one_of_four_validators_drains_and_a_second_one_resumes() {
    let mut cluster = TestCluster::start(4);
    let api_url = cluster.get_api_url(0);
    run_undisturbed_trial(|| cluster.spawn_drain(0, "")).assert_exit(0, "");
    let status = wait_for_status(&api_url, |_| true);
    assert_eq!(
        (status.drain, status.not_ready_reason, status.voting),
        (Some(DrainState::Drained), Some(NotReadyReason::Drained), false)
    );
    assert!(!is_ready(&api_url));
    assert_eq!(fetch_metric(&api_url, "tiercert_draining"), Some(1.0));
    let (code, body) =
        send_request(&format!("{api_url}/v1/transactions"), Some(&create_transaction("refused")));
    assert_eq!(code, 503, "{body}");
    run_undisturbed_trial(|| cluster.spawn_drain(0, "")).assert_exit(0, "");

    cluster.spawn_drain(1, "").assert_exit(1, "has resumed, and is not safe to stop");
    cluster.wait_until_resumed(1);
    cluster.save_transaction(1, "without validator 0");

    cluster.spawn_drain(0, "--undo").assert_exit(0, "");
    cluster.processes.kill(&[1]);
    cluster.save_transaction(0, "without validator 1");
    cluster.spawn_drain(1, "").assert_exit(1, "no validator is running on");
}

#[test]
fn trial_ends_with_its_command_with_an_undo_and_with_the_validator() {
    let mut cluster = TestCluster::start(4);
    let start_trial = |cluster: &TestCluster| {
        let command = cluster.spawn_drain(0, "");
        wait_for_status(&cluster.get_api_url(0), |status| status.drain == Some(DrainState::Draining));
        command
    };
    let command = start_trial(&cluster);
    cluster.save_transaction(0, "during the trial");
    command.send_signal(Signal::KILL);
    cluster.wait_until_resumed(0);

    let mut command = start_trial(&cluster);
    cluster.spawn_drain(0, "--undo").assert_exit(0, "");
    command.assert_exit(1, "the drain was cancelled");
    cluster.wait_until_resumed(0);

    let mut command = start_trial(&cluster);
    cluster.processes.kill(&[0]);
    command.assert_exit(1, "the validator has stopped");
    cluster.restart(&[0]);
    cluster.wait_until_resumed(0);
    cluster.spawn_drain(0, "--undo").assert_exit(0, "");
}

//! `tiercert drain` on running validators.

use rustix::process::Signal;
use tiercert_devnet::is_ready;
use tiercert_types::{DrainState, NotReadyReason, State};

use crate::{
    probes::fetch_metric,
    support::{Process, TestCluster, create_transaction, send_request, wait_for_status},
};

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
    cluster.spawn_drain(0, "").assert_exit(0, "");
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
    cluster.spawn_drain(0, "").assert_exit(0, "");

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

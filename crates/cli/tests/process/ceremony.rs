//! `epoch propose`, `approve` and `status`, and the key ceremony on real processes.

use tiercert_dkg::{CeremonyStatus, Step};

use crate::support::{TestCluster, wait_for};

fn format_connection(cluster: &TestCluster) -> String {
    format!("--genesis genesis.json --endpoint {}", cluster.get_api_url(0))
}

fn format_approval(cluster: &TestCluster, file: &str, index: u32) -> String {
    format!(
        "epoch approve {file} --config {}",
        cluster.processes.get_layout().validators[&index].config.display()
    )
}

fn wait_for_change(cluster: &TestCluster, condition: impl Fn(&CeremonyStatus) -> bool) -> CeremonyStatus {
    let arguments = format!("epoch status --json {}", format_connection(cluster));
    wait_for("the status of the change", || {
        Some(serde_json::from_str(&cluster.workspace.run(&arguments)).unwrap()).filter(&condition)
    })
}

fn restart_all(cluster: &mut TestCluster) {
    cluster.processes.kill(&[0, 1, 2, 3]);
    cluster.restart(&[0, 1, 2, 3]);
    cluster.wait_until_saving();
}

#[test]
fn approvals_outlast_a_restart_and_a_stalled_ceremony_names_the_absent_validator() {
    let mut cluster = TestCluster::start(4);
    let connection = format_connection(&cluster);
    let summary =
        cluster.workspace.run(&format!("epoch propose --out wide.json --set share_width=40 {connection}"));
    assert!(summary.contains("share_width: 1 -> 40"), "{summary}");
    cluster.workspace.run(&format!("epoch propose --out rival.json {connection}"));
    cluster.workspace.run(&(format_approval(&cluster, "wide.json", 3) + " --dry-run"));
    (0..2).for_each(|index| drop(cluster.workspace.run(&format_approval(&cluster, "wide.json", index))));
    restart_all(&mut cluster);
    wait_for_change(&cluster, |status| {
        status.proposals.first().is_some_and(|proposal| proposal.approvers.len() == 2)
    });
    cluster
        .workspace
        .spawn(&format_approval(&cluster, "rival.json", 0))
        .assert_exit(1, "the next change needs 2");

    cluster.processes.kill(&[3]);
    cluster.workspace.run(&format_approval(&cluster, "wide.json", 2));
    wait_for_change(&cluster, |status| {
        status
            .change
            .as_ref()
            .is_some_and(|change| change.step == Step::Attest && change.waiting_for.len() == 1)
    });
    let text = cluster.workspace.run(&format!("epoch status {connection}"));
    assert!(text.contains("lacks at least 1 of its attestations.\nWaiting for validator 3 at "), "{text}");
    cluster.save_transaction(0, "during the change");
}

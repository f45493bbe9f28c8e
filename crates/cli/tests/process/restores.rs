//! Restores and moves of data directories, as `docs/recovery.md` describes them.

use std::{fs, path::PathBuf, process::Command};

use tiercert_devnet::fetch_status;
use tiercert_types::VoteLogState;

use crate::support::{TestCluster, assert_retained, wait_for, wait_for_status};

const ALL: [u32; 4] = [0, 1, 2, 3];

fn get_data_directory(cluster: &TestCluster, index: u32) -> PathBuf {
    cluster.processes.get_layout().validators[&index].data_dir.clone()
}

fn create_backup(cluster: &TestCluster, index: u32) {
    let path = get_data_directory(cluster, index);
    assert!(
        Command::new("cp")
            .arg("-a")
            .arg(&path)
            .arg(path.with_extension("backup"))
            .status()
            .unwrap()
            .success()
    );
}

fn restore_backup(cluster: &TestCluster, index: u32) {
    let path = get_data_directory(cluster, index);
    fs::remove_dir_all(&path).unwrap();
    fs::rename(path.with_extension("backup"), path).unwrap();
}

fn format_command(cluster: &TestCluster, command: &str, index: u32) -> String {
    format!("{command} --config {}", cluster.processes.get_layout().validators[&index].config.display())
}

#[track_caller]
fn wait_for_vote_log(cluster: &TestCluster, index: u32, expected: VoteLogState) {
    wait_for_status(&cluster.get_api_url(index), |status| status.vote_log == Some(expected));
}

/// Waits for the warning of validator `index` about a halt, and checks that it still does not vote.
#[track_caller]
fn assert_halted(cluster: &TestCluster, index: u32, expected_advice: &str) {
    wait_for("the warning about a halt", || {
        let log = cluster.read_log(index);
        log.lines()
            .any(|line| line.contains("finality is halted") && line.contains(expected_advice))
            .then_some(())
    });
    assert!(!wait_for_status(&cluster.get_api_url(index), |_| true).voting);
}

/// The backups are current, so no peer can show that they are old.
#[test]
fn restores_in_turn_wait_during_a_halt_and_then_continue_the_original_chain() {
    let mut cluster = TestCluster::start(4);
    let proof = cluster.save_transaction(0, "before");
    cluster.processes.kill(&ALL);
    [0, 1].into_iter().for_each(|index| create_backup(&cluster, index));

    restore_backup(&cluster, 0);
    cluster.restart(&[0, 1, 2]);
    assert_halted(&cluster, 0, "tiercert mark-current");
    wait_for_vote_log(&cluster, 0, VoteLogState::Copy);
    let status = wait_for_status(&cluster.get_api_url(1), |status| status.voting);
    assert_eq!(status.vote_log, Some(VoteLogState::Unconfirmed));
    cluster.restart(&[3]);
    wait_for_vote_log(&cluster, 0, VoteLogState::Confirmed);

    cluster.processes.kill(&[1]);
    restore_backup(&cluster, 1);
    cluster.restart(&[1]);
    ALL.into_iter().for_each(|index| wait_for_vote_log(&cluster, index, VoteLogState::Confirmed));

    // After a power cut, every certificate needs both restored validators.
    cluster.processes.kill(&ALL);
    cluster.restart(&[0, 1, 2]);
    cluster.save_transaction(0, "after");
    (0..3).for_each(|index| assert_retained(&cluster.get_api_url(index), &proof));
}

#[test]
fn chain_whose_directories_are_all_moved_halts_until_they_are_marked_current() {
    let mut cluster = TestCluster::start(4);
    let proof = cluster.save_transaction(0, "before");
    // One that starts late may not have voted yet, and `mark-current` rightly refuses a log without a vote.
    ALL.into_iter().for_each(|index| wait_for_vote_log(&cluster, index, VoteLogState::Confirmed));
    cluster.processes.kill(&ALL);
    for index in ALL {
        create_backup(&cluster, index);
        restore_backup(&cluster, index);
    }
    // Two validators start once on an incomplete copy, which is then completed.
    let get_log_paths = |cluster: &TestCluster, index| {
        ["active.log", "../held.log"].map(|name| get_data_directory(cluster, index).join(name))
    };
    for index in [0, 1] {
        let [active, held] = get_log_paths(&cluster, index);
        fs::rename(&active, &held).unwrap();
        cluster.restart(&[index]);
        wait_for_vote_log(&cluster, index, VoteLogState::Lost);
        cluster.processes.kill(&[index]);
        fs::copy(held, active).unwrap();
    }
    cluster.restart(&ALL);
    ALL.into_iter().for_each(|index| assert_halted(&cluster, index, "tiercert mark-current"));
    for index in 0..3 {
        cluster.processes.kill(&[index]);
        cluster.workspace.run(&format_command(&cluster, "mark-current", index));
        cluster.restart(&[index]);
    }
    cluster.save_transaction(3, "after");
    ALL.into_iter().for_each(|index| assert_retained(&cluster.get_api_url(index), &proof));
}

#[test]
fn log_that_is_marked_restored_or_lost_never_resumes_and_says_so() {
    let mut cluster = TestCluster::start(4);
    cluster.workspace.spawn(&format_command(&cluster, "mark-restored", 0)).assert_exit(1, "locked");
    cluster.processes.kill(&ALL);
    cluster.workspace.run(&format_command(&cluster, "mark-restored", 0));
    fs::remove_file(get_data_directory(&cluster, 1).join("active.log")).unwrap();
    cluster.workspace.spawn(&format_command(&cluster, "mark-current", 1)).assert_exit(2, "it is not current");
    cluster.restart(&ALL);
    assert_halted(&cluster, 0, "tiercert mark-current");
    assert_halted(&cluster, 1, "the vote log is lost");
    wait_for_vote_log(&cluster, 0, VoteLogState::Copy);
    wait_for_vote_log(&cluster, 1, VoteLogState::Lost);
}

/// A rename hides the disk's log, as an unmount does. No start can tell that log from a rolled-back one.
#[test]
fn restore_mark_on_a_mount_point_applies_to_the_disk_until_it_recovers() {
    let mut cluster = TestCluster::start(4);
    let path = get_data_directory(&cluster, 0);
    wait_for_vote_log(&cluster, 0, VoteLogState::Confirmed);
    cluster.processes.kill(&ALL);
    create_backup(&cluster, 0);
    fs::rename(&path, path.with_extension("disk")).unwrap();
    fs::rename(path.with_extension("backup"), &path).unwrap();
    cluster.workspace.run(&format_command(&cluster, "mark-restored", 0));
    fs::remove_dir_all(&path).and_then(|()| fs::rename(path.with_extension("disk"), &path)).unwrap();
    let start_without_peers = |cluster: &mut TestCluster| {
        cluster.restart(&[0]);
        wait_for_status(&cluster.get_api_url(0), |status| status.vote_log.is_some()).vote_log
    };
    assert_eq!(start_without_peers(&mut cluster), Some(VoteLogState::Copy));

    cluster.restart(&[1, 2, 3]);
    wait_for_vote_log(&cluster, 0, VoteLogState::Confirmed);
    cluster.processes.kill(&ALL);
    assert_eq!(start_without_peers(&mut cluster), Some(VoteLogState::Unconfirmed));
}

/// Runs validator 0 on an empty directory until it has recovered, and starts it on its original one while no other
/// validator runs. A rename hides the files and keeps their identity, as a mount does.
fn start_on_remounted_disk(cluster: &mut TestCluster) -> Option<VoteLogState> {
    let path = get_data_directory(cluster, 0);
    wait_for_vote_log(cluster, 0, VoteLogState::Confirmed);
    cluster.processes.kill(&[0]);
    fs::rename(&path, path.with_extension("backup")).and_then(|()| fs::create_dir(&path)).unwrap();
    cluster.restart(&[0]);
    wait_for_vote_log(cluster, 0, VoteLogState::Confirmed);
    cluster.processes.kill(&ALL);
    restore_backup(cluster, 0);
    cluster.restart(&[0]);
    wait_for_status(&cluster.get_api_url(0), |status| status.vote_log.is_some()).vote_log
}

#[test]
fn remounted_disk_waits_during_a_halt_and_then_recovers() {
    let mut cluster = TestCluster::start(4);
    let proof = cluster.save_transaction(0, "before");
    assert_eq!(start_on_remounted_disk(&mut cluster), Some(VoteLogState::Copy));
    cluster.processes.kill(&[0]);
    cluster.workspace.spawn(&format_command(&cluster, "mark-current", 0)).assert_exit(2, "a later vote log");
    cluster.restart(&[0, 1, 2]);
    // The advice differs if a peer shows a vote from the mount point, which makes the log `lost`.
    assert_halted(&cluster, 0, "");
    cluster.restart(&[3]);
    wait_for_vote_log(&cluster, 0, VoteLogState::Confirmed);

    cluster.processes.kill(&ALL);
    cluster.restart(&[0, 1, 2]);
    cluster.save_transaction(0, "after");
    assert_retained(&cluster.get_api_url(0), &proof);
}

/// Without a writable `floor_file`, a run on another directory would leave no trace that a start can read.
#[test]
fn remounted_disk_stays_current_without_a_writable_floor_file() {
    const ADVICE: &str = "set `floor_file` to a writable path";
    let mut cluster = TestCluster::start(4);
    let proof = cluster.save_transaction(0, "before");
    wait_for_vote_log(&cluster, 0, VoteLogState::Confirmed);
    for validator in cluster.processes.get_layout().validators.values() {
        let config = fs::read_to_string(&validator.config).unwrap();
        fs::write(&validator.config, format!("floor_file = \"missing/floor\"\n{config}")).unwrap();
    }
    let assert_refused = |cluster: &TestCluster| {
        let mut process = cluster.workspace.spawn(&format_command(cluster, "node", 0));
        wait_for("the exit", || {
            let is_voting = fetch_status(&cluster.get_api_url(0)).is_some_and(|status| status.voting);
            assert!(!is_voting, "the validator votes, and the old log passes for current");
            process.poll_exit()
        });
        process.assert_exit(1, ADVICE);
    };
    let path = get_data_directory(&cluster, 0);
    cluster.processes.kill(&[0]);
    create_backup(&cluster, 0);
    fs::rename(&path, path.with_extension("disk")).and_then(|()| fs::create_dir(&path)).unwrap();
    (0..2).for_each(|_| assert_refused(&cluster));
    restore_backup(&cluster, 0);
    assert_refused(&cluster);
    cluster.workspace.spawn(&format_command(&cluster, "mark-current", 0)).assert_exit(1, ADVICE);
    assert_refused(&cluster);

    // Intact logs need no floor file, also to end a halt.
    cluster.processes.kill(&ALL);
    fs::remove_dir_all(&path).and_then(|()| fs::rename(path.with_extension("disk"), &path)).unwrap();
    cluster.restart(&[0, 1, 2]);
    cluster.save_transaction(0, "after");
    assert_retained(&cluster.get_api_url(0), &proof);
    assert!(cluster.read_log(0).contains(ADVICE));

    cluster.restart(&[3]);
    fs::create_dir(cluster.processes.get_layout().validators[&0].config.with_file_name("missing")).unwrap();
    assert_eq!(start_on_remounted_disk(&mut cluster), Some(VoteLogState::Copy));
}

#[test]
fn wrong_or_unreadable_floor_file_stops_the_start_and_is_not_written() {
    let mut cluster = TestCluster::start(4);
    cluster.processes.kill(&[0]);
    let config_path = cluster.processes.get_layout().validators[&0].config.clone();
    let (config, key_path) =
        (fs::read_to_string(&config_path).unwrap(), config_path.with_file_name("vote.key"));
    let key = fs::read(&key_path).unwrap();
    std::os::unix::fs::symlink("data", config_path.with_file_name("link")).unwrap();
    fs::create_dir(config_path.with_file_name("other")).unwrap();
    let cases = [
        ("vote.key/floor", 1),
        ("vote.key", 2),
        ("data/lock", 2),
        ("link/floor", 2),
        ("other/../data/floor", 2),
    ];
    for (floor_file, exit_code) in cases {
        fs::write(&config_path, format!("floor_file = \"{floor_file}\"\n{config}")).unwrap();
        cluster.workspace.spawn(&format_command(&cluster, "node", 0)).assert_exit(exit_code, "floor_file");
    }
    assert_eq!(fs::read(key_path).unwrap(), key);
}

#[test]
fn start_without_a_vote_leaves_an_earlier_copy_current() {
    let mut cluster = TestCluster::start(4);
    wait_for_vote_log(&cluster, 0, VoteLogState::Confirmed);
    cluster.processes.kill(&ALL);
    create_backup(&cluster, 0);
    let mut process = cluster.workspace.spawn(&format_command(&cluster, "node", 0));
    wait_for_vote_log(&cluster, 0, VoteLogState::Unconfirmed);
    // The exit syncs the log.
    process.send_signal(rustix::process::Signal::INT);
    process.assert_exit(0, "");
    restore_backup(&cluster, 0);
    cluster.workspace.run(&format_command(&cluster, "mark-current", 0));
    cluster.restart(&[0, 1, 2]);
    cluster.save_transaction(0, "after");
}

#[test]
fn mark_restored_warns_of_an_unreadable_floor_file() {
    let mut cluster = TestCluster::start(4);
    cluster.processes.kill(&ALL);
    let config_path = cluster.processes.get_layout().validators[&0].config.clone();
    fs::create_dir(config_path.with_file_name("unreadable")).unwrap();
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, format!("floor_file = \"unreadable\"\n{config}")).unwrap();
    let command = format_command(&cluster, "mark-restored", 0);
    cluster.workspace.spawn(&command).assert_exit(0, "only this data directory is marked");
}

/// See journal/bug-last-directory-inherits-restore-mark.md.
#[test]
#[should_panic(expected = "the last data directory counts as a copy")]
fn last_directory_that_replaces_a_marked_backup_is_current() {
    let mut cluster = TestCluster::start(4);
    let path = get_data_directory(&cluster, 0);
    wait_for_vote_log(&cluster, 0, VoteLogState::Confirmed);
    cluster.processes.kill(&ALL);
    create_backup(&cluster, 0);
    fs::rename(&path, path.with_extension("last")).unwrap();
    fs::rename(path.with_extension("backup"), &path).unwrap();
    cluster.workspace.run(&format_command(&cluster, "mark-restored", 0));
    cluster.restart(&[0]);
    wait_for_vote_log(&cluster, 0, VoteLogState::Copy);
    cluster.processes.kill(&[0]);
    fs::remove_dir_all(&path).and_then(|()| fs::rename(path.with_extension("last"), &path)).unwrap();
    cluster.restart(&[0]);
    let status = wait_for_status(&cluster.get_api_url(0), |status| status.vote_log.is_some());
    assert_ne!(status.vote_log, Some(VoteLogState::Copy), "the last data directory counts as a copy");
}

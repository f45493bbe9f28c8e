//! Damaged logs and failed writes. `crates/storage/src/format.rs` describes the frames that these tests edit.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::FileExt,
    path::PathBuf,
    process::Command,
};

use rustix::process::{Resource, Rlimit, Signal, prlimit};
use tiercert_devnet::is_ready;
use tiercert_types::{Height, ValidatorIndex, VoteKind, development::Faults};

use crate::{
    probes::{fetch_metric, get_time_ms},
    support::{
        Process, TestCluster, assert_retained, create_transaction, fetch_json, send_request, wait_for,
        wait_for_status,
    },
};

const FIRST_FRAME_OFFSET: usize = 1024;
const FRAME_HEADER_BYTES: usize = 64;
const ENTRY_TAG_OFFSET: usize = 16;
const VOTE_TAG: u8 = 0;
const FINAL_TAG: u8 = 8;
/// A library whose `fdatasync` hangs once the working directory has a file named `hang`.
const HANGING_SYNC_SOURCE: &str = r#"
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    while (access("hang", F_OK) == 0) sleep(1);
    return syscall(SYS_fdatasync, descriptor);
}
"#;

fn get_data_directory(cluster: &TestCluster, index: u32) -> PathBuf {
    cluster.processes.get_layout().validators[&index].data_dir.clone()
}

/// Rewrites `active.log` of a stopped validator.
fn edit_log(cluster: &TestCluster, index: u32, edit: impl FnOnce(&mut Vec<u8>)) {
    let path = get_data_directory(cluster, index).join("active.log");
    let mut log = fs::read(&path).unwrap();
    edit(&mut log);
    fs::write(path, log).unwrap();
}

/// Flips one bit in each copy of `payload` in the log of a stopped validator.
fn flip_payload_bits(cluster: &TestCluster, index: u32, payload: &str) {
    edit_log(cluster, index, |log| {
        let offsets: Vec<_> =
            (0..log.len()).filter(|&offset| log[offset..].starts_with(payload.as_bytes())).collect();
        assert!(!offsets.is_empty(), "the log of validator {index} lacks the payload");
        offsets.into_iter().for_each(|offset| log[offset] ^= 1);
    });
}

/// Returns the offset of each frame, and the offset after the last one.
fn list_frame_offsets(log: &[u8]) -> (Vec<usize>, usize) {
    let (mut offsets, mut end) = (Vec::new(), FIRST_FRAME_OFFSET);
    while let Some(header) = log.get(end..end + FRAME_HEADER_BYTES).filter(|bytes| !bytes.ends_with(&[0, 0]))
    {
        offsets.push(end);
        let payload_length = u32::from_le_bytes(header[4..8].try_into().unwrap()) as usize;
        end += FRAME_HEADER_BYTES + payload_length.next_multiple_of(FRAME_HEADER_BYTES);
    }
    (offsets, end)
}

/// If a torn tail counted as lost state, no validator would vote again.
#[test]
fn a_torn_tail_on_every_disk_is_cut_and_the_chain_resumes() {
    let mut cluster = TestCluster::start(4);
    let (proof, indices) = (cluster.save_transaction(0, "before"), [0, 1, 2, 3]);
    cluster.processes.kill(&indices);
    for (index, torn_length) in indices.into_iter().zip([1, 17, 40, 62]) {
        edit_log(&cluster, index, |log| {
            let (offsets, end) = list_frame_offsets(log);
            let last_offset = *offsets.last().unwrap();
            log.resize(end, 0);
            log.extend_from_within(last_offset..last_offset + torn_length);
        });
    }
    cluster.restart(&indices);
    cluster.save_transaction(1, "after");
    indices.iter().for_each(|&index| assert_retained(&cluster.get_api_url(index), &proof));
}

#[test]
fn a_flipped_bit_in_the_last_vote_suspends_voting_until_t_peers_answer() {
    let mut cluster = TestCluster::start(4);
    let proof = cluster.save_transaction(0, "before");
    cluster.processes.kill(&[0, 1]);
    edit_log(&cluster, 0, |log| {
        let mut tag_offsets = list_frame_offsets(log).0.into_iter().map(|offset| offset + ENTRY_TAG_OFFSET);
        let tag_offset = tag_offsets.rfind(|&offset| log[offset] == VOTE_TAG).unwrap();
        log[tag_offset + 1] ^= 1;
    });
    // With an intact log, validator 0 would complete the quorum.
    cluster.restart(&[0]);
    wait_for_status(&cluster.get_api_url(0), |_| true);
    cluster.assert_stalled(2);
    assert!(!wait_for_status(&cluster.get_api_url(0), |_| true).voting);

    cluster.restart(&[1]);
    cluster.wait_until_saving();
    cluster.processes.kill(&[3]);
    assert!(cluster.save_transaction(0, "after").finality.preliminary.signers.contains(0));
    assert_retained(&cluster.get_api_url(0), &proof);
}

#[test]
fn a_flipped_bit_in_an_old_block_is_never_served_and_is_repaired_from_peers() {
    const PAYLOAD: &str = "the payload that gets a flipped bit";
    let mut cluster = TestCluster::start(4);
    let (api_url, height) =
        (cluster.get_api_url(0), cluster.save_transaction(0, PAYLOAD).finality.header.height);
    let block_url = format!("{api_url}/v1/blocks/{height}");
    let expected_block = fetch_json(&block_url);
    wait_for_status(&api_url, |status| status.saved_height > height + 5);
    let restart_alone = |cluster: &mut TestCluster| {
        cluster.restart(&[0]);
        wait_for_status(&api_url, |_| true);
        send_request(&block_url, None)
    };

    cluster.processes.kill(&[0, 1, 2, 3]);
    flip_payload_bits(&cluster, 0, PAYLOAD);
    assert_eq!(restart_alone(&mut cluster).0, 503);

    cluster.restart(&[1, 2, 3]);
    let repaired =
        wait_for("the repair", || Some(send_request(&block_url, None)).filter(|(code, _)| *code != 503));
    assert_eq!(repaired, (200, expected_block));

    // With exactly t validators, a further block shows that validator 0 has synced the repair.
    cluster.wait_until_saving();
    cluster.processes.kill(&[3]);
    cluster.save_transaction(0, "after");
    cluster.processes.kill(&[0, 1, 2]);
    assert_eq!(restart_alone(&mut cluster), repaired);
}

#[test]
fn a_final_transaction_in_a_damaged_block_is_never_expired_missing_or_pooled_again() {
    const PAYLOAD: &str = "the payment that gets a flipped bit";
    let mut cluster = TestCluster::start_with(4, |spec| {
        spec.block_interval_ms = 100;
        spec.validators[0].faults = Faults { delay_ms: 150, ..Faults::default() };
    });
    cluster.set_faults(0, &Faults::default());
    let api_url = cluster.get_api_url(0);
    let submit_url = format!("{api_url}/v1/transactions?wait=saved&timeout_ms=500");
    // Each of these blocks takes a round trip to repair. Every other one, so that no answer covers two.
    for _ in 0..12 {
        send_request(&format!("{api_url}/v1/transactions"), Some(&create_transaction(PAYLOAD)));
        cluster.wait_for_blocks(0, 2);
    }
    // One transaction has expired by the restart, and one has not.
    let payments = [2000, 100_000].map(|lifetime_ms| {
        let mut transaction = create_transaction(PAYLOAD);
        wait_for("a proof", || {
            transaction["expires_at_ms"] = (get_time_ms() + lifetime_ms).into();
            let (code, proof) =
                send_request(&format!("{api_url}/v1/transactions?wait=saved"), Some(&transaction));
            (code == 200).then(|| (transaction.clone(), proof))
        })
    });
    let get_height = |proof: &serde_json::Value| proof["finality"]["header"]["height"].as_u64().unwrap();
    wait_for_status(&api_url, |status| status.saved_height > get_height(&payments[1].1) + 22);
    cluster.processes.kill(&[0]);
    flip_payload_bits(&cluster, 0, PAYLOAD);
    cluster.restart(&[0]);
    wait_for_status(&api_url, |_| true);

    wait_for("all proofs from a ready validator", || {
        let mut is_repaired = is_ready(&api_url);
        for (transaction, proof) in &payments {
            let lookup_url = format!("{api_url}/v1/transactions/{}", proof["id"].as_str().unwrap());
            for (code, body) in
                [send_request(&submit_url, Some(transaction)), send_request(&lookup_url, None)]
            {
                assert!(matches!(code, 200 | 503 | 504), "{code}: {body}");
                assert!(code != 200 || get_height(&body) == get_height(proof), "{body}");
                is_repaired &= code == 200;
            }
        }
        assert_eq!(fetch_metric(&api_url, "tiercert_pool_transactions").unwrap_or(0.0), 0.0);
        is_repaired.then_some(())
    });
    assert!(cluster.read_log(0).contains("recent blocks are damaged"));
    cluster.processes.kill(&[3]);
    cluster.save_transaction(0, "after");
}

/// Flips one bit at `offset` of the first `Final` frame in `active.log` of a running validator.
fn flip_final_frame_bit(cluster: &TestCluster, index: u32, offset: usize) {
    let path = get_data_directory(cluster, index).join("active.log");
    let log = fs::read(&path).unwrap();
    let is_final = |frame_offset: &usize| log[frame_offset + ENTRY_TAG_OFFSET] == FINAL_TAG;
    let offset = list_frame_offsets(&log).0.into_iter().find(is_final).unwrap() + offset;
    File::options().write(true).open(path).unwrap().write_all_at(&[log[offset] ^ 1], offset as u64).unwrap();
}

/// A step of the scrub may also store the damage, but hardly on all four validators.
#[test]
fn a_stop_stores_the_damage_that_a_read_has_just_found() {
    // After the checksum and the position: the number of ranges, and the range 1..2.
    const DAMAGED_OFFSET: usize = 12;
    let expected_bytes = [&1u32.to_le_bytes()[..], &1u64.to_le_bytes(), &2u64.to_le_bytes()].concat();
    let mut cluster = TestCluster::start(4);
    (0..4).for_each(|index| {
        drop(wait_for_status(&cluster.get_api_url(index), |status| status.saved_height > 5))
    });
    cluster.processes.kill_all();
    for index in 0..4 {
        let (api_url, config) =
            (cluster.get_api_url(index), &cluster.processes.get_layout().validators[&index].config);
        let mut process = cluster.workspace.spawn(&format!("node --config {}", config.display()));
        wait_for_status(&api_url, |_| true);
        flip_final_frame_bit(&cluster, index, FRAME_HEADER_BYTES + 6);
        assert_eq!(send_request(&format!("{api_url}/v1/blocks/1"), None).0, 503);
        process.send_signal(Signal::INT);
        process.assert_exit(0, "");
        let progress = fs::read(get_data_directory(&cluster, index).join("scrub.progress")).unwrap();
        assert!(progress[DAMAGED_OFFSET..].starts_with(&expected_bytes), "{progress:?}");
    }
}

/// Every copy is damaged, so no repair ends the pause.
#[test]
fn store_votes_pause_from_the_detection_of_damage_until_the_block_is_readable_again() {
    let cluster = TestCluster::start(4);
    let api_urls = [0, 1, 2, 3].map(|index| cluster.get_api_url(index));
    let flip_bits = || (0..4).for_each(|index| flip_final_frame_bit(&cluster, index, FRAME_HEADER_BYTES + 6));
    api_urls.iter().for_each(|api_url| drop(wait_for_status(api_url, |status| status.saved_height > 25)));
    flip_bits();
    api_urls
        .iter()
        .for_each(|api_url| assert_eq!(send_request(&format!("{api_url}/v1/blocks/1"), None).0, 503));
    let heights = api_urls.iter().map(|api_url| wait_for_status(api_url, |_| true).preliminary_height);
    let height = heights.max().unwrap();
    assert!(wait_for_status(&api_urls[0], |status| status.full_height > height + 10).saved_height <= height);

    flip_bits();
    cluster.save_transaction(0, "after");
}

#[test]
fn damage_to_every_active_log_is_found_in_time_for_a_restart_of_all() {
    let (mut cluster, indices) = (TestCluster::start(4), [0, 1, 2, 3]);
    let proof = cluster.save_transaction(0, "before");
    cluster.wait_for_blocks(0, 20);
    (0..2).for_each(|index| flip_final_frame_bit(&cluster, index, ENTRY_TAG_OFFSET + 1));
    (2..4).for_each(|index| fs::remove_file(get_data_directory(&cluster, index).join("active.log")).unwrap());
    for index in indices {
        wait_for("the new segment", || {
            cluster.read_log(index).contains("continued in a new file").then_some(())
        });
    }
    cluster.processes.kill(&indices);
    cluster.restart(&indices);
    cluster.save_transaction(1, "after");
    indices.iter().for_each(|&index| assert_retained(&cluster.get_api_url(index), &proof));
}

#[test]
fn a_hung_disk_is_logged_and_does_not_prevent_the_exit() {
    let mut cluster = TestCluster::start(4);
    fs::write(cluster.workspace.get_path("hang.c"), HANGING_SYNC_SOURCE).unwrap();
    let mut process =
        cluster.restart_in_shell(0, "cc -shared -fPIC -o hang.so hang.c && export LD_PRELOAD=./hang.so");
    fs::write(cluster.workspace.get_path("hang"), "").unwrap();
    wait_for("the warning", || process.read_stderr().contains("the disk does not respond").then_some(()));
    process.send_signal(Signal::TERM);
    process.assert_exit(1, "");
}

#[test]
fn a_hung_disk_leaves_no_stale_status() {
    let mut cluster = TestCluster::start(4);
    fs::write(cluster.workspace.get_path("hang.c"), HANGING_SYNC_SOURCE).unwrap();
    let _process =
        cluster.restart_in_shell(0, "cc -shared -fPIC -o hang.so hang.c && export LD_PRELOAD=./hang.so");
    let api_url = cluster.get_api_url(0);
    wait_for_status(&api_url, |status| status.quorum_margin == Some(1));
    fs::write(cluster.workspace.get_path("hang"), "").unwrap();
    let status = wait_for_status(&api_url, |status| !status.voting);
    assert!(status.quorum_margin < Some(0) && status.down_validators == [0, 1, 2, 3], "{status:?}");
}

/// Restarts validator 0 with a full pipe as its standard error. The pipe lasts as long as the returned file.
fn restart_with_blocked_stderr(cluster: &mut TestCluster) -> (Process, File) {
    let path = cluster.workspace.get_path("stderr.fifo");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let mut pipe = File::options().read(true).write(true).open(&path).unwrap();
    rustix::io::ioctl_fionbio(&pipe, true).unwrap();
    while pipe.write(b"\n").is_ok() {}
    let process = cluster.restart_in_shell(0, "trap '' XFSZ && exec 2>stderr.fifo");
    // A failed test reads the files of the workspace.
    fs::remove_file(path).unwrap();
    (process, pipe)
}

#[test]
fn a_blocked_standard_error_stops_neither_votes_nor_the_exit() {
    let mut cluster = TestCluster::start(4);
    let (mut process, _pipe) = restart_with_blocked_stderr(&mut cluster);
    cluster.processes.kill(&[3]);
    cluster.wait_for_blocks(0, 5);
    assert!(cluster.save_transaction(0, "after").finality.preliminary.signers.contains(0));
    process.send_signal(Signal::TERM);
    process.assert_exit(0, "");
}

/// A file size limit makes writes fail as a full disk does, and needs no privileges.
#[test]
fn a_failed_write_stops_the_validator_and_every_vote_that_counted_is_on_its_disk() {
    let mut cluster = TestCluster::start(4);
    let mut process = cluster.restart_in_shell(0, "trap '' XFSZ");
    cluster.processes.kill(&[3]);
    cluster.save_transaction(0, "before");
    // The limit is below the end of the log, and leaves room for the error message on standard error.
    let max_file_bytes = Some(process.read_stderr().len() as u64 + 1024);
    let limit = Rlimit { current: max_file_bytes, maximum: max_file_bytes };
    prlimit(Some(process.get_pid()), Resource::Fsize, limit).unwrap();
    process.assert_exit(1, "active.log");
    assert!(process.read_stderr().contains("File too large"), "{}", process.read_stderr());
    cluster.assert_stalled(1);

    // Each certificate since validator 3 stopped contains the votes of validator 0.
    let api_url = cluster.get_api_url(1);
    let height = wait_for_status(&api_url, |_| true).preliminary_height;
    let finality = fetch_json(&format!("{api_url}/v1/finality/{height}?level=preliminary"));
    let prepare_vote = VoteKind::Prepare(serde_json::from_value(finality["block_hash"].clone()).unwrap());
    let (.., state) = tiercert_storage::open(
        &get_data_directory(&cluster, 0),
        cluster.get_genesis().chain_id,
        ValidatorIndex(0),
    )
    .unwrap();
    assert!(
        state.get_tip_height() >= Height(height) || state.votes.iter().any(|vote| vote.kind == prepare_vote)
    );

    cluster.restart(&[0]);
    assert!(cluster.save_transaction(1, "after").finality.preliminary.signers.contains(0));
}

//! A saved block always has a copy, whatever the archives lack and whatever an endpoint claims.

use std::{fs, os::unix::fs::FileExt};

use serde_json::json;
use tiercert_dkg::Checkpoint;
use tiercert_types::{Epoch, Hash, Height};

use super::{ARCHIVE, CLOCK_FAULT, Chain, VALIDATORS, fetch_bytes, get_lagging_time_ms, serve_false_answers};
use crate::changes::list_files;
use crate::support::{fetch_json, send_request, wait_for, wait_for_status};

const FOLLOWER: usize = 5;
const PAYLOAD: &[u8] = b"a payment that only the archive will keep";
const OPTIONS: &str = "--block-interval-ms 50 --retain-blocks 5";

impl Chain {
    /// Returns the height of a checkpoint of epoch 0 that `node` has stored above `min_height`.
    fn wait_for_checkpoint(&self, node: usize, min_height: u64) -> u64 {
        let url = format!("{}/v1/replication/checkpoints/0", self.get_url(node));
        wait_for("a checkpoint", || {
            let height = borsh::from_slice::<Checkpoint>(&fetch_bytes(&url)?).unwrap().next_height.0;
            (height > min_height).then_some(height)
        })
    }

    /// Returns once the blocks so far are older than every rule but that of the archives requires.
    fn age_blocks(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| _ = self.wait_for_checkpoint(node, 20));
        self.correct_clocks(nodes);
        self.wait_for_members();
        let height = wait_for_status(&self.get_url(0), |_| true).preliminary_height + 10;
        nodes.iter().for_each(|&node| {
            _ = wait_for_status(&self.get_url(node), |status| status.saved_height > height)
        });
    }

    fn erase_data(&mut self, node: usize) {
        self.kill_nodes(&[node]);
        fs::remove_dir_all(self.get_path(node, "data")).unwrap();
    }

    fn delete_segments(&self, node: usize) {
        for entry in fs::read_dir(self.get_path(node, "data")).unwrap() {
            let path = entry.unwrap().path();
            if path.extension().is_some_and(|extension| extension == "log") {
                fs::remove_file(path).unwrap();
            }
        }
    }

    /// Stores `checkpoint` as `sync-state` of release 0.5.0 did for a lying endpoint.
    fn write_checkpoint(&self, node: usize, checkpoint: &Checkpoint) {
        let chain_id = wait_for_status(&self.get_url(0), |_| true).chain_id.unwrap();
        let (name, content) = ("ceremony-0.checkpoint", borsh::to_vec(checkpoint).unwrap());
        let checksum = Hash::compute(&[&chain_id.0, name.as_bytes(), &content]);
        fs::write(self.get_path(node, &format!("data/{name}")), [&checksum.0, &content[..]].concat())
            .unwrap();
    }
}

#[test]
fn validator_neither_skips_nor_votes_without_blocks_that_no_archive_holds() {
    let mut chain = Chain::new();
    chain.start_in_past(OPTIONS, None);
    wait_for_status(&chain.get_url(ARCHIVE), |status| status.archived_height > 2);
    chain.kill_nodes(&[ARCHIVE]);
    let height = wait_for_status(&chain.get_url(0), |_| true).preliminary_height + 20;
    VALIDATORS.into_iter().for_each(|node| _ = chain.wait_for_checkpoint(node, height));
    chain.age_blocks(&VALIDATORS);

    // The archive is not listed, and then down.
    chain.erase_data(3);
    assert_eq!(chain.sync_state(3, 0)["earliest_height"], 1);
    chain.list_archive(3, ARCHIVE);
    fs::remove_dir_all(chain.get_path(3, "data")).unwrap();
    assert_eq!(chain.sync_state(3, 0)["earliest_height"], 1);

    // Without an upstream, it stays behind.
    let config_text =
        fs::read_to_string(chain.get_path(ARCHIVE, "config.toml")).unwrap().replace(CLOCK_FAULT, "");
    let stopped_url = chain.get_url(7);
    let replace_url = |text: String, node| text.replace(&chain.get_url(node), &stopped_url);
    chain
        .edit_file(ARCHIVE, "config.toml", |_| VALIDATORS.into_iter().fold(config_text.clone(), replace_url));
    chain.spawn_nodes(&[ARCHIVE]);
    let archived_height = wait_for_status(&chain.get_url(ARCHIVE), |_| true).archived_height;
    fs::remove_dir_all(chain.get_path(3, "data")).unwrap();
    assert!(chain.sync_state(3, 0)["earliest_height"].as_u64() <= Some(archived_height + 1));

    // A follower without keys skips those blocks, as a validator of release 0.5.0 did. A validator takes its directory.
    chain.initialize_node(FOLLOWER, &format!("--upstream {}", chain.get_url(0)));
    // A run with `archives` that fails before its first block leaves this file.
    fs::create_dir_all(chain.get_path(FOLLOWER, "data")).unwrap();
    fs::write(chain.get_path(FOLLOWER, "data/gap.confirmed"), "").unwrap();
    let summary = chain.sync_state(FOLLOWER, 0);
    assert!(summary["earliest_height"].as_u64() > Some(archived_height + 1), "{summary}");
    // Without `archives`, a repetition continues the copy, however far the chain has grown.
    wait_for_status(&chain.get_url(0), |status| Some(status.saved_height - 10) > summary["height"].as_u64());
    assert_eq!(chain.sync_state(FOLLOWER, 0)["earliest_height"], summary["earliest_height"]);
    chain.run_program("rm -r node-3/data");
    chain.run_program(&format!("mv node-{FOLLOWER}/data node-3/data"));
    chain.spawn_nodes(&[3]);
    wait_for("the warning", || {
        chain.read_log(3).contains("the archives lack those from height").then_some(())
    });
    chain.wait_for_metric(3, "tiercert_damaged_files", 1.0);

    chain.kill_nodes(&[3]);
    assert!(chain.sync_state(3, 0)["earliest_height"].as_u64() <= Some(archived_height + 1));
    chain.spawn_nodes(&[3]);
    chain.wait_for_metric(3, "tiercert_damaged_files", 0.0);
    assert!(fetch_bytes(&format!("{}/v1/blocks/{}", chain.get_url(3), archived_height + 1)).is_some());
}

#[test]
fn false_checkpoint_is_not_stored_and_a_stored_one_costs_no_share() {
    let mut chain = Chain::new();
    chain.start_in_past(OPTIONS, None);
    chain.age_blocks(&[0, 1, 2, 3, ARCHIVE]);
    chain.erase_data(3);
    chain.list_archive(3, ARCHIVE);
    let raise_height = |bytes: &mut Vec<u8>| {
        let mut checkpoint: Checkpoint = borsh::from_slice(bytes).unwrap();
        checkpoint.next_height += 1000;
        *bytes = borsh::to_vec(&checkpoint).unwrap();
    };
    let false_source = serve_false_answers(chain.get_url(0), "/v1/replication/checkpoints/0", raise_height);
    chain.initialize_node(FOLLOWER, &format!("--upstream {false_source}"));
    for node in [3, FOLLOWER] {
        chain
            .workspace
            .run(&format!("sync-state --config node-{node}/config.toml --endpoint {false_source}"));
        chain.spawn_nodes(&[node]);
        let height = chain.wait_for_checkpoint(node, 0);
        assert!(height < wait_for_status(&chain.get_url(0), |_| true).preliminary_height + 100, "{height}");
    }
    assert!(chain.wait_for_earliest_height(3, 0) > 1);

    wait_for_status(&chain.get_url(3), |status| status.voting);
    chain.kill_nodes(&[3]);
    chain.write_checkpoint(3, &Checkpoint::new(Epoch::ZERO, Height(100_000)));
    chain.spawn_nodes(&[3]);
    chain.wait_for_members();
    chain.change_members(&VALIDATORS, "--refresh-shares --set min_attestations=3");
    wait_for("the share", || (!list_files(&chain, 3, "share").is_empty()).then_some(()));
    chain.kill_nodes(&[3]);
    chain.spawn_nodes(&[3]);
    chain.wait_for_members();
    chain.assert_share_is_used(3);
}

/// Returns a chain whose validators have not pruned, and a height that is damaged in its running archive, unnoticed.
fn damage_archive() -> (Chain, u64) {
    let (chain, height) = archive_payment();
    damage_payment(&chain);
    (chain, height)
}

/// Returns a chain in epoch 1, and the height of `PAYLOAD` in epoch 0.
fn archive_payment() -> (Chain, u64) {
    let mut chain = Chain::new();
    chain.start_in_past(OPTIONS, None);
    // The scrub of the archive's start ends meanwhile.
    wait_for_status(&chain.get_url(ARCHIVE), |status| status.archived_height > 100);
    let payment =
        json!({"payload": const_hex::encode(PAYLOAD), "expires_at_ms": get_lagging_time_ms() + 60_000});
    let url = format!("{}/v1/transactions?wait=saved", chain.get_url(0));
    let proof =
        wait_for("a proof", || Some(send_request(&url, Some(&payment))).filter(|(code, _)| *code == 200)).1;
    let height = proof["finality"]["header"]["height"].as_u64().unwrap();
    // The first block of an epoch needs no checkpoint, so the blocks before it can be pruned at once.
    chain.change_members(&VALIDATORS, "");
    wait_for_status(&chain.get_url(ARCHIVE), |status| status.epoch == 1);
    (chain, height)
}

fn damage_payment(chain: &Chain) {
    for entry in fs::read_dir(chain.get_path(ARCHIVE, "data")).unwrap() {
        let path = entry.unwrap().path();
        let bytes = fs::read(&path).unwrap_or_default();
        for offset in (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(PAYLOAD)) {
            fs::File::options().write(true).open(&path).unwrap().write_all_at(b"b", offset as u64).unwrap();
        }
    }
}

#[test]
fn block_that_no_node_has_stops_no_pruning_and_no_confirmed_restore() {
    let (mut chain, height) = archive_payment();
    VALIDATORS.into_iter().for_each(|node| chain.list_archive(node, ARCHIVE));
    let (nodes, half_fault) = ([0, 1, 2, 3, ARCHIVE], CLOCK_FAULT.replace("600", "300"));
    nodes.iter().for_each(|&node| {
        chain.edit_file(node, "config.toml", |text| text.replace(CLOCK_FAULT, &half_fault))
    });
    chain.correct_clocks(&nodes);
    VALIDATORS.into_iter().for_each(|node| _ = chain.wait_for_earliest_height(node, height + 1));
    let has_copy = |chain: &Chain, node| {
        fs::read_dir(chain.get_path(node, "data")).unwrap().flatten().any(|entry| {
            fs::read(entry.path()).unwrap_or_default().windows(PAYLOAD.len()).any(|bytes| bytes == PAYLOAD)
        })
    };
    // Each epoch starts a segment, and the deletion waits for two of those.
    for change_count in 0.. {
        if !VALIDATORS.into_iter().any(|node| has_copy(&chain, node)) {
            break;
        }
        assert!(change_count < 20, "a validator keeps the block's segment");
        chain.change_members(&VALIDATORS, "");
    }
    damage_payment(&chain);
    // A read finds it, as the scrub would.
    let wait_for_damage = |chain: &Chain| {
        wait_for("the damage", || {
            fetch_bytes(&format!("{}/v1/blocks/{height}", chain.get_url(ARCHIVE)));
            (wait_for_status(&chain.get_url(ARCHIVE), |_| true).archived_height == height - 1).then_some(())
        })
    };
    wait_for_damage(&chain);
    let next_height = wait_for_status(&chain.get_url(0), |_| true).preliminary_height;
    chain.change_members(&VALIDATORS, "");
    nodes.iter().for_each(|&node| chain.edit_file(node, "config.toml", |text| text.replace(&half_fault, "")));
    chain.correct_clocks(&nodes);
    wait_for_damage(&chain);
    VALIDATORS.into_iter().for_each(|node| _ = chain.wait_for_earliest_height(node, next_height));

    let command = format!("sync-state --config node-3/config.toml --endpoint {}", chain.get_url(0));
    let assert_consent_is_required = |chain: &Chain| {
        for _ in 0..2 {
            chain.workspace.spawn(&command).assert_exit(1, "create the empty file `gap.confirmed`");
        }
    };
    let restore_with_consent = |chain: &Chain| {
        assert_consent_is_required(chain);
        chain.run_program("touch node-3/data/gap.confirmed");
        assert!(chain.sync_state(3, 0)["earliest_height"].as_u64() > Some(height));
    };
    // Neither the node's own file nor an operator's used one is a consent after the loss of the log.
    chain.kill_nodes(&[3]);
    assert!(chain.get_path(3, "data/gap.confirmed").exists());
    chain.delete_segments(3);
    restore_with_consent(&chain);
    chain.delete_segments(3);
    assert_consent_is_required(&chain);

    fs::remove_dir_all(chain.get_path(3, "data")).unwrap();
    restore_with_consent(&chain);
    chain.spawn_nodes(&[3]);
    chain.wait_for_metric(3, "tiercert_damaged_files", 0.0);
}

#[test]
fn nodes_keep_a_block_whose_damage_the_archive_has_not_noticed() {
    let (mut chain, height) = damage_archive();
    VALIDATORS.into_iter().for_each(|node| chain.list_archive(node, ARCHIVE));
    chain.correct_clocks(&VALIDATORS);
    VALIDATORS.into_iter().for_each(|node| _ = chain.wait_for_earliest_height(node, height + 1));
    wait_for("the repair", || fetch_bytes(&format!("{}/v1/blocks/{height}", chain.get_url(ARCHIVE))));
}

#[test]
fn sync_state_copies_a_block_whose_damage_the_archive_has_not_noticed() {
    let (mut chain, height) = damage_archive();
    chain.correct_clocks(&VALIDATORS);
    let next_height = wait_for_status(&chain.get_url(0), |_| true).preliminary_height + 10;
    wait_for_status(&chain.get_url(0), |status| status.saved_height > next_height);
    chain.erase_data(3);
    chain.list_archive(3, ARCHIVE);
    assert_eq!(chain.sync_state(3, 0)["earliest_height"], height);
}

/// Release 0.5.0 has not created `gap.confirmed`.
#[test]
fn unconfirmed_gap_permits_store_votes_while_one_of_two_archives_is_down() {
    let mut chain = Chain::new();
    chain.start_in_past(OPTIONS, None);
    chain.change_members(&VALIDATORS, "");
    chain.correct_clocks(&[0, 1, 2, 3, ARCHIVE]);
    let height = wait_for_status(&chain.get_url(0), |_| true).preliminary_height + 10;
    wait_for_status(&chain.get_url(ARCHIVE), |status| status.archived_height > height);
    chain.erase_data(3);
    chain.list_archive(3, ARCHIVE);
    assert!(chain.sync_state(3, 0)["earliest_height"].as_u64() > Some(1));
    let path = chain.get_path(3, "data/gap.confirmed");
    fs::remove_file(&path).unwrap();
    chain.edit_file(3, "config.toml", |text| text.replacen('[', &format!("[{:?}, ", chain.get_url(7)), 1));
    chain.spawn_nodes(&[3]);
    chain.wait_for_metric(3, "tiercert_damaged_files", 0.0);
    assert!(!path.exists());
}

#[test]
fn sync_state_keeps_the_blocks_of_the_oldest_snapshot_of_a_kept_application() {
    let mut chain = Chain::new();
    chain.start_ledger_in_past();
    wait_for_status(&chain.get_url(3), |status| {
        status.application.as_ref().unwrap().certified_app_height > 65
    });
    chain.change_members(&VALIDATORS, "");
    chain.correct_clocks(&[0, 1, 2, 3, ARCHIVE]);
    chain.wait_for_new_results(0, [3, ARCHIVE]);
    let snapshots = fetch_json(&format!("{}/v1/snapshots", chain.get_url(3)));
    chain.erase_data(3);
    chain.list_archive(3, ARCHIVE);
    // The application may have replaced the oldest one since.
    let app_height = snapshots[1]["app_height"].as_u64().unwrap();
    let execution = fetch_json(&format!("{}/v1/executions/{app_height}", chain.get_url(ARCHIVE)));
    // The command needs a proof of the application's last block, which the other nodes may not have yet.
    let next_height = wait_for_status(&chain.get_url(0), |_| true).preliminary_height;
    wait_for_status(&chain.get_url(0), |status| status.saved_height > next_height);
    chain.wait_for_new_results(0, [0, ARCHIVE]);
    let summary = chain.sync_state(3, 0);
    assert!(
        (2..execution["height"].as_u64().unwrap()).contains(&summary["earliest_height"].as_u64().unwrap()),
        "{summary}"
    );
}

#[test]
fn archive_from_sync_state_supplies_the_ceremony_of_the_present_shares() {
    let mut chain = Chain::new();
    chain.start_in_past(OPTIONS, None);
    chain.change_members(&VALIDATORS, "--refresh-shares");
    let height = wait_for_status(&chain.get_url(0), |_| true).preliminary_height;
    wait_for_status(&chain.get_url(0), |status| status.saved_height > height);
    chain.erase_data(ARCHIVE);
    chain.sync_state(ARCHIVE, 0);
    chain.spawn_nodes(&[ARCHIVE]);
    let url = format!("{}/v1/replication/checkpoints/0", chain.get_url(ARCHIVE));
    wait_for("the checkpoint", || {
        borsh::from_slice::<Checkpoint>(&fetch_bytes(&url)?).unwrap().has_started_change().then_some(())
    });
}

#[test]
fn archive_with_a_new_disk_gets_the_pruned_blocks_that_are_not_deleted_yet() {
    let mut chain = Chain::new();
    chain.start_in_past(OPTIONS, None);
    // The first block of an epoch needs no checkpoint, so the blocks before it can be pruned at once.
    chain.change_members(&VALIDATORS, "");
    VALIDATORS.into_iter().for_each(|node| chain.list_archive(node, ARCHIVE));
    chain.correct_clocks(&[0, 1, 2, 3, ARCHIVE]);
    VALIDATORS.into_iter().for_each(|node| _ = chain.wait_for_earliest_height(node, 2));
    chain.erase_data(ARCHIVE);
    // After two more epochs, and so segments, the first segment is due for deletion.
    (0..2).for_each(|_| chain.change_members(&VALIDATORS, ""));
    chain.wait_for_archive_limit(0);
    let height = wait_for_status(&chain.get_url(0), |_| true).preliminary_height + 60;
    wait_for_status(&chain.get_url(0), |status| status.saved_height > height);
    assert!(chain.get_path(0, "data/0000000001.log").exists());

    chain.spawn_nodes(&[ARCHIVE]);
    wait_for_status(&chain.get_url(ARCHIVE), |status| status.archived_height > height);
}

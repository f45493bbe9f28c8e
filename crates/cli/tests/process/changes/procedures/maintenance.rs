//! The procedures of `docs/operations.md` and `docs/recovery.md`.

use std::fs;

use rand::{RngExt, seq::IndexedRandom};
use serde_json::Value;
use tiercert_types::get_threshold;

use super::{ARCHIVE, Chain, Operators};
use crate::support::wait_for_status;

impl Chain {
    pub(super) fn set_upstreams(&self, node: usize, urls: &[String]) {
        self.edit_file(node, "config.toml", |text| {
            let lines = text.lines().filter(|line| !line.starts_with("upstreams ="));
            format!("upstreams = {urls:?}\n{}\n", Vec::from_iter(lines).join("\n"))
        });
    }
}

impl Operators {
    /// It runs even if the validator is needed, so that only its exit status prevents a halt.
    pub(super) fn drain_and_stop(&mut self) -> Option<()> {
        let node = self.choose_running_member();
        if self.try_command(&format!("drain --config node-{node}/config.toml")).is_some() {
            self.chain.stop_node(node);
            self.take_backup(node);
        }
        Some(())
    }

    /// Stops a member without a trial, if it is within the f faults.
    pub(super) fn stop_member(&mut self) -> Option<usize> {
        let node = Some(self.choose_running_member()).filter(|&node| self.can_stop(node))?;
        match self.rng.random() {
            true => self.chain.stop_node(node),
            false => self.chain.kill_nodes(&[node]),
        }
        self.take_backup(node);
        Some(node)
    }

    pub(super) fn spawn_node(&mut self, node: usize) {
        println!("  node {node} starts");
        // The manual demands upstreams of a node that may know no present peer, and that none dials.
        let is_known = |peer: &usize| *peer < ARCHIVE && !self.addresses.contains_key(peer);
        if self.addresses.contains_key(&node) && !self.chain.list_running_members().iter().any(is_known) {
            self.chain.set_upstreams(node, &[self.chain.get_url(ARCHIVE)]);
        }
        self.chain.spawn_nodes(&[node]);
    }

    pub(super) fn start_node(&mut self, node: usize) {
        self.spawn_node(node);
        self.wait_until_confirmed(node);
        self.repeat_deferred_moves(node);
    }

    /// Runs `procedure` on a member that has been stopped for some steps, or else on one that is stopped for it.
    pub(super) fn maintain_member(&mut self, procedure: fn(&mut Self, usize)) -> Option<()> {
        let node = self.choose_stopped_member().or_else(|| self.stop_member())?;
        procedure(self, node);
        self.start_node(node);
        Some(())
    }

    /// Keeps the first backup, so that a restore often crosses epochs.
    pub(super) fn take_backup(&self, node: usize) {
        if !self.chain.workspace.get_path(&format!("backup-{node}")).exists() {
            self.chain.run_program(&format!("cp -a node-{node} backup-{node}"));
        }
    }

    pub(super) fn restore_backup(&mut self, node: usize) {
        self.chain.run_program(&format!("rm -r node-{node}/data"));
        self.chain.run_program(&format!("cp -a backup-{node}/data node-{node}/data"));
        // A rollback of the whole machine includes the floor file.
        if self.rng.random() {
            self.chain.run_program(&format!("cp -a backup-{node}/vote.key.floor node-{node}/"));
        }
        self.chain.workspace.run(&format!("mark-restored --config node-{node}/config.toml"));
        if self.is_pruned {
            self.sync_state(node);
        }
    }

    pub(super) fn replace_disk(&mut self, node: usize) {
        self.chain.run_program(&format!("rm -r node-{node}/data"));
        // A new machine has neither the floor file nor the application's state.
        if self.rng.random() {
            self.delete_application_state(node);
            fs::remove_file(self.chain.get_path(node, "vote.key.floor")).unwrap();
        }
        if self.is_pruned || self.rng.random() {
            self.sync_state(node);
        }
    }

    fn delete_application_state(&self, node: usize) {
        self.chain.run_program(&format!("rm -rf node-{node}/application node-{node}/results"));
    }

    pub(super) fn sync_state(&mut self, node: usize) {
        self.delete_application_state(node);
        let source = self.choose_running_member();
        self.chain.sync_state(node, source);
    }

    pub(super) fn move_data_directory(&mut self, node: usize) {
        self.chain.run_program(&format!("cp -a node-{node}/data moved"));
        self.chain.run_program(&format!("rm -r node-{node}/data"));
        self.chain.run_program(&format!("mv moved node-{node}/data"));
        if self.rng.random() {
            self.chain.workspace.run(&format!("mark-current --config node-{node}/config.toml"));
        }
    }

    pub(super) fn replace_configuration(&mut self, node: usize) {
        fs::remove_file(self.chain.get_path(node, "config.toml")).unwrap();
        let upstream = format!("--upstream {}", self.chain.get_url(ARCHIVE));
        let role = match self.chain.get_path(node, "share.key").exists() {
            true => format!("--share node-{node}/share.key"),
            false if node < ARCHIVE && self.chain.members.contains(&node) => {
                format!("--without-share {upstream}")
            }
            false => upstream,
        };
        let address = self.get_address(node);
        self.initialize_node(
            node,
            &format!("--genesis node-{node}/genesis.json --listen-address {address} {role}"),
        );
    }

    /// Runs `init`, and makes the edits of `config.toml` that the chain needs.
    pub(super) fn initialize_node(&self, node: usize, options: &str) {
        let application = self.application_command.as_ref().map_or("", |_| "--application-genesis app.json");
        let address = self.chain.get_api_address(node);
        self.chain
            .workspace
            .run(&format!("init --dir node-{node} --api-address {address} {application} {options}"));
        self.application_command.iter().for_each(|command| self.chain.set_application_command(node, command));
        if self.is_pruned {
            self.chain.list_archive(node, ARCHIVE);
        }
    }

    pub(super) fn get_address(&self, node: usize) -> String {
        self.addresses.get(&node).cloned().unwrap_or_else(|| self.chain.get_peer_address(node))
    }

    /// Gives `node` a new loopback host with its reserved port.
    pub(super) fn allocate_address(&mut self, node: usize) -> String {
        self.move_count += 1;
        let host = format!("127.0.1.{}", self.move_count);
        self.addresses.insert(node, self.chain.get_peer_address(node).replace("127.0.0.1", &host));
        self.get_address(node)
    }

    /// Every operator runs the same command, also on a stopped node. Some apply it only at a later start.
    pub(super) fn move_validator(&mut self) -> Option<()> {
        let moved = *self.chain.members.choose(&mut self.rng)?;
        if self.chain.is_running(moved) && !self.can_stop(moved) {
            return None;
        }
        self.allocate_address(moved);
        for node in self.chain.members.clone() {
            if self.set_address(node, moved).is_none() {
                assert!(!self.chain.is_running(node), "set-address failed on the ready node {node}");
                self.deferred_moves.entry(node).or_default().insert(moved);
            }
        }
        let restarts_all = self.rng.random_ratio(1, 3);
        for node in self.chain.list_running_members() {
            if (node == moved || restarts_all) && self.can_stop(node) {
                self.chain.stop_node(node);
                self.start_node(node);
            }
        }
        Some(())
    }

    fn set_address(&self, node: usize, moved: usize) -> Option<()> {
        let index = self.chain.members.iter().position(|&member| member == moved).unwrap();
        let address = self.get_address(moved);
        let output = self.try_command(&format!(
            "set-address --json --config node-{node}/config.toml --index {index} --address {address}"
        ))?;
        let output: Value = serde_json::from_str(&output).unwrap();
        // A node keeps its port, which thus identifies it.
        let [old_port, expected_port] =
            [output["old_address"].as_str().unwrap(), &address].map(|text| text.rsplit(':').next());
        assert_eq!(old_port, expected_port, "node {node} has moved another validator: {output}");
        assert_eq!(output["listen_address"].is_null(), node != moved, "{output}");
        Some(())
    }

    pub(super) fn repeat_deferred_moves(&mut self, node: usize) {
        let mut moved_nodes = self.deferred_moves.remove(&node).unwrap_or_default();
        moved_nodes.retain(|moved| self.chain.members.contains(moved));
        if !moved_nodes.is_empty() {
            moved_nodes
                .iter()
                .for_each(|&moved| self.set_address(node, moved).expect("the node has caught up"));
            self.chain.stop_node(node);
            self.start_node(node);
        }
    }

    /// f+1 validators lose their disks, and all report. That ends a waiting change.
    pub(super) fn force_handover(&mut self) -> Option<()> {
        let members = self.chain.members.clone();
        if self.choose_stopped_member().is_some() {
            return None;
        }
        let lost_count = members.len() - get_threshold(members.len()) + 1;
        let lost_nodes = Vec::from_iter(members.sample(&mut self.rng, lost_count).copied());
        println!("  nodes {lost_nodes:?} lose their disks");
        self.chain.kill_nodes(&lost_nodes);
        lost_nodes.iter().for_each(|&node| self.replace_disk(node));
        lost_nodes.iter().for_each(|&node| self.spawn_node(node));
        // All reporters need the same genesis, and some may not have restarted since `set-address` has edited it.
        if self.chain.epoch == 0 && self.move_count > 0 {
            self.chain.kill_nodes(&members);
            self.chain.spawn_nodes(&members);
        }
        let (workspace, epoch) = (&self.chain.workspace, self.chain.epoch);
        let format_report = |node: &usize| format!(" report-{epoch}-{node}.json");
        for node in &members {
            wait_for_status(&self.chain.get_url(*node), |status| status.epoch == epoch);
            let path = format_report(node);
            workspace.run_until_success(&format!(
                "epoch force report --config node-{node}/config.toml --out{path}"
            ));
        }
        let (reports, statement) =
            (String::from_iter(members.iter().map(format_report)), format!("statement-{epoch}.json"));
        workspace.run(&format!(
            "epoch force propose{reports} --config node-{}/config.toml --out {statement}",
            members[0]
        ));
        for node in members.sample(&mut self.rng, get_threshold(members.len())) {
            workspace.run(&format!("epoch force approve {statement} --config node-{node}/config.toml"));
        }
        self.chain.epoch += 1;
        self.abandon_change();
        Some(())
    }
}

//! The procedures of `docs/changes.md`.

use std::{fs, thread, time::Duration};

use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use tiercert_devnet::fetch_status;
use tiercert_dkg::Step;
use tiercert_types::{Role, get_threshold};

use super::{ARCHIVE, MAX_NODES, Operators};
use crate::{changes::wait_for_erasure, support::wait_for};

const MEMBER_COUNTS: std::ops::RangeInclusive<usize> = 4..=7;
/// A change that waits for attestations for this many blocks gets its stopped members back.
const MAX_ATTESTATION_BLOCK_COUNT: u64 = 25;
/// From the last approval to the first blocks of the next epoch, on an idle machine.
const MAX_CEREMONY_MS: u64 = 4000;

impl Operators {
    fn initialize_joiner(&mut self) -> usize {
        let node = self.next_joiner;
        self.next_joiner += 1;
        self.chain.generate_keys(node, "");
        let source = self.choose_running_member();
        let upstreams = [source, ARCHIVE].map(|upstream| self.chain.get_url(upstream)).join(" ");
        self.initialize_node(node, &format!("--genesis genesis.json --upstream {upstreams}"));
        if self.is_pruned {
            self.sync_state(node);
        }
        node
    }

    /// Adds, removes, replaces and reorders validators. A replacement is also the procedure for a vote key.
    pub(super) fn change_roster(&mut self) -> Option<()> {
        if self.next_members.is_some() && self.rng.random_ratio(3, 4) {
            return None;
        }
        let mut members = self.chain.members.clone();
        let (leaver_count, joiner_count) = (self.rng.random_range(0..=2), self.rng.random_range(0..=3));
        if !MEMBER_COUNTS.contains(&(members.len() + joiner_count - leaver_count))
            || self.next_joiner + joiner_count > MAX_NODES
        {
            return None;
        }
        for _ in 0..leaver_count {
            members.remove(self.rng.random_range(0..members.len()));
        }
        let joiners = Vec::from_iter((0..joiner_count).map(|_| self.initialize_joiner()));
        members.extend(&joiners);
        if self.rng.random() {
            members.shuffle(&mut self.rng);
        }
        let options =
            ["", "--refresh-shares", "--new-group-key", "--set share_width=2", "--set max_delay_ms=170"];
        let mut options = options.choose(&mut self.rng)?.to_string();
        let is_delayed = !joiners.is_empty() && self.rng.random();
        self.chain.spawn_nodes(&joiners[usize::from(is_delayed)..]);
        let running_count = members.iter().filter(|&&node| self.chain.is_running(node)).count();
        if !is_delayed && running_count >= get_threshold(members.len()) {
            options += &format!(" --set min_attestations={running_count}");
        } else {
            options += &format!(" --set min_attestations={}", members.len());
        }
        // A waiting change lacks a joiner, so it cannot end before this one replaces it.
        self.abandon_change();
        self.approve_change(members, &options);
        if is_delayed {
            return Some(());
        }
        if self.rng.random() {
            self.interrupt_ceremony();
        }
        self.finish_change()
    }

    /// Stops the joiners of a change that no longer runs.
    pub(super) fn abandon_change(&mut self) {
        for node in self.next_members.take().unwrap_or_default() {
            if !self.chain.members.contains(&node) && self.chain.is_running(node) {
                self.chain.stop_node(node);
            }
        }
    }

    /// Restores a staying validator at a random moment of the ceremony or the handover.
    fn interrupt_ceremony(&mut self) {
        let node = self.choose_running_member();
        if !self.can_stop(node) || self.next_members.iter().any(|members| !members.contains(&node)) {
            return;
        }
        let delay = Duration::from_millis(self.rng.random_range(0..MAX_CEREMONY_MS));
        let procedures = [Self::restore_backup, Self::replace_disk, Self::move_data_directory];
        let index = self.rng.random_range(0..procedures.len());
        println!("  node {node} is killed after {delay:?} for procedure {index}");
        thread::sleep(delay);
        self.chain.kill_nodes(&[node]);
        self.take_backup(node);
        procedures[index](self, node);
        self.spawn_node(node);
    }

    fn approve_change(&mut self, members: Vec<usize>, options: &str) {
        println!("  change to {members:?} {options}");
        self.chain.approve_change(&members, options);
        self.next_members = Some(members);
    }

    /// Starts the joiners, and a stopped validator only if the change lacks its attestation.
    pub(super) fn finish_change(&mut self) -> Option<()> {
        let members = self.next_members.take()?;
        let old_members = self.chain.members.clone();
        let is_unstarted = |node: &usize| !old_members.contains(node) && !self.chain.is_running(*node);
        self.chain.spawn_nodes(&Vec::from_iter(members.iter().copied().filter(is_unstarted)));
        let (epoch, mut waiting_since_height) = (self.chain.epoch, None);
        let mut started_nodes = Vec::new();
        wait_for("the handover", || {
            let status = self.chain.fetch_change(ARCHIVE)?;
            if let Some(change) = status.change.filter(|change| change.step == Step::Attest)
                && status.height
                    > *waiting_since_height.get_or_insert(status.height) + MAX_ATTESTATION_BLOCK_COUNT
            {
                let mut awaited = change
                    .waiting_for
                    .iter()
                    .filter_map(|party| members.get(party.new_index?.as_usize()).copied());
                if let Some(node) = awaited.find(|&node| !self.chain.is_running(node)) {
                    self.spawn_node(node);
                    started_nodes.push(node);
                }
                waiting_since_height = None;
            }
            (fetch_status(&self.chain.get_url(ARCHIVE))?.epoch > epoch).then_some(())
        });
        self.chain.wait_for_next_epoch(&members);
        for node in started_nodes {
            self.wait_until_confirmed(node);
            self.repeat_deferred_moves(node);
        }
        old_members
            .into_iter()
            .filter(|node| !members.contains(node))
            .for_each(|node| self.retire_leaver(node));
        Some(())
    }

    fn retire_leaver(&mut self, node: usize) {
        if !self.chain.is_running(node) {
            self.chain.spawn_nodes(&[node]);
        }
        wait_for_erasure(&self.chain, node);
        self.chain.stop_node(node);
        if self.rng.random() {
            self.replace_configuration(node);
            self.chain.spawn_nodes(&[node]);
            self.chain.wait_until_ready(node, Role::Follower);
            self.chain.stop_node(node);
        }
    }

    /// Returns a running member if the whole set runs, and no change is pending.
    fn choose_member_of_whole_set(&mut self) -> Option<usize> {
        (self.next_members.is_none() && self.choose_stopped_member().is_none())
            .then(|| self.choose_running_member())
    }

    fn rewrite_roster_entry(&self, node: usize) {
        let (region, address) = (node % 3, self.get_address(node));
        self.chain
            .workspace
            .run(&format!("keygen --keep-keys --dir node-{node} --region {region} --address {address}"));
    }

    fn apply_own_roster(&mut self, options: &str) -> Option<()> {
        let members = self.chain.members.clone();
        let options = format!("{options} --set min_attestations={}", members.len());
        self.approve_change(members, &options);
        self.finish_change()
    }

    pub(super) fn change_address(&mut self) -> Option<()> {
        let node = self.choose_member_of_whole_set()?;
        let (old_address, address) = (self.get_address(node), self.allocate_address(node));
        self.rewrite_roster_entry(node);
        self.apply_own_roster("");
        self.chain.edit_file(node, "config.toml", |text| text.replace(&old_address, &address));
        self.chain.stop_node(node);
        self.start_node(node);
        Some(())
    }

    pub(super) fn replace_transport_key(&mut self) -> Option<()> {
        let node = self.choose_member_of_whole_set()?;
        self.chain.stop_node(node);
        let (directory, address) = (format!("keys-{}", self.chain.epoch), self.get_address(node));
        self.chain.workspace.run(&format!("keygen --dir {directory} --region 0 --address {address}"));
        self.chain.run_program(&format!("mv {directory}/transport.key node-{node}/"));
        self.rewrite_roster_entry(node);
        self.addresses.insert(node, address);
        self.chain.set_upstreams(node, &[self.chain.get_url(ARCHIVE)]);
        // It starts after the approvals, which a follower cannot give.
        let members = self.chain.members.clone();
        self.approve_change(members, &format!("--set min_attestations={}", self.chain.members.len()));
        self.chain.spawn_nodes(&[node]);
        self.finish_change()
    }

    pub(super) fn replace_share(&mut self) -> Option<()> {
        let node = self.choose_member_of_whole_set()?;
        fs::remove_file(self.chain.get_path(node, "share.key")).ok()?;
        self.chain.stop_node(node);
        self.chain.set_upstreams(node, &[self.chain.get_url(ARCHIVE)]);
        self.start_node(node);
        self.apply_own_roster("--refresh-shares")
    }
}

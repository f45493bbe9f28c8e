//! A chain whose nodes are set up with the operators' commands. Node `N` has the directory `node-N` in every epoch.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
    process::Command,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use rustix::process::{Resource, Rlimit, Signal, prlimit};
use serde_json::Value;
use tiercert_devnet::PortRange;
use tiercert_dkg::{CeremonyStatus, Step};
use tiercert_types::{Hash, Role, State, Status, Transaction};

use crate::support::{
    ClusterSlot, Process, Workspace, create_transaction, fetch_json, send_request, wait_for, wait_for_status,
};

const MAX_NODE_COUNT: usize = 11;

pub struct Chain {
    processes: BTreeMap<usize, Process>,
    /// The nodes of the present epoch.
    pub members: Vec<usize>,
    pub epoch: u64,
    change_count: usize,
    pub workspace: Workspace,
    ports: PortRange,
    _slot: ClusterSlot,
}

pub struct Submissions {
    pub accepted_ids: BTreeSet<Hash>,
    /// After a 504, a transaction may or may not become final.
    unknown_ids: BTreeSet<Hash>,
}

fn compute_id(transaction: &Value) -> Hash {
    serde_json::from_value::<Transaction>(transaction.clone()).unwrap().compute_id()
}

pub fn format_roster(nodes: &[usize]) -> String {
    String::from_iter(nodes.iter().map(|node| format!(" node-{node}/roster-entry.toml")))
}

impl Chain {
    /// Has no files yet.
    pub fn new() -> Self {
        Self::with_node_count(MAX_NODE_COUNT)
    }

    pub fn with_node_count(node_count: usize) -> Self {
        let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
        let ports = PortRange::reserve(2 * node_count, None).unwrap();
        Self {
            processes: BTreeMap::new(),
            members: vec![0, 1, 2, 3],
            epoch: 0,
            change_count: 0,
            workspace,
            ports,
            _slot,
        }
    }

    /// Returns once the nodes 0 to 3 are ready validators, with 200 ms blocks.
    pub fn start() -> Self {
        let mut chain = Self::new();
        chain.create_genesis("--block-interval-ms 200");
        (0..4).for_each(|node| chain.initialize_node(node, &format!("--share shares/share-{node}.key")));
        chain.spawn_nodes(&[0, 1, 2, 3]);
        chain.wait_for_members();
        chain
    }

    /// Generates the keys of the nodes 0 to 3, and deals their shares.
    pub fn create_genesis(&self, options: &str) {
        (0..4).for_each(|node| self.generate_keys(node, ""));
        self.workspace.run(&format!("genesis --out . {options} --roster{}", format_roster(&self.members)));
    }

    pub fn get_peer_address(&self, node: usize) -> String {
        format!("127.0.0.1:{}", self.ports.get_port(2 * node))
    }

    pub fn get_api_address(&self, node: usize) -> String {
        format!("127.0.0.1:{}", self.ports.get_port(2 * node + 1))
    }

    pub fn get_url(&self, node: usize) -> String {
        format!("http://{}", self.get_api_address(node))
    }

    pub fn get_path(&self, node: usize, name: &str) -> PathBuf {
        self.workspace.get_path(&format!("node-{node}/{name}"))
    }

    pub fn generate_keys(&self, node: usize, options: &str) {
        let (region, address) = (node % 3, self.get_peer_address(node));
        self.workspace
            .run(&format!("keygen --dir node-{node} --region {region} --address {address} {options}"));
    }

    pub fn initialize_node(&self, node: usize, options: &str) {
        let address = self.get_api_address(node);
        self.workspace
            .run(&format!("init --dir node-{node} --genesis genesis.json --api-address {address} {options}"));
    }

    /// Starts followers with keys, whose upstreams are the present members.
    pub fn start_joiners(&mut self, nodes: &[usize]) {
        self.start_joiners_behind(nodes, &self.members.clone());
    }

    pub fn start_joiners_behind(&mut self, nodes: &[usize], upstreams: &[usize]) {
        let urls =
            String::from_iter(upstreams.iter().map(|&upstream| format!(" {}", self.get_url(upstream))));
        for &node in nodes {
            if !self.get_path(node, "vote.key").exists() {
                self.generate_keys(node, "");
            }
            self.initialize_node(node, &format!("--upstream{urls}"));
        }
        self.spawn_nodes(nodes);
    }

    pub fn spawn_nodes(&mut self, nodes: &[usize]) {
        for &node in nodes {
            self.processes
                .insert(node, self.workspace.spawn(&format!("node --config node-{node}/config.toml")));
        }
    }

    /// With SIGKILL.
    pub fn kill_nodes(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|node| drop(self.processes.remove(node).expect("the node runs")));
    }

    /// With SIGTERM.
    #[track_caller]
    pub fn stop_node(&mut self, node: usize) {
        self.send_signal(node, Signal::TERM);
        self.processes.remove(&node).expect("the node runs").assert_exit(0, "");
    }

    /// Whether `node` was spawned, and not killed or stopped since.
    pub fn is_running(&self, node: usize) -> bool {
        self.processes.contains_key(&node)
    }

    pub fn send_signal(&self, node: usize, signal: Signal) {
        self.processes[&node].send_signal(signal);
    }

    pub fn set_descriptor_limit(&self, node: usize, descriptor_count: u64) {
        let limit = Rlimit { current: Some(descriptor_count), maximum: Some(descriptor_count) };
        prlimit(Some(self.processes[&node].get_pid()), Resource::Nofile, limit).unwrap();
    }

    pub fn read_log(&self, node: usize) -> String {
        self.processes[&node].read_stderr()
    }

    pub fn run_program(&self, command_line: &str) {
        let mut arguments = command_line.split_whitespace();
        let mut command = Command::new(arguments.next().unwrap());
        assert!(command.args(arguments).current_dir(self.workspace.get_path("")).status().unwrap().success());
    }

    pub fn edit_file(&self, node: usize, name: &str, edit: impl FnOnce(String) -> String) {
        let path = self.get_path(node, name);
        fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
    }

    pub fn format_connection(&self, node: usize) -> String {
        format!("--genesis genesis.json --endpoint {}", self.get_url(node))
    }

    pub fn list_running_members(&self) -> Vec<usize> {
        self.members.iter().copied().filter(|node| self.processes.contains_key(node)).collect()
    }

    /// Proposes a change to the roster of `nodes`, which the first t running members approve.
    pub fn approve_change(&mut self, nodes: &[usize], options: &str) {
        self.change_count += 1;
        let (file, approvers) = (format!("change-{}.json", self.change_count), self.list_running_members());
        let (connection, roster) = (self.format_connection(approvers[0]), format_roster(nodes));
        self.workspace.run(&format!("epoch propose --out {file} {options} {connection} --roster{roster}"));
        for node in &approvers[..tiercert_types::get_threshold(self.members.len())] {
            self.workspace.run(&format!("epoch approve {file} --config node-{node}/config.toml"));
        }
    }

    /// Returns once the running ones of `nodes` are the ready validators of the next epoch.
    pub fn change_members(&mut self, nodes: &[usize], options: &str) {
        self.approve_change(nodes, options);
        self.wait_for_next_epoch(nodes);
    }

    pub fn wait_for_next_epoch(&mut self, nodes: &[usize]) {
        (self.members, self.epoch) = (nodes.to_vec(), self.epoch + 1);
        self.wait_for_members();
    }

    /// Waits until each running member votes in the present epoch, and has evaluated its start.
    #[track_caller]
    pub fn wait_for_members(&self) {
        for node in self.list_running_members() {
            let status = self.wait_until_ready(node, Role::Validator);
            assert_eq!(self.members[status.index as usize], node);
            self.wait_for_change(node, |status| status.epoch.0 == self.epoch);
        }
    }

    #[track_caller]
    pub fn wait_until_ready(&self, node: usize, role: Role) -> Status {
        wait_for_status(&self.get_url(node), |status| {
            (status.state, status.epoch, status.role, status.voting)
                == (State::Ready, self.epoch, role, role == Role::Validator)
        })
    }

    pub fn fetch_change(&self, node: usize) -> Option<CeremonyStatus> {
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let mut response = agent.get(format!("{}/v1/change", self.get_url(node))).call().ok()?;
        serde_json::from_reader(response.body_mut().as_reader()).ok()
    }

    #[track_caller]
    pub fn wait_for_change(
        &self,
        node: usize,
        condition: impl Fn(&CeremonyStatus) -> bool,
    ) -> CeremonyStatus {
        wait_for("the status of the change", || self.fetch_change(node).filter(&condition))
    }

    #[track_caller]
    pub fn wait_for_missing_attestations(&self, count: usize) -> CeremonyStatus {
        self.wait_for_change(0, |status| {
            status
                .change
                .as_ref()
                .is_some_and(|change| change.step == Step::Attest && change.waiting_for.len() == count)
        })
    }

    /// Submits a transaction through `node`, and verifies its saved proof from the genesis on.
    #[track_caller]
    pub fn save_transaction(&self, node: usize) {
        self.workspace.run(&format!("submit --text payment --level saved {}", self.format_connection(node)));
    }

    /// Shows that `node` has its share, by stopping f other members: each full certificate then needs it.
    #[track_caller]
    pub fn assert_share_is_used(&mut self, node: usize) {
        let others = self.members.iter().copied().filter(|&other| other != node);
        let stopped = Vec::from_iter(
            others.take(self.members.len() - tiercert_types::get_threshold(self.members.len())),
        );
        self.kill_nodes(&stopped);
        self.save_transaction(node);
        self.spawn_nodes(&stopped);
        self.wait_for_members();
    }

    /// Submits to the `urls` without a wait, while `action` runs.
    pub fn submit_during(urls: &[String], action: impl FnOnce()) -> Submissions {
        struct StopGuard<'a>(&'a AtomicBool);
        impl Drop for StopGuard<'_> {
            fn drop(&mut self) {
                self.0.store(true, Relaxed);
            }
        }
        let is_stopped = AtomicBool::new(false);
        let submit_repeatedly = |url: &String| {
            Vec::from_iter((0..).take_while(|_| !is_stopped.load(Relaxed)).map(|number| {
                thread::sleep(Duration::from_millis(10));
                let transaction = create_transaction(&format!("{url} {number}"));
                let code = send_request(&format!("{url}/v1/transactions"), Some(&transaction)).0;
                (code, compute_id(&transaction))
            }))
        };
        let answers: Vec<_> = thread::scope(|scope| {
            let senders = Vec::from_iter(urls.iter().map(|url| scope.spawn(|| submit_repeatedly(url))));
            let guard = StopGuard(&is_stopped);
            action();
            drop(guard);
            senders.into_iter().flat_map(|sender| sender.join().unwrap()).collect()
        });
        let [accepted_ids, unknown_ids] = [202, 504].map(|expected| {
            answers.iter().filter(|(code, _)| *code == expected).map(|(_, id)| *id).collect()
        });
        Submissions { accepted_ids, unknown_ids }
    }

    /// Waits until `node` has each accepted transaction in a block, and checks that its blocks have none twice, and no
    /// refused one.
    #[track_caller]
    pub fn assert_included_once(&self, node: usize, submissions: &Submissions) {
        let Submissions { accepted_ids, unknown_ids } = submissions;
        let (url, mut height, mut included_ids) = (self.get_url(node), 0, BTreeSet::new());
        wait_for("the inclusion of all accepted transactions", || {
            while height < wait_for_status(&url, |_| true).full_height {
                height += 1;
                let block = fetch_json(&format!("{url}/v1/blocks/{height}"));
                for id in block["transactions"].as_array()?.iter().map(compute_id) {
                    assert!(accepted_ids.contains(&id) || unknown_ids.contains(&id), "{id} was refused");
                    assert!(included_ids.insert(id), "{id} is included twice");
                }
            }
            included_ids.is_superset(accepted_ids).then_some(())
        });
        for id in accepted_ids {
            fetch_json(&format!("{url}/v1/transactions/{id}"));
        }
    }
}

//! The procedures of the manual in a seeded random order, across changes of the set and under load.
//!
//! After each step, every running member must be ready with a confirmed log, and the chain must save a transaction.
//! The operators exceed f stopped validators, of the present or the next set, only if `drain` has exited with 0.

mod load;
mod maintenance;
mod rosters;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::Instant,
};

use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use tiercert_devnet::fetch_status;
use tiercert_types::{ApplicationState, State, VoteLogState, get_threshold};

use self::load::{Load, create_ledger_genesis};
use super::{chain::Chain, pruning::ARCHIVE};
use crate::{
    probes::fetch_metric,
    support::{EXECUTABLE, wait_for, wait_for_status},
};

/// Joiners get the numbers above [`ARCHIVE`].
const MAX_NODES: usize = 28;
/// Seeds and their step counts: a chain with the ledger, and a pruned one.
const DEFAULT_RUNS: [(u64, usize); 2] = [(17, 7), (108, 3)];

#[derive(Clone, Copy, Debug)]
enum Procedure {
    Drain,
    Stop,
    Start,
    RestoreBackup,
    ReplaceDisk,
    MoveDataDirectory,
    ReplaceConfiguration,
    SetAddress,
    ChangeRoster,
    FinishChange,
    ChangeAddress,
    ReplaceTransportKey,
    ReplaceShare,
    ForceHandover,
}

const PROCEDURE_WEIGHTS: [(Procedure, u32); 14] = [
    (Procedure::Drain, 3),
    (Procedure::Stop, 3),
    (Procedure::Start, 1),
    (Procedure::RestoreBackup, 3),
    (Procedure::ReplaceDisk, 3),
    (Procedure::MoveDataDirectory, 1),
    (Procedure::ReplaceConfiguration, 2),
    (Procedure::SetAddress, 4),
    (Procedure::ChangeRoster, 8),
    (Procedure::FinishChange, 4),
    (Procedure::ChangeAddress, 1),
    (Procedure::ReplaceTransportKey, 1),
    (Procedure::ReplaceShare, 1),
    (Procedure::ForceHandover, 1),
];

struct Operators {
    chain: Chain,
    rng: StdRng,
    is_pruned: bool,
    /// Present if the chain runs the ledger.
    application_command: Option<String>,
    load: Arc<Load>,
    /// The roster of an approved change. Between steps, that waits for a joiner that has not started.
    next_members: Option<Vec<usize>>,
    next_joiner: usize,
    /// The present peer address of each node that has moved, or that has replaced its transport key.
    addresses: BTreeMap<usize, String>,
    move_count: usize,
    /// For each stopped node, the moved validators for which its `set-address` has failed.
    deferred_moves: BTreeMap<usize, BTreeSet<usize>>,
}

impl Operators {
    fn start(mut chain: Chain, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let is_pruned = rng.random_ratio(1, 3);
        let retention = if is_pruned { "--retain-blocks 5" } else { "" };
        let application_command = (seed % 3 == 2).then(|| {
            fs::write(chain.workspace.get_path("app.json"), create_ledger_genesis().to_string()).unwrap();
            format!("{EXECUTABLE}-ledger serve --address {{address}} --directory {{directory}} --snapshot-interval 20")
        });
        println!("seed {seed}: is_pruned {is_pruned}, has_application {}", application_command.is_some());
        chain.start_in_past(&format!("--block-interval-ms 200 {retention}"), application_command.as_deref());
        let urls =
            Vec::from_iter((0..MAX_NODES).filter(|&node| node != ARCHIVE).map(|node| chain.get_url(node)));
        chain.set_upstreams(ARCHIVE, &urls);
        if is_pruned {
            (0..4).for_each(|node| chain.list_archive(node, ARCHIVE));
        }
        let chain_id =
            wait_for_status(&chain.get_url(ARCHIVE), |status| status.archived_height > 10).chain_id;
        chain.correct_clocks(&[0, 1, 2, 3, ARCHIVE]);
        Self {
            chain,
            rng,
            is_pruned,
            load: Arc::new(Load::new(chain_id.filter(|_| application_command.is_some()))),
            application_command,
            next_members: None,
            next_joiner: ARCHIVE + 1,
            addresses: BTreeMap::new(),
            move_count: 0,
            deferred_moves: BTreeMap::new(),
        }
    }

    /// Returns `None` if `procedure` does not apply in the present state.
    fn run_procedure(&mut self, procedure: Procedure) -> Option<()> {
        match procedure {
            Procedure::Drain => self.drain_and_stop(),
            Procedure::Stop => self.stop_member().map(drop),
            Procedure::Start => self.choose_stopped_member().map(|node| self.start_node(node)),
            Procedure::RestoreBackup => self.maintain_member(Self::restore_backup),
            Procedure::ReplaceDisk => self.maintain_member(Self::replace_disk),
            Procedure::MoveDataDirectory => self.maintain_member(Self::move_data_directory),
            Procedure::ReplaceConfiguration => self.maintain_member(Self::replace_configuration),
            Procedure::SetAddress => self.move_validator(),
            Procedure::ChangeRoster => self.change_roster(),
            Procedure::FinishChange => self.finish_change(),
            Procedure::ChangeAddress => self.change_address(),
            Procedure::ReplaceTransportKey => self.replace_transport_key(),
            Procedure::ReplaceShare => self.replace_share(),
            Procedure::ForceHandover => self.force_handover(),
        }
    }

    fn choose_running_member(&mut self) -> usize {
        *self.chain.list_running_members().choose(&mut self.rng).expect("a quorum runs")
    }

    fn choose_stopped_member(&mut self) -> Option<usize> {
        self.chain.members.iter().copied().filter(|&node| !self.chain.is_running(node)).choose(&mut self.rng)
    }

    /// Whether the present and the next set both keep t running members without `node`.
    fn can_stop(&self, node: usize) -> bool {
        self.next_members.iter().chain([&self.chain.members]).all(|members| {
            let others = members.iter().filter(|&&other| other != node && self.chain.is_running(other));
            !members.contains(&node) || others.count() >= get_threshold(members.len())
        })
    }

    /// Runs a command that may refuse, and returns its standard output if it has exited with 0.
    fn try_command(&self, arguments: &str) -> Option<String> {
        let mut process = self.chain.workspace.spawn(arguments);
        let status = wait_for(arguments, || process.poll_exit());
        println!("  {arguments}: {status} {}", process.read_stderr().lines().last().unwrap_or_default());
        assert!(matches!(status.code(), Some(0..=2)));
        status.success().then(|| process.read_stdout())
    }

    #[track_caller]
    fn wait_until_confirmed(&self, node: usize) {
        let url = self.chain.get_url(node);
        wait_for(&format!("the recovery of node {node}"), || {
            let status = fetch_status(&url)?;
            let is_recovered = (status.state, status.epoch, status.vote_log)
                == (State::Ready, self.chain.epoch, Some(VoteLogState::Confirmed));
            let is_executing =
                status.application.is_none_or(|status| status.state == ApplicationState::Ready);
            (is_recovered && is_executing && fetch_metric(&url, "tiercert_damaged_files")? == 0.0)
                .then_some(())
        });
    }

    #[track_caller]
    fn assert_service(&mut self) {
        self.chain.wait_for_members();
        self.chain.list_running_members().into_iter().for_each(|node| self.wait_until_confirmed(node));
        let node = self.choose_running_member();
        self.save_transaction(node);
    }

    /// A node may refuse for a moment after the return of a peer.
    #[track_caller]
    fn save_transaction(&self, node: usize) {
        let (connection, url) = (self.chain.format_connection(node), self.chain.get_url(node));
        wait_for("a saved transaction", || {
            let arguments =
                format!("submit --payload {} --level saved {connection}", self.load.create_probe());
            let mut process = self.chain.workspace.spawn(&arguments);
            wait_for(&arguments, || process.poll_exit()).success().then_some(())
        });
        if let Some(first) = wait_for_status(&url, |_| true).application {
            wait_for_status(&url, |status| {
                status.application.as_ref().is_some_and(|later| later.certified_app_height > first.app_height)
            });
        }
    }

    fn run_steps(&mut self, step_count: usize) {
        let started_at = Instant::now();
        self.assert_service();
        for step in 0..step_count {
            let procedure = loop {
                let (procedure, _) =
                    PROCEDURE_WEIGHTS.choose_weighted(&mut self.rng, |entry| entry.1).unwrap();
                if self.run_procedure(*procedure).is_some() {
                    break procedure;
                }
            };
            let (chain, elapsed) = (&self.chain, started_at.elapsed());
            let (epoch, members, running) = (chain.epoch, &chain.members, chain.list_running_members());
            println!(
                "step {step}, {elapsed:.0?}: {procedure:?} left epoch {epoch}, {members:?}, running {running:?}"
            );
            self.assert_service();
        }
        self.finish_change();
        while let Some(node) = self.choose_stopped_member() {
            self.start_node(node);
        }
        // Files that a step has left wrong may show only at the next start.
        let members = self.chain.members.clone();
        self.chain.kill_nodes(&members);
        self.chain.spawn_nodes(&members);
        self.assert_service();
        // Each member is needed for the votes and the share of a quorum without one of these two groups.
        for group in members.chunks(members.len() - get_threshold(members.len())).take(2) {
            self.chain.kill_nodes(group);
            self.assert_service();
            self.chain.spawn_nodes(group);
            self.assert_service();
        }
    }
}

fn run_seed(seed: u64, step_count: usize) {
    let mut operators = Operators::start(Chain::with_node_count(MAX_NODES), seed);
    let urls = Vec::from_iter((0..MAX_NODES).map(|node| operators.chain.get_url(node)));
    let load = operators.load.clone();
    thread::scope(|scope| {
        scope.spawn(|| load.submit_until_finished(&urls));
        let result = scope.spawn(|| operators.run_steps(step_count)).join();
        load.is_finished.store(true, Relaxed);
        result.unwrap_or_else(|cause| std::panic::resume_unwind(cause));
    });
}

/// `PROCEDURE_SEEDS=FIRST..END` selects other seeds, and runs 30 steps with each.
#[test]
fn random_procedures_neither_halt_the_chain_nor_leave_a_validator_down() {
    let Ok(range) = std::env::var("PROCEDURE_SEEDS") else {
        return DEFAULT_RUNS.into_iter().for_each(|(seed, step_count)| run_seed(seed, step_count));
    };
    let (first, end) = range.split_once("..").expect("PROCEDURE_SEEDS has the form FIRST..END");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(|seed| run_seed(seed, 30));
}

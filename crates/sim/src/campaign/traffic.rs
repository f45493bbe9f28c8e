//! A second run of some seeds, in which [clients](super::clients) fill small blocks through faults, long outages and
//! changes of the set. No validator is Byzantine, since a faulty source or proposer may reorder transactions.

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tiercert_types::{Level, Parameters, get_fault_bound};

use super::{
    Campaign, LARGE_RULE_SIZE, Options,
    clients::{Client, Clients},
    faults::{FAULTS, TRANSIENT_FAULTS},
    pick,
};
use crate::{ApplicationBehavior, Config, MILLISECOND, Property, SECOND, Simulation, Violation};

/// One of this many seeds has the second run.
const SEED_PERIOD: u64 = 10;
const MIN_SET_SIZE: usize = 4;
const PAYLOAD_SIZES: [usize; 6] = [4, 8, 8, 40, 250, 2000];
/// Without a fault, no load keeps blocks from becoming final for longer.
const MAX_PAUSE_US: u64 = 3 * SECOND;

pub(super) fn has_traffic(seed: u64, options: Options) -> bool {
    seed % SEED_PERIOD == 6 && !options.bls && !options.application
}

pub(super) fn draw_config(seed: u64, options: Options, rng: &mut ChaCha8Rng) -> Config {
    let (node_count, region_count) = (rng.random_range(MIN_SET_SIZE..=10), rng.random_range(1..=4));
    let max_delay_ms = pick(rng, &[2, 50, 150]);
    let mut draw_delay_ms = |is_local| rng.random_range(0..=if is_local { 2 } else { max_delay_ms });
    let mut draw_row = |from| Vec::from_iter((0..region_count).map(|to| draw_delay_ms(from == to)));
    let delays_ms = (0..region_count).map(&mut draw_row).collect();
    let joiner_count =
        if rng.random_bool(0.35) { rng.random_range(0..=node_count - MIN_SET_SIZE) } else { 0 };
    Config {
        seed,
        regions: (0..node_count).map(|node| node % region_count).collect(),
        joiner_count,
        delays_ms,
        parameters: Parameters {
            max_block_bytes: pick(rng, &[8192, 32_768, 65_536]),
            ..Parameters::default()
        },
        min_rule_size: if rng.random_bool(0.3) { LARGE_RULE_SIZE } else { 0 },
        initial_app_height: (joiner_count == 0 && rng.random_bool(0.2)).then_some(1),
        models_connections: rng.random_bool(0.3),
        reports_reachability: rng.random(),
        batch_delay_us: 2 * MILLISECOND,
        checks_rules: !options.promises_only,
        only_property: options.only,
        ..Config::new(node_count)
    }
}

impl Campaign {
    fn draw_clients(&mut self) -> Clients {
        let (config, rng) = (&self.simulation.config, &mut self.rng);
        let capacity = config.parameters.max_block_bytes as u64 * 1000 / config.block_interval_ms;
        let (load_percent, common_bytes) = (pick(rng, &[30, 90, 200, 400]), pick(rng, &PAYLOAD_SIZES));
        let (is_mixed, client_count) = (rng.random_bool(0.3), pick(rng, &[2, config.regions.len()]));
        let first_process = rng.random_range(0..config.regions.len());
        let draw_client = |index| Client {
            process: (first_process + index) % config.regions.len(),
            payload_bytes: if is_mixed { pick(rng, &PAYLOAD_SIZES) } else { common_bytes },
            bytes_per_second: capacity * load_percent / 100 / client_count as u64,
            credit_bytes: 0,
            session_index: None,
        };
        let clients = Vec::from_iter((0..client_count).map(draw_client));
        self.log(format_args!("{load_percent}% of the capacity, from {clients:?}"));
        Clients::new(clients, ChaCha8Rng::seed_from_u64(self.rng.random()))
    }

    fn pause_clients(&mut self, is_paused: bool) {
        self.clients.iter_mut().for_each(|clients| clients.is_paused = is_paused);
    }

    pub(super) fn run_with_traffic(&mut self) -> Result<(), Violation> {
        let members = self.simulation.list_members();
        self.simulation.wait_for_new_block(&members, Level::Saved, 60 * SECOND)?;
        self.simulation.run_for(3 * SECOND)?;
        self.clients = Some(self.draw_clients());
        self.require_steady_finality()?;
        if self.simulation.config.joiner_count > 0 {
            (0..self.rng.random_range(1..=2)).try_for_each(|_| self.run_change())?;
        } else if self.rng.random() {
            self.run_outage()?;
        } else {
            self.inject_faults(&FAULTS)?;
        }
        self.restore_cluster()?;
        self.run_for(5 * SECOND)?;
        if self.has_application() {
            self.repair_applications()?;
        }
        let clients = self.clients.take().expect("the clients were drawn");
        let (members, timeout_us) = (self.simulation.list_members(), self.get_progress_timeout_us());
        self.simulation.wait_for_new_block(&members, Level::Saved, timeout_us)?;
        let inclusion = clients.wait_for_inclusion(&mut self.simulation);
        clients.check_order(&mut self.simulation).and(inclusion)?;
        self.simulation.finish()
    }

    fn require_steady_finality(&mut self) -> Result<(), Violation> {
        for _ in 0..3 {
            let height = self.simulation.get_chain().len();
            self.run_for(MAX_PAUSE_US)?;
            if self.simulation.get_chain().len() == height {
                let detail = format!("a load alone stops finality at height {height}");
                self.simulation.get_current_mut().checker.report(Property::Progress, detail);
            }
        }
        Ok(())
    }

    /// Outlasts the time for which batches are held, while the rest of the chain continues or halts.
    fn run_outage(&mut self) -> Result<(), Violation> {
        let (duration_us, regions) =
            (pick(&mut self.rng, &[20, 35, 35, 70]) * SECOND, &self.simulation.config.regions);
        let region = pick(&mut self.rng, regions);
        let region_members = self.list_processes(|_, process| regions[process] == region);
        let group = if self.rng.random() { region_members } else { self.draw_group() };
        self.log(format_args!("an outage of {group:?} for {duration_us} us"));
        for &process in &group {
            if self.has_application() {
                let behavior = ApplicationBehavior { is_running: false, ..ApplicationBehavior::default() };
                self.simulation.restart_application(process, behavior);
                self.defer(duration_us, move |simulation| simulation.restore_application(process));
            }
        }
        match self.rng.random_range(0..4) {
            _ if self.has_application() => {}
            0 => group.into_iter().for_each(|process| {
                self.simulation.pause(process);
                self.defer(duration_us, move |simulation| simulation.resume(process));
            }),
            kind => self.simulation.partition(&group, kind == 1, duration_us),
        }
        // The load would only cost time in between.
        self.run_for(4 * SECOND)?;
        self.pause_clients(true);
        self.run_for(duration_us - 5 * SECOND)?;
        self.pause_clients(false);
        self.run_for(SECOND)
    }

    /// Changes the set and `max_block_bytes`, with or without faults.
    fn run_change(&mut self) -> Result<(), Violation> {
        let (mut members, epoch) = (self.list_processes(|_, _| true), self.simulation.get_epoch());
        members.shuffle(&mut self.rng);
        members.truncate(self.rng.random_range(MIN_SET_SIZE..=members.len()));
        let mut parameters = self.simulation.config.parameters.clone();
        parameters.max_block_bytes /= pick(&mut self.rng, &[1, 1, 2]);
        self.log(format_args!("the set changes to {members:?}, with {parameters:?}"));
        self.simulation.start_change(&members, parameters);
        if self.rng.random() {
            self.inject_faults(&TRANSIENT_FAULTS)?;
            self.restore_cluster()?;
        }
        self.run_for(4 * SECOND)?;
        let timeout_us = self.get_progress_timeout_us();
        let has_begun = |simulation: &Simulation| simulation.get_epoch() > epoch;
        self.simulation.wait_until("the next epoch begins", timeout_us, has_begun)?;
        self.fault_bound = get_fault_bound(members.len());
        self.run_for(2 * SECOND)?;
        self.simulation.wait_for_new_block(&members, Level::Saved, timeout_us).map(drop)
    }
}

//! Derives a cluster and a fault schedule from a seed, and requires progress once the faults have ended.

mod applications;
mod clients;
mod clocks;
mod dissemination;
mod episodes;
mod faults;
mod load;
mod requirements;
mod traffic;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
};

use parking_lot::Mutex;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use tiercert_types::{Parameters, Transaction, ValidatorIndex, development::CombineMode, get_fault_bound};

use self::{clients::Clients, faults::FAULTS, requirements::allows_schedule_capture};
use crate::{
    Config, DiskFault, Flood, HostConfig, MILLISECOND, ProcessId, Property, Simulation, Violation,
    config::Keys,
};

/// Every third seed follows the rules of a set of this size, however few validators it has.
const LARGE_RULE_SIZE: usize = 500;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Options {
    /// Use BLS12-381 in place of the mock scheme, with at most 7 validators.
    #[arg(long)]
    pub bls: bool,
    /// Give the chain an application, and disturb its processes. `--only P6` implies it.
    #[arg(long)]
    pub application: bool,
    /// Run only the clients' traffic, which otherwise follows every tenth seed.
    #[arg(long, conflicts_with_all = ["bls", "application"])]
    pub traffic: bool,
    /// Ignore a broken voting rule until it breaks a promise.
    #[arg(long)]
    pub promises_only: bool,
    /// Ignore the violations of all other properties.
    #[arg(long, value_name = "PROPERTY")]
    pub only: Option<Property>,
    /// Use no other kind of flood.
    #[arg(long)]
    pub flood: Option<Flood>,
    /// Print every fault and message.
    #[arg(long)]
    pub verbose: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    pub validator_count: usize,
    pub block_count: usize,
    pub simulated_us: u64,
    pub trace_digest: u64,
}

type Undo = Box<dyn FnOnce(&mut Simulation)>;

struct Campaign {
    simulation: Simulation,
    rng: ChaCha8Rng,
    options: Options,
    fault_bound: usize,
    /// Whether any number of disks may be emptied. P1 to P3 must still hold, but not P4 or progress.
    exceeds_fault_bound: bool,
    /// How a disk is set back to its backup: [`DiskFault::Old`] or [`DiskFault::Copy`].
    restore_fault: DiskFault,
    /// The validators whose clock has been set back.
    slow_clocks: BTreeSet<ValidatorIndex>,
    undos: BTreeMap<u64, Undo>,
    transactions: Vec<Transaction>,
    /// They submit whenever the campaign runs the simulation.
    clients: Option<Clients>,
}

fn pick<T: Copy>(rng: &mut ChaCha8Rng, values: &[T]) -> T {
    *values.choose(rng).expect("values is not empty")
}

fn draw_config(seed: u64, options: Options, rng: &mut ChaCha8Rng) -> Config {
    let validator_count = match rng.random_range(0..if options.bls { 800 } else { 1000 }) {
        0..400 => 4,
        400..800 => rng.random_range(5..=7),
        800..960 => rng.random_range(8..=13),
        960..999 => rng.random_range(14..=40),
        _ => 100,
    };
    let region_count = rng.random_range(1..=4);
    let max_delay_ms = pick(rng, &[50, 150, 150]);
    let mut delays_ms = vec![vec![0; region_count]; region_count];
    delays_ms.iter_mut().enumerate().for_each(|(from, row)| {
        row.iter_mut().enumerate().for_each(|(to, delay_ms)| {
            *delay_ms = rng.random_range(0..=if from == to { 2 } else { max_delay_ms })
        });
    });
    let mut byzantine: Vec<_> = ValidatorIndex::iter_all(validator_count).collect();
    if rng.random_bool(0.8) {
        byzantine.shuffle(rng);
    }
    let fault_bound = get_fault_bound(validator_count);
    let some = rng.random_range(0..=fault_bound);
    byzantine.truncate(pick(rng, &[some, fault_bound, fault_bound, 0]));
    let max_block_bytes = pick(rng, &[2048, 65_536]);
    Config {
        joiner_count: 0,
        min_rule_size: if seed % 3 == 2 { LARGE_RULE_SIZE } else { 0 },
        initial_app_height: (options.application || options.only == Some(Property::P6))
            .then(|| pick(rng, &[1, 100])),
        seed,
        // The minimum of two draws makes the regions uneven.
        regions: (0..validator_count)
            .map(|_| rng.random_range(0..region_count).min(rng.random_range(0..=region_count)))
            .collect(),
        delays_ms,
        parameters: Parameters {
            combine_mode: pick(rng, &[CombineMode::Batch, CombineMode::Batch, CombineMode::Individual]),
            max_block_bytes,
            shard_size: pick(rng, &[2, 3, 5, 32]).max(validator_count / 10),
            redundancy: pick(rng, &[1, 2, 2, 3]),
            stripe_bytes: pick(rng, &[128, max_block_bytes]),
            max_delay_ms,
            global_merge: rng.random_bool(0.15),
            ..Parameters::default()
        },
        block_interval_ms: if rng.random_bool(if validator_count < 14 { 0.06 } else { 0.2 }) {
            pick(rng, &[100, 2000, 30_000, 60_000])
        } else {
            pick(rng, &[250, 500, 500])
        },
        share_width: pick(rng, &[1, 1, 2]),
        twins: byzantine.iter().copied().filter(|_| rng.random_bool(0.25)).collect(),
        byzantine,
        opposite_vote_keys: None,
        uses_bls: options.bls,

        hosts: rng.random_bool(0.15).then(|| HostConfig {
            host_count: rng.random_range(1..=4),
            cores_per_host: validator_count.div_ceil(4),
        }),
        models_connections: rng.random_bool(0.3),
        reports_reachability: rng.random(),
        batch_delay_us: pick(rng, &[0, 2 * MILLISECOND, 5 * MILLISECOND]),
        checks_rules: !options.promises_only,
        only_property: options.only,
    }
}

/// Runs the campaign of `seed`. A panic of the protocol is a violation too.
pub fn run_seed(seed: u64, options: Options) -> Result<Summary, Violation> {
    if options.traffic {
        return run_traffic(seed, options);
    }
    let summary = run_faults(seed, options)?;
    if traffic::has_traffic(seed, options) {
        run_traffic(seed, options)?;
    }
    Ok(summary)
}

fn create_rng(seed: u64, stream: u64) -> ChaCha8Rng {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(stream);
    rng
}

fn run_traffic(seed: u64, options: Options) -> Result<Summary, Violation> {
    let mut rng = create_rng(seed, 2);
    let config = traffic::draw_config(seed, options, &mut rng);
    run_campaign(Campaign::new(config, rng, options), Campaign::run_with_traffic)
}

fn run_faults(seed: u64, options: Options) -> Result<Summary, Violation> {
    let mut rng = create_rng(seed, 1);
    let mut config = draw_config(seed, options, &mut rng);
    let has_load = config.initial_app_height.is_none() && load::configure_load(&mut config);
    if !has_load && config.byzantine.len() >= 3 && rng.random_bool(0.05) {
        config.block_interval_ms = 60_000;
    }
    if allows_schedule_capture(&config) && rng.random_bool(0.8) {
        config.byzantine = Keys::new(&config).compute_proposer_order()[..config.byzantine.len()].to_vec();
        config.twins.clear();
    }
    let exceeds_fault_bound = rng.random_bool(0.1);
    let campaign = Campaign { exceeds_fault_bound, ..Campaign::new(config, rng, options) };
    run_campaign(campaign, if has_load { Campaign::require_service } else { Campaign::run })
}

fn run_campaign(
    mut campaign: Campaign,
    run: fn(&mut Campaign) -> Result<(), Violation>,
) -> Result<Summary, Violation> {
    campaign.log(format_args!("{:?}", campaign.simulation.config));
    let options = campaign.options;
    if options.verbose {
        campaign.simulation.observer = Some(Box::new(|time_us, process, recipients, message| {
            println!("{time_us} {process} -> {recipients:?} {message:?}");
        }));
    }
    let result = catch_unwind(AssertUnwindSafe(|| run(&mut campaign)));
    let simulation = &campaign.simulation;
    let result = result.unwrap_or_else(|payload| {
        let text =
            payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Err(Violation {
            property: Property::Panic,
            time_us: simulation.get_time_us(),
            detail: text.unwrap_or("").into(),
        })
    });
    if let Some(violation) =
        result.err().filter(|violation| options.only.is_none_or(|only| only == violation.property))
    {
        return Err(violation);
    }
    Ok(Summary {
        validator_count: simulation.config.regions.len(),
        block_count: simulation.get_chain().len(),
        simulated_us: simulation.get_time_us(),
        trace_digest: simulation.get_trace_digest(),
    })
}

/// Runs `seeds` in parallel until `max_failures` have failed, and prints each failure when it occurs. Returns the
/// passes, and the failures by seed.
pub fn run_seeds(
    seeds: Range<u64>,
    options: Options,
    thread_count: usize,
    max_failures: usize,
) -> (Vec<Summary>, BTreeMap<u64, Violation>) {
    let shared = Mutex::new((seeds, Vec::new(), BTreeMap::new()));
    let take_seed = || {
        let (seeds, _, failures) = &mut *shared.lock();
        seeds.next().filter(|_| failures.len() < max_failures)
    };
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    match run_seed(seed, options) {
                        Ok(summary) => shared.lock().1.push(summary),
                        Err(violation) => {
                            println!("seed {seed}: {violation}");
                            shared.lock().2.insert(seed, violation);
                        }
                    }
                }
            });
        }
    });
    let (_, summaries, failures) = shared.into_inner();
    (summaries, failures)
}

impl Campaign {
    fn new(config: Config, rng: ChaCha8Rng, options: Options) -> Self {
        Self {
            fault_bound: get_fault_bound(config.regions.len() - config.joiner_count),
            exceeds_fault_bound: false,
            simulation: Simulation::new(config),
            rng,
            options,
            restore_fault: DiskFault::Old,
            slow_clocks: BTreeSet::new(),
            undos: BTreeMap::new(),
            transactions: Vec::new(),
            clients: None,
        }
    }

    fn log(&self, entry: std::fmt::Arguments<'_>) {
        if self.options.verbose {
            println!("{} {entry}", self.simulation.get_time_us());
        }
    }

    fn run(&mut self) -> Result<(), Violation> {
        if self.has_application() {
            return self.run_with_applications();
        }
        self.run_clock_episode()?;
        self.configure_processes();
        self.inject_faults(&FAULTS)?;
        if !self.exceeds_fault_bound {
            if self.rng.random_bool(0.35) {
                self.run_episode()?;
                if self.rng.random_bool(0.3) {
                    self.inject_faults(&FAULTS)?;
                }
            }
            self.end_faults()?;
            self.require_progress()?;
            if self.rng.random_bool(if self.simulation.processes.len() < 10 { 0.03 } else { 0.5 })
                || allows_schedule_capture(&self.simulation.config)
            {
                self.require_inclusion()?;
            }
            if self.rng.random_bool(if self.simulation.processes.len() < 10 { 0.03 } else { 0.3 }) {
                self.require_flood_tolerance()?;
            }
            if self.simulation.config.block_interval_ms <= 500
                && self.rng.random_bool([0.0, 0.02, 0.1, 0.5][self.simulation.config.byzantine.len().min(3)])
            {
                self.require_short_gaps()?;
            }
            if self.rng.random_bool(0.15) {
                self.require_refusal(false)?;
            }
            if self.allows_catch_up() && self.rng.random_bool(0.02) {
                self.require_catch_up()?;
            }
            if self.allows_selective_parity() && self.rng.random_bool(0.2) {
                self.require_final_proposals()?;
            }
            if self.simulation.config.block_interval_ms <= 500 && self.rng.random_bool(0.05) {
                self.require_recovery()?;
            }
            if self.simulation.config.byzantine.len() < self.fault_bound && self.rng.random_bool(0.3) {
                self.restore_copies()?;
            }
            if self.rng.random_bool(0.15) {
                self.require_refusal(true)?;
            }
        }
        self.simulation.finish()
    }

    fn has_application(&self) -> bool {
        self.simulation.config.initial_app_height.is_some()
    }

    fn draw_flood(&mut self) -> Flood {
        let flood = self.options.flood.unwrap_or(pick(&mut self.rng, &Flood::ALL));
        self.log(format_args!("the flood is {flood:?}"));
        flood
    }

    fn list_processes(&self, matches: impl Fn(&Simulation, ProcessId) -> bool) -> Vec<ProcessId> {
        (0..self.simulation.processes.len()).filter(|&process| matches(&self.simulation, process)).collect()
    }
}

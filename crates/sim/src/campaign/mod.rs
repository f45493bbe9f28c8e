//! Derives a cluster and a fault schedule from a seed, and requires progress once the faults have ended.

mod faults;

use std::{
    collections::BTreeMap,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
};

use parking_lot::Mutex;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use tiercert_types::{
    Height, Level, Parameters, State, Transaction, ValidatorIndex, development::CombineMode, get_fault_bound,
};

use crate::{Config, MILLISECOND, ProcessId, Property, SECOND, Simulation, Tactics, Violation};

/// The 3 s until a refusal, after 2 s in which votes from before the partition may still form certificates.
const REFUSAL_TIMEOUT_US: u64 = 5 * SECOND;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Options {
    /// Use BLS12-381 in place of the mock scheme, with at most 7 validators.
    #[arg(long)]
    pub bls: bool,
    /// Ignore a broken voting rule until it breaks a promise.
    #[arg(long)]
    pub promises_only: bool,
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
    undos: BTreeMap<u64, Undo>,
    transactions: Vec<Transaction>,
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
        },
        block_interval_ms: pick(rng, &[250, 500, 500]),
        share_width: pick(rng, &[1, 1, 2]),
        twins: byzantine.iter().copied().filter(|_| rng.random_bool(0.25)).collect(),
        byzantine,
        uses_bls: options.bls,
        uses_wire_encoding: rng.random_bool(0.25),
        reports_reachability: rng.random(),
        batch_delay_us: pick(rng, &[0, 2 * MILLISECOND, 5 * MILLISECOND]),
        checks_rules: !options.promises_only,
    }
}

/// Runs the campaign of `seed`. A panic of the protocol is a violation too.
pub fn run_seed(seed: u64, options: Options) -> Result<Summary, Violation> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(1);
    let config = draw_config(seed, options, &mut rng);
    let mut campaign = Campaign {
        fault_bound: get_fault_bound(config.regions.len()),
        exceeds_fault_bound: rng.random_bool(0.1),
        simulation: Simulation::new(config),
        rng,
        options,
        undos: BTreeMap::new(),
        transactions: Vec::new(),
    };
    let result = catch_unwind(AssertUnwindSafe(|| campaign.run()));
    let simulation = &campaign.simulation;
    result.unwrap_or_else(|payload| {
        let text =
            payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Err(Violation {
            property: Property::Panic,
            time_us: simulation.get_time_us(),
            detail: text.unwrap_or("").into(),
        })
    })?;
    Ok(Summary {
        validator_count: simulation.config.regions.len(),
        block_count: simulation.get_chain().len(),
        simulated_us: simulation.get_time_us(),
        trace_digest: simulation.get_trace_digest(),
    })
}

/// Runs `seeds` in parallel until `max_failures` have failed. Returns the passes, and the failures by seed.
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
                        Err(violation) => drop(shared.lock().2.insert(seed, violation)),
                    }
                }
            });
        }
    });
    let (_, summaries, failures) = shared.into_inner();
    (summaries, failures)
}

impl Campaign {
    fn log(&self, entry: std::fmt::Arguments<'_>) {
        if self.options.verbose {
            println!("{} {entry}", self.simulation.get_time_us());
        }
    }

    fn run(&mut self) -> Result<(), Violation> {
        self.log(format_args!("{:?}", self.simulation.config));
        if self.options.verbose {
            self.simulation.observer = Some(Box::new(|time_us, process, recipients, message| {
                println!("{time_us} {process} -> {recipients:?} {message:?}");
            }));
        }
        self.configure_processes();
        self.inject_faults()?;
        if !self.exceeds_fault_bound {
            self.end_faults();
            self.require_progress()?;
            if self.rng.random_bool(0.15) {
                self.require_refusal()?;
            }
        }
        self.simulation.finish()
    }

    fn list_processes(&self, matches: impl Fn(&Simulation, ProcessId) -> bool) -> Vec<ProcessId> {
        (0..self.simulation.processes.len()).filter(|&process| matches(&self.simulation, process)).collect()
    }

    fn end_faults(&mut self) {
        std::mem::take(&mut self.undos).into_values().for_each(|undo| undo(&mut self.simulation));
        self.simulation.network.drop_rules.clear();
        for process in &mut self.simulation.processes {
            (process.max_sync_us, process.max_job_us) = (4 * MILLISECOND, 4 * MILLISECOND);
        }
        self.log(format_args!("the faults end"));
        if self.rng.random_bool(0.6) {
            self.silence_byzantine_validators();
        }
        // Validators that are merely down may use up the rest of the fault bound.
        if self.rng.random_bool(0.3) {
            let faulty_count =
                self.list_processes(Simulation::is_faulty).len() - self.simulation.config.twins.len();
            let mut candidates = self.list_processes(|simulation, process| !simulation.is_faulty(process));
            candidates.shuffle(&mut self.rng);
            for &process in &candidates[..self.fault_bound - faulty_count] {
                self.log(format_args!("process {process} stays down"));
                self.simulation.crash(process);
            }
        }
    }

    fn silence_byzantine_validators(&mut self) {
        self.log(format_args!("the Byzantine validators fall silent"));
        self.simulation.set_tactics(Tactics::default());
        for process in self.list_processes(|simulation, process| !simulation.is_correct(process)) {
            self.simulation.pause(process);
        }
    }

    /// Each of f consecutive faulty proposers may cost the longest view timeout.
    fn get_progress_timeout_us(&self) -> u64 {
        (60 + 15 * self.fault_bound as u64) * SECOND
    }

    fn list_running(&self) -> Vec<ProcessId> {
        self.list_processes(|simulation, process| {
            simulation.is_correct(process) && simulation.get_state(process).is_some()
        })
    }

    fn require_progress(&mut self) -> Result<(), Violation> {
        let (running, timeout_us) = (self.list_running(), self.get_progress_timeout_us());
        let (entry, simulation) = (pick(&mut self.rng, &running), &mut self.simulation);
        let shown_height = simulation.get_chain().len() as u64;
        simulation.wait_for_new_block(&running, Level::Saved, timeout_us)?;
        simulation.wait_until(
            "all are ready, and store every block that was shown",
            timeout_us,
            |simulation| {
                running.iter().all(|&process| {
                    simulation.get_state(process) == Some(State::Ready)
                        && simulation.get_stored_height(process) >= Height(shown_height)
                })
            },
        )?;
        let transaction = simulation.create_transaction(100, 120_000);
        if simulation.submit(entry, &transaction) == Some(Ok(())) {
            let id = transaction.compute_id();
            simulation.wait_until("an accepted transaction is final", timeout_us, |simulation| {
                simulation.is_included(&id)
            })?;
        }
        Ok(())
    }

    /// P5: splits the validators so that no t of them reach each other, and heals the split.
    fn require_refusal(&mut self) -> Result<(), Violation> {
        self.silence_byzantine_validators();
        // Messages that were held back or injected earlier arrive within this time.
        self.simulation.run_for(3 * SECOND)?;
        let (mut running, timeout_us) = (self.list_running(), self.get_progress_timeout_us());
        running.shuffle(&mut self.rng);
        let simulation = &mut self.simulation;
        let threshold = simulation.config.regions.len() - self.fault_bound;
        let group = &running[..self.rng.random_range(running.len() + 1 - threshold..threshold)];
        simulation.partition(group, false, u64::MAX);
        let last_slot = (simulation.get_time_us() / MILLISECOND + 50) / simulation.config.block_interval_ms;
        simulation.run_for(REFUSAL_TIMEOUT_US)?;
        for _ in 0..6 {
            let transaction = simulation.create_transaction(10, 60_000);
            let accepting =
                running.iter().find(|&&process| simulation.submit(process, &transaction) == Some(Ok(())));
            if accepting.is_some()
                || simulation.get_chain().last().is_some_and(|block| block.header.slot > last_slot)
            {
                simulation.checker.report(
                    Property::P5,
                    format!("process {accepting:?} serves, or the chain grows, without a quorum"),
                );
            }
            simulation.run_for(SECOND / 2)?;
        }
        simulation.network.drop_rules.clear();
        simulation.wait_for_new_block(&running, Level::Saved, timeout_us).map(drop)
    }
}

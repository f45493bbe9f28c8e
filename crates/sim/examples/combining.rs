//! Prints the time and the work of combining shares on shared, pausing hosts. See `journal/merge-stragglers.md`.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use clap::Parser;
use tiercert_protocol::{BlockId, Message};
use tiercert_sim::{Config, MILLISECOND, SECOND, Simulation, Violation};
use tiercert_types::{
    Height, Level,
    development::{CombineMode, Faults},
};

const REGION_COUNT: usize = 3;
const WARM_UP_US: u64 = 10 * SECOND;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 1000)]
    validators: usize,
    #[arg(long, default_value_t = 24)]
    hosts: usize,
    #[arg(long, default_value_t = 8)]
    cores: usize,
    /// For the hosts of each region, repeated cyclically.
    #[arg(long, value_delimiter = ',', default_value = "1")]
    cpu_slowdown: Vec<f64>,
    /// Likewise.
    #[arg(long, value_delimiter = ',', default_value = "0")]
    steal_percent: Vec<u64>,
    /// The mean time from one pause to the next.
    #[arg(long, default_value_t = 100)]
    period_ms: u64,
    #[arg(long)]
    individual: bool,
    #[arg(long, default_value_t = 20)]
    duration_s: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// 2% of the validators are offline, and 2% of the shares are invalid.
fn start_cluster(options: &Options) -> Result<Simulation, Violation> {
    let mut config = Config::new(options.validators).with_hosts(options.hosts, options.cores);
    config.seed = options.seed;
    config.regions = Vec::from_iter((0..options.validators).map(|process| process % REGION_COUNT));
    if options.individual {
        config.parameters.combine_mode = CombineMode::Individual;
    }
    let mut simulation = Simulation::new(config);
    for process in 0..options.validators {
        match process % 50 {
            49 => simulation.crash(process),
            _ => simulation.set_faults(process, Faults { forge_probability: 0.02, ..Faults::default() }),
        }
    }
    simulation.run_for(WARM_UP_US / 2)?;
    for (index, host) in simulation.hosts.iter_mut().enumerate() {
        let position = index / REGION_COUNT + options.seed as usize;
        let pause_us = options.steal_percent[position % options.steal_percent.len()] * options.period_ms * 10;
        host.cpu_slowdown = options.cpu_slowdown[position % options.cpu_slowdown.len()];
        host.pause_and_run_us =
            (pause_us > 0).then_some((pause_us, options.period_ms * MILLISECOND - pause_us));
    }
    simulation.run_for(WARM_UP_US / 2)?;
    Ok(simulation)
}

/// The events of one height in one region.
#[derive(Default)]
struct Merge {
    reported_owners: BTreeSet<u32>,
    /// When the mergers had reported t shares.
    reported_at_us: Option<u64>,
    requested_at_us: Option<u64>,
}

fn format_times(mut times_us: Vec<u64>) -> String {
    times_us.sort_unstable();
    let mean_us = times_us.iter().sum::<u64>() / times_us.len() as u64;
    let [p50, p90, p99] = [50, 90, 99].map(|percent| times_us[times_us.len() * percent / 100] / MILLISECOND);
    format!("{:.1} ({p50}/{p90}/{p99})", mean_us as f64 / MILLISECOND as f64)
}

fn main() -> Result<(), Violation> {
    let options = Options::parse();
    let mut simulation = start_cluster(&options)?;
    let merges = Rc::new(RefCell::new(BTreeMap::<(Height, usize), Merge>::new()));
    let (recorded, threshold) = (merges.clone(), simulation.get_genesis().threshold);
    simulation.observer = Some(Box::new(move |time_us, process, _, message| {
        let (mut merges, region) = (recorded.borrow_mut(), process % REGION_COUNT);
        match message {
            Message::HeldShares { block_id, owners } => {
                let merge = merges.entry((block_id.height, region)).or_default();
                merge.reported_owners.extend(owners.iter());
                if merge.reported_owners.len() >= threshold {
                    merge.reported_at_us.get_or_insert(time_us);
                }
            }
            Message::MergeRequest { preliminary, .. }
                if let Some(id) = BlockId::from_statement(&preliminary.statement) =>
            {
                merges.entry((id.height, region)).or_default().requested_at_us.get_or_insert(time_us);
            }
            _ => {}
        }
    }));
    let first_index = simulation.get_chain().len() + 1;
    simulation.take_usage();
    simulation.run_for(options.duration_s * SECOND)?;
    let (usage, end_index) = (simulation.take_usage(), simulation.get_chain().len());
    simulation.wait_until("the measured blocks are full", 60 * SECOND, |simulation| {
        (0..REGION_COUNT).all(|process| simulation.get_height(process, Level::Full).0 > end_index as u64)
    })?;
    let mut deliveries_us = BTreeMap::<_, Vec<_>>::new();
    for delivery in &simulation.deliveries {
        let key = (delivery.height, delivery.process % REGION_COUNT, delivery.level);
        deliveries_us.entry(key).or_default().push(delivery.time_us);
    }
    deliveries_us.values_mut().for_each(|times_us| times_us.sort_unstable());
    let mut columns = BTreeMap::<_, Vec<_>>::new();
    for block in &simulation.get_chain()[first_index..end_index] {
        let height = block.header.get_height();
        let slot_us = block.header.slot * simulation.config.block_interval_ms * MILLISECOND;
        let get_time_us = |region, level, percent: usize| {
            let times_us = &deliveries_us[&(height, region, level)];
            times_us[times_us.len() * percent / 100]
        };
        let last = (0..REGION_COUNT).max_by_key(|&region| get_time_us(region, Level::Full, 50));
        let region = last.expect("REGION_COUNT is positive");
        let [preliminary_us, full_us] =
            [Level::Preliminary, Level::Full].map(|level| get_time_us(region, level, 0));
        let merge = merges.borrow_mut().remove(&(height, region)).unwrap_or_default();
        let [report_us, request_us] = [merge.reported_at_us, merge.requested_at_us]
            .map(|time_us| time_us.unwrap_or(full_us).clamp(preliminary_us, full_us));
        for (name, time_us) in [
            ("round", get_time_us(region, Level::Full, 50) - slot_us),
            ("preliminary", preliminary_us - slot_us),
            ("combining", full_us - preliminary_us),
            ("until reports", report_us - preliminary_us),
            ("until request", request_us - preliminary_us),
        ] {
            columns.entry(name).or_default().push(time_us);
        }
    }
    columns.into_iter().for_each(|(name, times_us)| print!("{name} {}, ", format_times(times_us)));
    let total = usage.total;
    let [messages, checks, merges] =
        [total.messages, total.share_checks, total.merged_shares].map(|count| usage.compute_mean(count));
    println!("{} blocks, {messages:.2} messages, {checks:.2} checked, {merges:.2} merged", usage.block_count);
    Ok(())
}

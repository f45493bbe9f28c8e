//! The real pacer and the block size together, on random links at packet level.

use std::time::Duration;

use rand::{RngExt, seq::IndexedRandom};
use tiercert_network::testing::{ExcessPolicy, Path, Topology, VirtualNetwork};
use tiercert_sim::{Config, MILLISECOND, SECOND, Violation};
use tiercert_types::Level;

use crate::{
    load::*,
    trials::{Trial, run_trials},
};

const VALIDATOR_COUNT: usize = 13;

/// `mbit_s` has the link rate of each region.
pub fn start_on_links<'a>(
    trial: &'a mut Trial,
    config: Config,
    mbit_s: &[u64],
    wide_area_path: Path,
    excess_policy: ExcessPolicy,
) -> Result<Run<'a>, Violation> {
    let create_path = |&delay_ms: &u64| Path {
        delay: Duration::from_micros(delay_ms * MILLISECOND + 100),
        ..if delay_ms == 0 { Path::default() } else { wide_area_path }
    };
    let topology = Topology {
        node_regions: config.regions.clone(),
        paths: config.delays_ms.iter().map(|row| row.iter().map(create_path).collect()).collect(),
        node_mbit_s: mbit_s.iter().map(|&rate| Some(rate as f64)).collect(),
        excess_policy,
        mtu: 1500,
        congestion_control: String::new(),
    };
    let network = VirtualNetwork::new(topology, trial.rng.random());
    let mut run = Run::start(trial, config, None)?;
    run.simulation.network.packet_network = Some(network);
    run.simulation.run_for(SECOND)?;
    Ok(run)
}

/// Returns a run on links of 10 to 60 Mbit/s, and the bytes per second of the slowest.
fn start_on_random_links(trial: &mut Trial) -> Result<(Run<'_>, u64), Violation> {
    let (config, random) = (Config::new(VALIDATOR_COUNT), &mut trial.rng);
    let mbit_s = Vec::from_iter(config.delays_ms.iter().map(|_| random.random_range(10..=60u64)));
    let wide_area_path = Path {
        loss_probability: *[0.0, 0.001, 0.01].choose(random).unwrap(),
        reordering: Duration::from_millis(*[0, 1, 5].choose(random).unwrap()),
        ..Path::default()
    };
    let excess_policy = match *[None, Some(20), Some(50), Some(500)].choose(random).unwrap() {
        Some(queue_ms) => ExcessPolicy::Queue(Duration::from_millis(queue_ms)),
        None => ExcessPolicy::Policer { bucket_bytes: random.random_range(64_000..500_000) },
    };
    println!(
        "{mbit_s:?} Mbit/s, {excess_policy:?}, loss {}, reordering {:?}",
        wide_area_path.loss_probability, wide_area_path.reordering
    );
    let run = start_on_links(trial, config, &mbit_s, wide_area_path, excess_policy)?;
    Ok((run, mbit_s.iter().min().unwrap() * 125_000))
}

#[test]
fn a_load_that_fits_is_served_as_datagrams_with_little_loss() {
    run_trials(get_seed_count(), |trial| {
        let (mut run, link_bytes_per_second) = start_on_random_links(trial)?;
        run.apply_load(&[Sender::new(0..VALIDATOR_COUNT, link_bytes_per_second / 20, 500..=1500)], 15)?;
        let network = run.simulation.network.packet_network.as_ref().unwrap();
        let path_count: u64 =
            (0..VALIDATOR_COUNT).map(|node| network.get_statistics(node).datagram_paths).sum();
        let regions = &run.simulation.config.regions;
        let expected_count =
            regions.iter().flat_map(|own| regions.iter().filter(move |&other| other != own)).count();
        run.trial.record_figure("percent of paths on TCP", 100 - 100 * path_count / expected_count as u64, 5);
        run.trial.record_figure(
            "percent of datagrams dropped",
            (100 * network.drop_count / network.packet_count) as u64,
            3,
        );
        run.check_finality(&Vec::from_iter(0..VALIDATOR_COUNT))?;
        run.finish_without_refusal(1500)
    });
}

/// TCP carries the stored blocks here, but not the stripes of the live ones with their parity. The outage is 40 heights.
#[test]
fn region_does_not_fall_further_behind_with_udp_blocked_and_1_percent_loss() {
    run_trials(4, |trial| {
        let config = Config { regions: vec![0, 0, 1, 1, 2], ..Config::new(5) };
        let path = Path { loss_probability: 0.01, ..Path::default() };
        let policy = ExcessPolicy::Queue(Duration::from_millis(50));
        let mut run = start_on_links(trial, config, &[1000; 3], path, policy)?;
        let senders = [Sender::new(0..4, 250_000, MEDIUM_BYTES)];
        run.simulation.crash(4);
        run.apply_load(&senders, 20)?;
        run.simulation.network.packet_network.as_mut().unwrap().block_datagrams();
        run.simulation.start(4);
        run.apply_load(&senders, 60)?;
        let mut total_lag = 0;
        for _ in 0..60 {
            run.apply_load(&senders, 1)?;
            let [height, lagging_height] =
                [0, 4].map(|process| run.simulation.get_height(process, Level::Full));
            total_lag += height.distance_from(lagging_height);
        }
        run.trial.record_figure("mean heights behind in the second minute", total_lag / 60, 40);
        Ok(())
    });
}

#[test]
fn start_of_a_tenfold_overload_lets_no_transaction_with_a_lifetime_of_4_s_expire() {
    run_trials(48, |trial| {
        let sender = Sender::new(trial.select(0..13, 1), 15_000_000, MEDIUM_BYTES);
        let mut run = Run::start(trial, Config::new(13), Some(40))?;
        run.apply_load(&[Sender { lifetime_ms: 4000, ..sender }], 6)?;
        run.finish().map(drop)
    });
}

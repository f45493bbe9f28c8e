//! What [`DataPath::Lanes`] adds. `DATA_PATH=lanes` runs all other tests on it too.

use std::time::Duration;

use tiercert_network::testing::{ExcessPolicy, Path};
use tiercert_protocol::{LaneMessage, Message};
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation};
use tiercert_types::{DataPath, Parameters, development::Faults};

use crate::{load::*, packets::start_on_links, support::*, trials::run_trials};

const VALIDATOR_COUNT: usize = 13;

fn build_lanes_config() -> Config {
    let parameters = Parameters { data_path: DataPath::Lanes, ..Parameters::default() };
    Config { parameters, ..Config::new(VALIDATOR_COUNT) }
}

/// One client submits for 6 s. After 2 s, `inject_fault` gets its source.
fn check_order(inject_fault: fn(&mut Simulation, ProcessId)) -> TestResult {
    let mut simulation = start_cluster(build_lanes_config())?;
    let sources = record_messages(&mut simulation, |_, message| match message {
        Message::Lane(LaneMessage::Stripes(stripes)) => Some(stripes.batch.header.id.source.as_usize()),
        _ => None,
    });
    // A working aggregator is not the regular source.
    let (entry, mut ids) = (get_diagnostics(&simulation, 0).roles.aggregators[0] as ProcessId, Vec::new());
    for number in 0..1200 {
        let transaction = simulation.create_transaction(250, LIFETIME_MS);
        assert_eq!(simulation.submit(entry, &transaction), Some(Ok(())));
        ids.push(transaction.compute_id());
        simulation.run_for(5 * MILLISECOND)?;
        if number == 400 {
            inject_fault(&mut simulation, sources.borrow()[0]);
        }
    }
    simulation.run_for(3 * SECOND)?;
    let included =
        Vec::from_iter(simulation.get_chain().iter().flat_map(|block| block.transaction_ids.clone()));
    assert!(
        included == ids,
        "the chain has {} of {} transactions, or another order",
        included.len(),
        ids.len()
    );
    simulation.finish()
}

#[test]
fn transactions_of_a_client_keep_their_order() -> TestResult {
    check_order(|_, _| {})
}

#[test]
fn transactions_of_a_client_keep_their_order_when_their_source_fails() -> TestResult {
    check_order(Simulation::crash)?;
    check_order(Simulation::pause)?;
    check_order(|simulation, source| {
        simulation.set_faults(source, Faults { withhold: true, ..Faults::default() })
    })
}

#[test]
fn overloaded_links_carry_two_fifths_of_their_rate_as_payload() {
    run_trials(2, |trial| {
        let policy = ExcessPolicy::Queue(Duration::from_millis(50));
        let mut run = start_on_links(trial, build_lanes_config(), &[20; 3], Path::default(), policy)?;
        let senders = [Sender::new(0..VALIDATOR_COUNT, 2_500_000, MEDIUM_BYTES)];
        run.apply_load(&senders, 3)?;
        let bytes_per_second = run.apply_load(&senders, 8)?;
        run.trial.record_figure(
            "bytes per second below 1,000,000",
            1_000_000u64.saturating_sub(bytes_per_second),
            0,
        );
        run.check_finality(&senders[0].entries)?;
        run.finish().map(drop)
    });
}

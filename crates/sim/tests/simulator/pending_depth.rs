//! The bound on the blocks of skipped views, in a cluster with more validators than it allows views.

use tiercert_sim::{Config, ProposalTactic, SECOND, Tactics, Traffic};
use tiercert_types::Level;

use crate::support::*;

const VALIDATOR_COUNT: usize = 40;

/// All prepare votes are lost, and the f Byzantine validators propose valid, full blocks.
#[test]
fn skipped_blocks_are_bounded_for_any_validator_count() -> TestResult {
    let (all, byzantine) = (Vec::from_iter(0..VALIDATOR_COUNT), Vec::from_iter(2..15));
    let mut config =
        Config { regions: vec![0; VALIDATOR_COUNT], ..build_config(VALIDATOR_COUNT, &byzantine) };
    let max_block_bytes = 256 << 10;
    config.parameters.max_block_bytes = max_block_bytes;
    let mut simulation = start_cluster(config)?;
    drop_traffic(&mut simulation, &all, &all, &[Traffic::PrepareVotes]);
    simulation.set_tactics(Tactics { proposals: ProposalTactic::FullBlock, ..Tactics::default() });
    let first_view = get_diagnostics(&simulation, 0).roles.view;
    // The minimum over several views leaves out the proposals that are being assembled.
    let mut measure_retained_bytes = |views: std::ops::Range<u64>| {
        let mut min_bytes = usize::MAX;
        loop {
            assert!(simulation.get_time_us() < 2000 * SECOND, "{}", simulation.describe_processes());
            simulation.run_for(SECOND)?;
            let view_count = get_diagnostics(&simulation, 0).roles.view - first_view;
            if views.contains(&view_count) {
                min_bytes = min_bytes.min(simulation.get_heap_usage(0).current_bytes);
            } else if view_count >= views.end {
                return Ok(min_bytes);
            }
        }
    };
    let (early_bytes, late_bytes) = (measure_retained_bytes(34..44)?, measure_retained_bytes(52..62)?);
    assert!(late_bytes < early_bytes + 2 * max_block_bytes, "{early_bytes} bytes, then {late_bytes}");

    simulation.set_tactics(Tactics::default());
    simulation.network.drop_rules.clear();
    simulation.wait_for_new_block(&[0], Level::Saved, 60 * SECOND)?;
    wait_until_ready(&mut simulation, &[0], 10 * SECOND)?;
    let transaction = simulation.create_transaction(50, 60_000);
    assert_eq!(simulation.submit(0, &transaction), Some(Ok(())));
    simulation
        .wait_until("inclusion", 3 * SECOND, |simulation| simulation.is_included(&transaction.compute_id()))
        .map(drop)
}

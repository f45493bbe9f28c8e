//! The order of a client's transactions across a halt.

use std::collections::HashMap;

use rand::RngExt;
use tiercert_sim::{MILLISECOND, ProcessId, SECOND};
use tiercert_types::{Hash, Transaction};

use crate::{load::*, support::*, trials::run_trials};

const VALIDATOR_COUNT: usize = 13;
const INTERVAL_US: u64 = 10 * MILLISECOND;

/// Submits to random validators, and appends what they accept or defer to `submissions`.
fn submit_transactions(
    run: &mut Run,
    submissions: &mut Vec<(ProcessId, Hash)>,
    payload_bytes: usize,
    duration_us: u64,
) -> TestResult {
    for _ in 0..duration_us / INTERVAL_US {
        let entry = run.trial.rng.random_range(0..VALIDATOR_COUNT);
        let mut payload = vec![0; payload_bytes];
        payload[..8].copy_from_slice(&run.trial.rng.random::<u64>().to_be_bytes());
        let transaction =
            Transaction { payload: payload.into(), ..run.simulation.create_transaction(0, 115_000) };
        if run.simulation.submit(entry, &transaction) == Some(Ok(())) {
            submissions.push((entry, transaction.compute_id()));
        }
        run.simulation.run_for(INTERVAL_US)?;
    }
    Ok(())
}

/// The halt outlasts `MAX_BATCH_AGE_US`, and begins while the lanes have open batches.
#[test]
fn transactions_of_a_client_keep_their_order_across_a_long_halt() {
    run_trials(4, |trial| {
        let mut config = build_config(VALIDATOR_COUNT, &[]);
        config.parameters.max_block_bytes = 192 << 10;
        let (mut run, mut submissions) = (Run::start(trial, config, None)?, Vec::new());
        submit_transactions(&mut run, &mut submissions, 20_000, 4 * SECOND)?;
        let group = run.trial.select(0..VALIDATOR_COUNT, 5);
        run.simulation.partition(&group, false, 35 * SECOND);
        submit_transactions(&mut run, &mut submissions, 20_000, 35 * SECOND)?;
        submit_transactions(&mut run, &mut submissions, 250, 6 * SECOND)?;
        run.simulation.run_for(20 * SECOND)?;

        let final_ids = run.simulation.get_chain().iter().flat_map(|block| &block.transaction_ids);
        let positions: HashMap<_, _> = final_ids.zip(0usize..).collect();
        submissions.retain(|&(entry, id)| run.simulation.find_late_refusal(entry, id).is_none());
        assert!(submissions.len() >= 50, "only {} transactions were accepted", submissions.len());
        let (mut last_positions, mut inversion_count) = (HashMap::new(), 0);
        for (entry, id) in &submissions {
            let position = *positions.get(id).expect("each accepted transaction is final");
            inversion_count += u64::from(last_positions.insert(entry, position) > Some(position));
        }
        run.trial.record_figure("transactions that overtook an earlier one", inversion_count, 0);
        run.simulation.finish()
    });
}

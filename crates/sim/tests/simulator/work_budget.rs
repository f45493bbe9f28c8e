//! Input whose cost exceeds that of its message is charged what it costs.

use tiercert_protocol::{LaneEntry, LaneMessage, Message, Segment};
use tiercert_sim::{Config, SECOND, Simulation};
use tiercert_types::{
    MAX_PAYLOAD_BYTES, Transaction, View,
    development::{CombineMode, Faults},
};

use crate::support::*;

/// Returns the start of a stream for the proposer of `view`, or without that for a source.
fn build_message(transactions: Vec<Transaction>, stream_id: u64, view: Option<View>) -> Message {
    let entries = transactions.into_iter().map(|transaction| LaneEntry { transaction, gas: 0 }).collect();
    let segment = Segment { stream_id, offset: 0, entries };
    Message::Lane(match view {
        Some(view) => LaneMessage::Offer { segment, view, base: None, destination: None },
        None => LaneMessage::Transactions { segment, needs_receipt: false },
    })
}

#[test]
fn transactions_of_a_peer_are_dropped_unread_after_many_useless_ones() -> TestResult {
    for (is_repeated, is_offer) in [(true, true), (false, true), (true, false), (false, false)] {
        let mut simulation = start_cluster(build_config(7, &[1, 4]))?;
        let view = is_offer.then(|| View(get_diagnostics(&simulation, 0).statistics.view + 1));
        for batch in 0..40u32 {
            // A new transaction expires before a block can take it.
            let expires_at_ms =
                simulation.create_transaction(0, if is_repeated { 60_000 } else { 0 }).expires_at_ms;
            let first_number = if is_repeated { 0 } else { batch * 13_000 };
            let build_transaction =
                |number: u32| Transaction { payload: number.to_be_bytes().to_vec().into(), expires_at_ms };
            let transactions = (first_number..first_number + 13_000).map(build_transaction).collect();
            simulation.inject_message(to_index(1), 0, build_message(transactions, first_number.into(), view));
            simulation.run_for(0)?;
        }
        // The sender of a malformed message is blamed if that is read.
        for sender in [1, 4] {
            let transactions = vec![simulation.create_transaction(MAX_PAYLOAD_BYTES + 1, 1000)];
            simulation.inject_message(to_index(sender), 0, build_message(transactions, 0, view));
            simulation.run_for(0)?;
        }
        assert_eq!(
            get_diagnostics(&simulation, 0).statistics.blamed,
            [4],
            "is_repeated {is_repeated}, is_offer {is_offer}"
        );
    }
    Ok(())
}

#[test]
fn invalid_wide_shares_of_one_validator_cost_at_most_a_tenth_of_a_core() -> TestResult {
    /// The check of 64 points, one at a time.
    const SHARE_CHECK_MS: u64 = 90;
    let mut config = Config { share_width: 64, regions: vec![0; 4], ..build_config(4, &[1]) };
    config.parameters.combine_mode = CombineMode::Individual;
    let mut simulation = start_cluster(config)?;
    simulation.set_faults(1, Faults { forge_probability: 1.0, ..Faults::default() });
    simulation.run_for(10 * SECOND)?;
    let count_rejections = |simulation: &Simulation| {
        [0, 2, 3].map(|process| get_diagnostics(simulation, process).statistics.bad_shares_rejected)
    };
    let before = count_rejections(&simulation);
    simulation.run_for(20 * SECOND)?;
    let max_count =
        count_rejections(&simulation).into_iter().zip(before).map(|(after, before)| after - before).max();
    assert!((1..=2000 / SHARE_CHECK_MS).contains(&max_count.unwrap()), "{max_count:?}");
    Ok(())
}

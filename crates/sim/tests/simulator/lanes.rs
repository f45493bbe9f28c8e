//! The order of transactions, faulty sources, and the pace of the lanes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::RngExt;
use tiercert_network::testing::{ExcessPolicy, Path};
use tiercert_protocol::{Acknowledgement, BatchId, BlockId, LaneEntry, LaneMessage, Message, Segment};
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation, SourceTactic, Tactics, Violation};
use tiercert_types::{
    Height, Level, NotReadyReason, Parameters, Refusal, Statement, Transaction, ValidatorIndex, View,
    development::Faults,
};

use crate::{
    admission::build_four_regions, load::*, packets::start_on_links, support::*, trials::run_trials,
};

const VALIDATOR_COUNT: usize = 13;
/// At 200 transactions a second, blocks carry the first size inline, and the second needs batches.
const PAYLOAD_SIZES: [usize; 2] = [250, 5000];

/// One client submits for 6 s, with each of `payload_sizes` for an equal time. After 2 s, `inject_fault` gets its source.
fn check_order(payload_sizes: &[usize], inject_fault: fn(&mut Simulation, ProcessId)) -> TestResult {
    const TRANSACTION_COUNT: usize = 1200;
    let mut simulation = start_cluster(build_config(VALIDATOR_COUNT, &[]))?;
    let sources = record_messages(&mut simulation, |sender, message| {
        matches!(message, Message::Lane(LaneMessage::Receipt { .. })).then_some(sender)
    });
    // A working aggregator is not the regular source.
    let (entry, mut ids) = (get_diagnostics(&simulation, 0).roles.aggregators[0] as ProcessId, Vec::new());
    for number in 0..TRANSACTION_COUNT {
        let payload_bytes = payload_sizes[number * payload_sizes.len() / TRANSACTION_COUNT];
        let mut transaction = simulation.create_transaction(payload_bytes, LIFETIME_MS);
        transaction.payload = [&number.to_be_bytes(), &transaction.payload[8..]].concat().into();
        assert_eq!(simulation.submit(entry, &transaction), Some(Ok(())), "transaction {number}");
        ids.push(transaction.compute_id());
        simulation.run_for(5 * MILLISECOND)?;
        if number == TRANSACTION_COUNT / 3 {
            let source = sources.borrow()[0];
            inject_fault(&mut simulation, source);
        }
    }
    simulation.run_for(3 * SECOND)?;
    let included =
        Vec::from_iter(simulation.get_chain().iter().flat_map(|block| block.transaction_ids.clone()));
    assert!(
        included == ids,
        "with payloads of {payload_sizes:?}, the chain has {} of {} transactions, or another order",
        included.len(),
        ids.len()
    );
    simulation.finish()
}

#[test]
fn transactions_of_a_client_keep_their_order_between_offers_and_batches() -> TestResult {
    check_order(&[250, 2500, 8, 8, 8, 5000], |_, _| {})
}

#[test]
fn transactions_of_a_client_keep_their_order_when_their_source_fails() -> TestResult {
    PAYLOAD_SIZES.into_iter().try_for_each(|size| {
        check_order(&[size], Simulation::crash)?;
        check_order(&[size], Simulation::pause)?;
        check_order(&[size], |simulation, source| {
            simulation.set_faults(source, Faults { withhold: true, ..Faults::default() })
        })
    })
}

/// See `journal/bug-entry-restart-reorders-client.md`.
#[test]
#[should_panic(expected = "the later transaction has overtaken the earlier one")]
fn transactions_of_a_client_keep_their_order_when_their_entry_validator_restarts() {
    let mut simulation = start_cluster(build_config(VALIDATOR_COUNT, &[])).unwrap();
    let sources = record_messages(&mut simulation, |sender, message| {
        matches!(message, Message::Lane(LaneMessage::Receipt { .. })).then_some(sender)
    });
    let entry = get_diagnostics(&simulation, 0).roles.aggregators[0] as ProcessId;
    let transactions = [100, 101, 102].map(|size| simulation.create_transaction(size, LIFETIME_MS));
    let submit = |simulation: &mut Simulation, index: usize, duration_us| {
        assert_eq!(simulation.submit(entry, &transactions[index]), Some(Ok(())));
        simulation.run_for(duration_us).unwrap();
    };
    submit(&mut simulation, 0, 2 * SECOND);
    let source = sources.borrow()[0];
    simulation.pause(source);
    submit(&mut simulation, 1, 20 * MILLISECOND);
    restart_processes(&mut simulation, &[entry]);
    wait_until_ready(&mut simulation, &[entry], 5 * SECOND).unwrap();
    submit(&mut simulation, 2, 2 * SECOND);
    simulation.resume(source);
    simulation.run_for(10 * SECOND).unwrap();
    let mut final_ids = simulation.get_chain().iter().flat_map(|block| &block.transaction_ids);
    assert!(final_ids.any(|id| *id == transactions[2].compute_id()));
    assert!(
        final_ids.all(|id| *id != transactions[1].compute_id()),
        "the later transaction has overtaken the earlier one"
    );
}

#[test]
fn transactions_of_a_client_keep_their_order_when_messages_are_reordered_and_duplicated() -> TestResult {
    PAYLOAD_SIZES.into_iter().try_for_each(|size| {
        check_order(&[size], |simulation, _| {
            let conditions = &mut simulation.network.conditions;
            (conditions.hold_probability, conditions.max_hold_us) = (0.5, 40 * MILLISECOND);
            conditions.duplicate_probability = 0.1;
        })
    })
}

#[test]
fn transactions_of_a_client_keep_their_order_when_one_message_is_lost() -> TestResult {
    PAYLOAD_SIZES.into_iter().try_for_each(|size| {
        check_order(&[size], |simulation, _| {
            let is_lost = std::cell::Cell::new(false);
            simulation.network.filter = Some(Box::new(move |message| {
                !matches!(message, Message::Lane(LaneMessage::Transactions { .. })) || is_lost.replace(true)
            }));
        })
    })
}

/// The source has voted for that block, and only the offer that is based on it reaches the next proposer.
#[test]
fn transactions_of_a_client_keep_their_order_when_the_base_of_an_offer_is_skipped() -> TestResult {
    check_order(&[250], |simulation, _| {
        let skipped_view = simulation.get_chain().last().expect("a block is final").header.get_view() + 3;
        let is_skipped = move |statement: &Statement| matches!(*statement, Statement::Prepare { view, .. } if view == skipped_view);
        let first_stream_id = std::cell::OnceCell::new();
        simulation.network.filter = Some(Box::new(move |message| match message {
            Message::Vote { statement, .. } => !is_skipped(statement),
            Message::Votes(votes) => !is_skipped(&votes.statement),
            Message::Lane(LaneMessage::Offer { segment, view, .. }) if *view == skipped_view + 1 => {
                *first_stream_id.get_or_init(|| segment.stream_id) == segment.stream_id
            }
            _ => true,
        }));
    })
}

#[test]
fn transactions_of_a_client_keep_their_order_across_an_epoch() -> TestResult {
    PAYLOAD_SIZES.into_iter().try_for_each(|size| {
        check_order(&[size], |simulation, source| {
            simulation.start_change(&list_others(simulation, &[source]), Parameters::default())
        })
    })
}

#[test]
fn ordinary_load_needs_no_batch_and_is_offered_once() {
    run_trials(2, |trial| {
        let mut run = Run::start(trial, build_config(31, &[]), Some(1000))?;
        let senders = [Sender::new(0..31, 250_000, SMALL_BYTES)];
        run.apply_load(&senders, 4)?;
        run.submissions.clear();
        let counts = record_messages(&mut run.simulation, |_, message| match message {
            Message::Lane(LaneMessage::Offer { segment, destination: None, .. }) => {
                Some([segment.entries.len(), 0])
            }
            Message::Lane(LaneMessage::Stripes(_)) => Some([0, 1]),
            _ => None,
        });
        run.apply_load(&senders, 8)?;
        run.finish_without_refusal(950)?;
        let [offer_count, stripe_count] =
            [0, 1].map(|index| counts.borrow().iter().map(|counts| counts[index] as u64).sum::<u64>());
        run.trial.record_figure(
            "offers per 100 transactions",
            offer_count * 100 / run.submissions.len() as u64,
            105,
        );
        run.trial.record_figure("messages with stripes of batches", stripe_count, 0);
        Ok(())
    });
}

/// Random delays spread the stripes of a block as busy hosts do, and as slow links would.
#[test]
fn ordinary_load_of_a_large_set_needs_no_batch_on_busy_hosts() {
    run_trials(1, |trial| {
        let mut run = Run::start(trial, build_config(100, &[]), None)?;
        let conditions = &mut run.simulation.network.conditions;
        (conditions.hold_probability, conditions.max_hold_us) = (1.0, 100 * MILLISECOND);
        let stripes = record_messages(&mut run.simulation, |_, message| {
            matches!(message, Message::Lane(LaneMessage::Stripes(_))).then_some(())
        });
        run.apply_load(&[Sender::new(0..100, 250_000, SMALL_BYTES)], 6)?;
        run.trial.record_figure("messages with stripes of batches", stripes.borrow().len() as u64, 0);
        run.finish_without_refusal(3000)
    });
}

/// Each duplicate, and each transaction that a new source gets again, is a gap in a cut.
#[test]
fn duplicates_and_new_sources_delay_no_lane() -> TestResult {
    let mut simulation = start_cluster(build_config(VALIDATOR_COUNT, &[]))?;
    let get_roles = |simulation: &Simulation| get_diagnostics(simulation, 0).roles.aggregators;
    let first_roles = get_roles(&simulation);
    while get_roles(&simulation) == first_roles {
        simulation.run_for(500 * MILLISECOND)?;
    }
    // The roles change again after as many views, in the middle of the load.
    let (second_roles, step_length) = (get_roles(&simulation), simulation.get_chain().len() as u64);
    simulation.run_for((step_length - 6) * 500 * MILLISECOND)?;
    // 10,000 transactions a second for 5 s. Every tenth also goes to the next validator.
    for number in 0..50_000_usize {
        let mut transaction = simulation.create_transaction(0, LIFETIME_MS);
        transaction.payload = number.to_be_bytes().repeat(8).into();
        for entry in number..=number + usize::from(number % 10 == 0) {
            assert_eq!(simulation.submit(entry % VALIDATOR_COUNT, &transaction), Some(Ok(())), "{number}");
        }
        if number % 20 == 19 {
            simulation.run_for(2 * MILLISECOND)?;
        }
    }
    assert_ne!(get_roles(&simulation), second_roles);
    simulation.run_for(1500 * MILLISECOND)?;
    assert_eq!(simulation.get_chain().iter().map(|block| block.transaction_ids.len()).sum::<usize>(), 50_000);
    simulation.finish()
}

#[test]
fn overloaded_links_carry_two_fifths_of_their_rate_as_payload() {
    run_trials(2, |trial| {
        let (config, policy) =
            (build_config(VALIDATOR_COUNT, &[]), ExcessPolicy::Queue(Duration::from_millis(50)));
        let mut run = start_on_links(trial, config, &[20; 3], Path::default(), policy)?;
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

/// With blocks every 5 s a cut names about 40 batches, and is too long to be copied whole.
#[test]
fn long_cut_overtakes_the_batches_on_overloaded_links() {
    run_trials(4, |trial| {
        let mut run = Run::start(trial, Config { block_interval_ms: 5000, ..Config::new(4) }, Some(20))?;
        let senders = [Sender { lifetime_ms: 60_000, ..Sender::new(0..1, 1_250_000, 4000..=4000) }];
        run.apply_load(&senders, 30)?;
        let rounds = measure_past_rounds(&mut run.simulation, &[0, 1, 2, 3], Level::Full, run.start_us)?;
        run.trial.record_figure("slowest round in ms", rounds.max_latency_ms, 400);
        Ok(())
    });
}

#[test]
fn repeated_submissions_do_not_displace_new_ones_on_overloaded_links() {
    run_trials(1, |trial| {
        let (config, policy) =
            (build_config(VALIDATOR_COUNT, &[]), ExcessPolicy::Queue(Duration::from_millis(50)));
        let mut run = start_on_links(trial, config, &[20; 3], Path::default(), policy)?;
        // For 12 s, 2.5 MB a second go to each of three validators of one region.
        for _ in 0..3000 {
            let transaction = run.simulation.create_transaction(10_000, LIFETIME_MS);
            for entry in 0..3 {
                run.simulation.submit(entry, &transaction);
            }
            run.simulation.run_for(4 * MILLISECOND)?;
        }
        let final_count: usize =
            run.simulation.get_chain().iter().map(|block| block.transaction_ids.len()).sum();
        run.trial.record_figure("transactions below 900", 900u64.saturating_sub(final_count as u64), 0);
        Ok(())
    });
}

/// Each of the three lanes needs one copy. Without the search for duplicates, they carry all 13.
#[test]
fn lanes_carry_one_copy_each_of_transactions_that_all_validators_get() -> TestResult {
    const TRANSACTION_COUNT: u64 = 500;
    const PAYLOAD_BYTES: usize = 5000;
    let mut simulation = start_cluster(build_config(VALIDATOR_COUNT, &[]))?;
    simulation.take_usage();
    for _ in 0..TRANSACTION_COUNT {
        let transaction = simulation.create_transaction(PAYLOAD_BYTES, LIFETIME_MS);
        for entry in 0..VALIDATOR_COUNT {
            assert_eq!(simulation.submit(entry, &transaction), Some(Ok(())));
        }
        simulation.run_for(10 * MILLISECOND)?;
    }
    simulation.run_for(2 * SECOND)?;
    let final_count: usize = simulation.get_chain().iter().map(|block| block.transaction_ids.len()).sum();
    assert_eq!(final_count as u64, TRANSACTION_COUNT);
    let copy_bytes = TRANSACTION_COUNT * (PAYLOAD_BYTES * VALIDATOR_COUNT) as u64;
    let copy_count = simulation.take_usage().total.bytes / copy_bytes;
    assert!(copy_count <= 6, "a validator sends each transaction {copy_count} times");
    simulation.finish()
}

#[test]
fn sources_of_a_large_set_get_acknowledgements_from_few_validators() {
    run_trials(1, |trial| {
        let mut run = Run::start(trial, build_config(120, &[]), Some(1000))?;
        let relaying = record_messages(&mut run.simulation, |sender, message| match message {
            Message::Lane(LaneMessage::Acknowledgements(all))
                if all.iter().any(|one| one.validator != to_index(sender)) =>
            {
                Some(sender)
            }
            _ => None,
        });
        run.apply_load(&[Sender::new(0..120, 2_600_000, MEDIUM_BYTES)], 4)?;
        let combiners = BTreeSet::from_iter(relaying.take());
        assert!((6..=18).contains(&combiners.len()), "{combiners:?} pass on acknowledgements for 6 shards");
        run.check_finality(&Vec::from_iter(0..120))?;
        run.finish_without_refusal(1500)
    });
}

#[test]
fn extreme_values_in_messages_do_no_harm() -> TestResult {
    let mut simulation = start_cluster(build_config(4, &[1]))?;
    for value in [0, u64::MAX] {
        let (index, transaction) =
            (ValidatorIndex(value as u32), Transaction { payload: Default::default(), expires_at_ms: value });
        let segment =
            Segment { stream_id: value, offset: value, entries: vec![LaneEntry { transaction, gas: value }] };
        let base = BlockId { height: Height(value), block_hash: Default::default() };
        let id = BatchId { source: index, sequence: value };
        let acknowledgements = [index, to_index(1)].map(|validator| Acknowledgement {
            validator,
            id,
            repair_wait_us: value as u32,
        });
        let messages = [
            LaneMessage::Transactions { segment: segment.clone(), needs_receipt: true },
            LaneMessage::ReceiptRequest { stream_id: value },
            LaneMessage::Receipt { stream_id: value, taken_count: value, is_limited: true },
            LaneMessage::Offer {
                segment: segment.clone(),
                view: View(value),
                base: Some(base),
                destination: None,
            },
            LaneMessage::Offer { segment, view: View(value), base: None, destination: Some(index) },
            LaneMessage::StripeRequest { id, stripes: Default::default(), is_query: true },
            LaneMessage::Acknowledgements(acknowledgements.into()),
            LaneMessage::Tip { quorum_tip: value, limited_tip: value },
        ];
        for (message, process) in
            messages.iter().flat_map(|message| [0, 2, 3].map(|process| (message, process)))
        {
            simulation.inject_message(to_index(1), process, Message::Lane(message.clone()));
        }
        simulation.require_inclusion(&[0, 2, 3])?;
    }
    simulation.finish()
}

/// The load is twice the links of one region, which no quorum needs. `TiercertNotReady` fires for that reason.
#[test]
fn region_that_lags_refuses_submissions_and_reports_its_catch_up() {
    run_trials(1, |trial| {
        let policy = ExcessPolicy::Queue(Duration::from_millis(50));
        let mut run =
            start_on_links(trial, build_four_regions(8), &[1000, 1000, 1000, 10], Path::default(), policy)?;
        let senders = [Sender::new(0..3, 2_600_000, MEDIUM_BYTES)];
        run.apply_load(&senders, 8)?;
        for _ in 0..6 {
            run.apply_load(&senders, 1)?;
            for process in [3, 7] {
                let transaction = run.simulation.create_transaction(100, LIFETIME_MS);
                assert_eq!(run.simulation.submit(process, &transaction), Some(Err(Refusal::Syncing)));
                let health = run.simulation.get_validator(process).expect("the validator runs").get_health();
                assert_eq!(health.not_ready_reason, Some(NotReadyReason::CatchingUp));
            }
        }
        run.finish_without_refusal(1500)
    });
}

/// f validators use `tactic`, among them the regular source of a region.
fn check_faulty_sources(tactic: SourceTactic, max_missed_slot_count: u64, max_refused_percent: u64) {
    for bytes_per_second in [100_000, 1_000_000] {
        run_trials(2, |trial| {
            let config = Config { seed: trial.rng.random(), ..build_config(VALIDATOR_COUNT, &[]) };
            let mut simulation = start_cluster(config)?;
            let sources = record_messages(&mut simulation, |sender, message| {
                matches!(message, Message::Lane(LaneMessage::Receipt { .. })).then_some(sender)
            });
            simulation.require_inclusion(&list_others(&simulation, &[]))?;
            let mut byzantine = vec![sources.borrow()[0]];
            byzantine.extend(trial.select(list_others(&simulation, &byzantine), 3));

            let mut run = Run::start(trial, build_config(VALIDATOR_COUNT, &byzantine), Some(1000))?;
            run.simulation.set_tactics(Tactics { sources: tactic, ..Tactics::default() });
            let senders =
                [Sender::new(list_others(&run.simulation, &byzantine), bytes_per_second, 2000..=3000)];
            run.apply_load(&senders, 20)?;
            let rounds =
                measure_past_rounds(&mut run.simulation, &senders[0].entries, Level::Full, run.start_us)?;
            run.trial.record_figure(
                "missed slots of 40",
                rounds.missed_slot_count as u64,
                max_missed_slot_count,
            );
            run.simulation.set_tactics(Tactics::default());
            let outcome = run.finish()?.remove(0);
            let refused_percent = (100 * outcome.refused_count).div_ceil(run.submissions.len() as u64);
            run.trial.record_figure("percent refused", refused_percent, max_refused_percent);
            run.trial.record_figure("transaction p99 in ms", outcome.get_p99_ms(), 7000);
            Ok(())
        });
    }
}

#[test]
fn sources_that_sign_two_batches_cost_few_slots() {
    check_faulty_sources(SourceTactic::Equivocation, 4, 0);
}

/// Their entry validators take the lane for limited, and so refuse transactions until they leave it.
#[test]
fn sources_that_serve_only_proposers_and_report_false_tips_cost_few_slots() {
    check_faulty_sources(SourceTactic::FalseTips, 12, 15);
}

#[test]
fn sources_that_flood_their_lanes_cost_few_slots() {
    check_faulty_sources(SourceTactic::Flooding, 4, 0);
}

#[test]
fn sources_that_claim_a_limit_and_pass_nothing_on_are_replaced() {
    check_faulty_sources(SourceTactic::FalseLimit, 0, 0);
}

/// One source uses `tactic` on a chain with the smallest blocks.
fn check_memory_attack(tactic: SourceTactic) {
    run_trials(2, |trial| {
        let mut config = Config { regions: vec![0, 0, 0, 0, 1, 1, 1], ..build_config(7, &[4]) };
        config.parameters.max_block_bytes = 128 << 10;
        let mut run = Run::start(trial, config, None)?;
        run.simulation.set_tactics(Tactics { sources: tactic, ..Tactics::default() });
        run.simulation.run_for(10 * SECOND)?;
        let observers = list_others(&run.simulation, &[4]);
        let rounds = measure_rounds(&mut run.simulation, &observers, 15 * SECOND)?;
        run.trial.record_figure("missed slots of 30", rounds.missed_slot_count as u64, 6);
        run.simulation.finish()
    });
}

/// The voters of one half have no room for the batches that the proposers of the other half name.
#[test]
fn sources_that_fill_the_memory_of_half_of_the_voters_cost_few_slots() {
    check_memory_attack(SourceTactic::UnevenFill);
}

/// Only the proposer has the batch that its cut names, and must still hold it when the voters ask.
#[test]
fn sources_that_settle_a_proposed_batch_cost_few_slots() {
    check_memory_attack(SourceTactic::EarlySettlement);
}

/// A payload of 8 bytes takes five times as much of a voter's memory as of a block.
#[test]
fn overload_of_tiny_payloads_keeps_finality_and_fills_small_blocks() {
    run_trials(2, |trial| {
        let mut config = Config { delays_ms: vec![vec![1; 3]; 3], ..Config::new(9) };
        config.parameters.max_block_bytes = 128 << 10;
        let mut run = Run::start(trial, config, None)?;
        // Three times the capacity, which is 13,107 transactions a second.
        let senders = Vec::from_iter((0..9).map(|entry| Sender::new([entry], 35_000, 8..=8)));
        let bytes_per_second = run.apply_load(&senders, 10)?;
        run.trial.record_figure(
            "bytes per second below 200,000",
            200_000u64.saturating_sub(bytes_per_second),
            0,
        );
        run.check_finality(&Vec::from_iter(0..9))?;
        run.finish().map(drop)
    });
}

/// Returns the bytes of the batches that the sources send while no vote and no true acknowledgement arrives. The
/// combiners, or else all other validators, acknowledge for everyone: each batch, or `is_once` all future ones of a lane.
fn measure_forged_window(is_combiner: bool, is_once: bool) -> Result<u64, Violation> {
    let mut config = Config { min_rule_size: 500, ..Config::new(24) };
    config.parameters.redundancy = 3;
    let mut simulation = start_cluster(config)?;
    let combiners = get_diagnostics(&simulation, 0).roles.combiners;
    let forgers =
        Vec::from_iter((0..24).filter(|index| combiners.contains(index) == is_combiner).map(ValidatorIndex));
    let batches = record_messages(&mut simulation, |_, message| match message {
        Message::Lane(LaneMessage::Stripes(stripes)) => {
            Some((stripes.batch.header.id, u64::from(stripes.batch.header.layout.body_bytes)))
        }
        _ => None,
    });
    simulation.network.filter = Some(Box::new(|message| {
        !matches!(
            message,
            Message::Lane(LaneMessage::Acknowledgements(_)) | Message::Vote { .. } | Message::Votes(_)
        )
    }));
    let (mut sizes, mut sources) = (BTreeMap::new(), BTreeSet::new());
    for step in 0..300 {
        let transaction = simulation.create_transaction(30_000, LIFETIME_MS);
        simulation.submit(step % 24, &transaction);
        simulation.run_for(5 * MILLISECOND)?;
        for (id, _) in batches.take().into_iter().filter(|&(id, size)| sizes.insert(id, size).is_none()) {
            // A source checks its window after each message, also after an empty one.
            let forged_count = if is_once && !sources.insert(id.source) { 0 } else { 24 };
            let id = if is_once { BatchId { sequence: u64::MAX, ..id } } else { id };
            let forged = ValidatorIndex::iter_all(forged_count).map(|validator| Acknowledgement {
                validator,
                id,
                repair_wait_us: 0,
            });
            let message = Message::Lane(LaneMessage::Acknowledgements(forged.collect()));
            forgers.iter().for_each(|&forger| {
                simulation.deliver_message(forger, id.source.as_usize(), message.clone())
            });
        }
    }
    Ok(sizes.values().sum())
}

#[test]
fn only_combiners_acknowledge_for_their_shard_and_only_batches_that_were_sent() -> TestResult {
    // The first windows hold less. The clients submit 9 MB.
    const MAX_CLOSED_BYTES: u64 = 1_500_000;
    let sent_bytes = [
        measure_forged_window(true, false)?,
        measure_forged_window(false, false)?,
        measure_forged_window(true, true)?,
    ];
    assert_eq!(
        sent_bytes.map(|byte_count| byte_count > MAX_CLOSED_BYTES),
        [true, false, false],
        "{sent_bytes:?}"
    );
    Ok(())
}

/// Its header and all its stripes are lost, while the tails that follow it arrive.
#[test]
fn transactions_of_a_client_keep_their_order_when_the_batch_before_a_tail_is_lost() -> TestResult {
    check_order(&[5000], |simulation, _| {
        let lost_id = std::cell::OnceCell::new();
        simulation.network.filter = Some(Box::new(move |message| match message {
            Message::Lane(LaneMessage::Stripes(stripes)) => {
                let id = stripes.batch.header.id;
                *lost_id.get_or_init(|| BatchId { sequence: id.sequence + 1, ..id }) != id
            }
            _ => true,
        }));
    })
}

#[test]
fn late_batches_on_pausing_hosts_cost_few_transactions_a_slot() {
    run_trials(2, |trial| {
        let mut run = Run::start(trial, Config::new(24).with_hosts(24, 4), Some(1000))?;
        for host in &mut run.simulation.hosts {
            host.pause_and_run_us = Some((25 * MILLISECOND, 75 * MILLISECOND));
        }
        let count_missed_and_received = |simulation: &Simulation| {
            let lanes = (0..24).map(|process| get_diagnostics(simulation, process).statistics.lane);
            lanes.fold([0; 2], |sums, lane| {
                [sums[0] + lane.missed_transactions, sums[1] + lane.received_transactions]
            })
        };
        let senders = [Sender::new(0..24, 1_000_000, 2000..=3000)];
        run.apply_load(&senders, 4)?;
        let earlier = count_missed_and_received(&run.simulation);
        run.apply_load(&senders, 8)?;
        let later = count_missed_and_received(&run.simulation);
        let percent = 100 * (later[0] - earlier[0]) / (later[1] - earlier[1]);
        run.trial.record_figure("missed slots per 100 transactions", percent, 8);
        run.finish_without_refusal(1500)
    });
}

#[test]
fn burst_starts_with_the_window_that_the_previous_one_has_proved() {
    run_trials(2, |trial| {
        let mut run = Run::start(trial, Config::new(12), Some(1000))?;
        let sender = Sender::new(0..12, 0, MEDIUM_BYTES);
        for client in 0..3 {
            (0..600).for_each(|_| run.submit(client, &sender, 10_000));
            run.simulation.run_for(5 * SECOND)?;
        }
        let p99s_ms = Vec::from_iter(run.finish()?.iter().map(Outcome::get_p99_ms));
        run.trial.record_figure(
            "p99 of the third burst in % of the first",
            100 * p99s_ms[2] / p99s_ms[0],
            80,
        );
        Ok(())
    });
}

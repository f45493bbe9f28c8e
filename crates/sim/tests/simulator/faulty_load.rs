//! Faulty validators cost the clients of correct ones little time, and no transaction.

use rand::RngExt;
use tiercert_sim::{Config, MILLISECOND, ProposalTactic, SECOND, Tactics};

use crate::{load::*, support::*, trials::run_trials};

#[test]
fn late_small_blocks_do_not_shrink_the_blocks_of_correct_proposers() {
    run_trials(get_seed_count(), |trial| {
        let byzantine = trial.select(0..31, 10);
        let mut run = Run::start(trial, build_config(31, &byzantine), Some(1000))?;
        run.simulation
            .set_tactics(Tactics { proposals: ProposalTactic::LateSmallBlock, ..Tactics::default() });
        run.apply_load(
            &[Sender::new(list_others(&run.simulation, &byzantine), 2_600_000, MEDIUM_BYTES)],
            20,
        )?;
        let refused_count = run.finish()?[0].refused_count;
        run.trial.record_figure("percent refused", refused_count * 100 / run.submissions.len() as u64, 9);
        Ok(())
    });
}

/// Correct clients submit a quarter of the capacity.
#[test]
fn valid_transactions_of_faulty_validators_do_not_displace_those_of_clients() {
    for (validator_count, byzantine_count) in [(31, 1), (31, 10), (100, 33)] {
        run_trials(get_seed_count() / 4, |trial| {
            let byzantine = trial.select(0..validator_count, byzantine_count);
            let mut config = build_config(validator_count, &byzantine);
            config.parameters.max_block_bytes = 128 << 10;
            let mut run = Run::start(trial, config, None)?;
            run.simulation.set_tactics(Tactics { floods_proposers: true, ..Tactics::default() });
            run.apply_load(
                &[Sender::new(list_others(&run.simulation, &byzantine), 64 << 10, 250..=250)],
                24,
            )?;
            run.finish_without_refusal(12_000)
        });
    }
}

#[test]
fn transaction_index_stays_small_under_a_proposer_of_tiny_transactions() -> TestResult {
    let mut config = build_config(4, &[0]);
    config.parameters.max_block_bytes = 2 << 20;
    let mut simulation = start_cluster(config)?;
    simulation.set_tactics(Tactics { proposals: ProposalTactic::TinyTransactions, ..Tactics::default() });
    // An entry stays for 187 s, so the index reaches four times this size.
    simulation.run_for(47 * SECOND)?;
    let heap_bytes = simulation.get_heap_usage(1).current_bytes;
    assert!(heap_bytes < 50_000_000, "a correct validator holds {heap_bytes} bytes");
    simulation.finish()
}

#[test]
fn no_transaction_fails_when_f_validators_fall_silent() {
    run_trials(get_seed_count(), |trial| {
        let (silent, phase_us) = (trial.select(0..40, 13), trial.rng.random_range(0..500 * MILLISECOND));
        let mut run = Run::start(trial, Config::new(40), Some(1000))?;
        let senders = [Sender::new(list_others(&run.simulation, &silent), 262_000, 2000..=3000)];
        run.apply_load(&senders, 3)?;
        run.simulation.run_for(phase_us)?;
        silent.iter().for_each(|&process| run.simulation.pause(process));
        run.apply_load(&senders, 10)?;
        run.finish_without_refusal(3000)
    });
}

//! Floods, forgeries, and seeded mutations of the wire and proof encodings.

use std::collections::HashMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_crypto::{GroupVerifier, Verifier, testing::TestChain};
use tiercert_protocol::{BlockId, Message};
use tiercert_sim::{Config, DiskFault, SECOND, Simulation, Tactics, Traffic, Violation, mutate_bytes};
use tiercert_types::{
    Aggregate, Bitmap, Certificate, Level, Statement, Transaction, TransactionProof, ValidatorIndex,
    development::Faults, merkle,
};

use crate::support::*;

/// Returns the heap bytes of a validator after a flood of 4,000 messages a second.
fn measure_flooded_validator(duration_us: u64, has_quorum: bool) -> Result<usize, Violation> {
    let mut config = build_config(4, &[3]);
    config.parameters.max_block_bytes = 4096;
    let mut simulation = start_cluster(config)?;
    if !has_quorum {
        (2..4).for_each(|process| simulation.pause(process));
    }
    simulation.set_tactics(Tactics { flood_count: 200, ..Tactics::default() });
    let height = simulation.get_height(0, Level::Saved);
    simulation.run_for(duration_us)?;
    assert!(!has_quorum || simulation.get_height(0, Level::Saved) > height + duration_us / SECOND / 2);
    simulation.finish()?;
    Ok(simulation.get_heap_usage(0).current_bytes)
}

#[test]
fn flood_neither_grows_memory_nor_starves_votes() -> TestResult {
    for has_quorum in [true, false] {
        let [short_bytes, long_bytes] = [
            measure_flooded_validator(10 * SECOND, has_quorum)?,
            measure_flooded_validator(40 * SECOND, has_quorum)?,
        ];
        println!("{short_bytes} bytes after 10 s, {long_bytes} bytes after 40 s");
        assert!(short_bytes > 0 && long_bytes < 2 * short_bytes && long_bytes < 2 << 20);
    }
    Ok(())
}

/// Over 30 blocks are prepared and none is final, so only the Byzantine validator signs at most of their heights.
#[test]
fn votes_for_unknown_blocks_far_below_the_top_pin_no_memory() -> TestResult {
    let mut simulation = start_cluster(Config { regions: vec![0; 4], ..build_config(4, &[3]) })?;
    let all = list_others(&simulation, &[]);
    drop_traffic(&mut simulation, &all, &all, &[Traffic::CommitVotes]);
    simulation.run_for(20 * SECOND)?;
    (1..4).for_each(|process| simulation.pause(process));
    simulation.run_for(SECOND)?;
    let (root_height, before) = (simulation.get_height(0, Level::Preliminary), simulation.get_heap_usage(0));
    for height in (root_height + 5).iter_through(root_height + 30) {
        let block_id = BlockId { height, block_hash: Default::default() };
        for statement in [block_id.to_statement(), Statement::Store { height }] {
            let signers = Bitmap::from_indices(4, [to_index(3)]);
            let signature = simulation.assemble_aggregate(&statement, signers).unwrap().signature;
            let vote = Message::Vote { statement, signature, attempt: 0, is_direct: false, nonce: None };
            simulation.inject_message(to_index(3), 0, vote);
        }
        simulation.inject_message(to_index(3), 0, Message::HeldShares { block_id, owners: Bitmap::full(4) });
    }
    simulation.run_for(0)?;
    let after = simulation.get_heap_usage(0);
    assert!(after.current_bytes < before.current_bytes + 10_000, "{before:?}, then {after:?}");
    Ok(())
}

/// Exactly t validators vote. The Byzantine one answers each aggregate with a forgery that lists all signers.
#[test]
fn forged_votes_never_displace_real_ones() -> TestResult {
    let config = Config { regions: vec![0; 4], ..build_config(4, &[3]) };
    let mut simulation = start_cluster(config)?;
    simulation.pause(3);
    simulation.run_for(5 * SECOND)?;
    let votes = record_messages(&mut simulation, |_, message| match message {
        Message::Vote { statement, signature, attempt: 0, .. } => Some((*statement, *signature)),
        _ => None,
    });
    let height = simulation.get_height(0, Level::Saved);
    for _ in 0..20_000 {
        simulation.run_for(500)?;
        for (statement, signature) in votes.take().into_iter().take(1) {
            let forgery =
                Certificate { statement, aggregate: Aggregate { signers: Bitmap::full(4), signature } };
            (0..3).for_each(|process| {
                simulation.inject_message(ValidatorIndex(3), process, Message::Votes(forgery.clone()))
            });
        }
    }
    assert!(simulation.get_height(0, Level::Saved) >= height + 19);
    assert!((0..3).any(|process| get_diagnostics(&simulation, process).statistics.blamed == [3]));
    simulation.finish()
}

/// Its view would select the roles, which are expensive to draw.
#[test]
fn activity_report_on_a_view_is_invalid() -> TestResult {
    let mut simulation = start_cluster(build_config(4, &[3]))?;
    let aggregate = Aggregate { signers: Bitmap::full(4), signature: Default::default() };
    let votes = Certificate {
        statement: tiercert_types::Statement::Skip { view: tiercert_types::View(1 << 40) },
        aggregate,
    };
    simulation.deliver_message(ValidatorIndex(3), 0, Message::Activity(votes));
    simulation.run_for(1)?;
    assert_eq!(get_diagnostics(&simulation, 0).statistics.blamed, [3]);
    Ok(())
}

/// Returns real messages, a few of each type.
fn collect_corpus() -> Result<Vec<Message>, Violation> {
    let mut config = build_config(10, &[9]);
    config.parameters.shard_size = 3;
    let mut simulation = Simulation::new(config);
    let messages = record_messages(&mut simulation, |_, message| Some(message.clone()));
    simulation.set_faults(9, Faults { forge_probability: 0.5, ..Faults::default() });
    simulation.network.conditions.loss_probability = 0.1;
    for second in 0..20 {
        let transaction = simulation.create_transaction(40, 60_000);
        simulation.submit(1, &transaction);
        simulation.run_for(SECOND)?;
        if second == 10 {
            simulation.replace_disk(0, DiskFault::Empty);
            simulation.start(0);
        }
    }
    let (mut counts, mut corpus) = (HashMap::<_, usize>::new(), messages.take());
    corpus.reverse();
    corpus.retain(|message| {
        *counts.entry(std::mem::discriminant(message)).and_modify(|count| *count += 1).or_default() < 8
    });
    assert!(counts.len() >= 22, "the corpus has only {} message types", counts.len());
    Ok(corpus)
}

#[test]
fn wire_decoder_is_canonical_and_allocates_within_bounds() -> TestResult {
    let (corpus, mut rng) = (collect_corpus()?, ChaCha8Rng::seed_from_u64(1));
    let mut decoded_count = 0;
    for message in corpus.iter().cycle().take(200_000) {
        let mut bytes = message.encode().to_vec();
        mutate_bytes(&mut bytes, &mut rng);
        let mut result = None;
        let allocations = allocation_counter::measure(|| result = Message::decode(&bytes).ok());
        assert!(allocations.bytes_max < 2 << 20, "{} bytes allocated for {bytes:?}", allocations.bytes_max);
        if let Some(decoded) = result {
            assert_eq!(decoded.encode(), bytes);
            decoded_count += 1;
        }
    }
    assert!((20_000..180_000).contains(&decoded_count), "{decoded_count} mutants decoded");
    Ok(())
}

/// What a valid proof asserts. The list of contributors is informative, and a lower level may be omitted.
fn get_claims(proof: &TransactionProof) -> impl PartialEq + std::fmt::Debug {
    let finality = &proof.finality;
    (
        proof.id,
        proof.index,
        finality.header.clone(),
        finality.block_hash,
        finality.full.as_ref().map(|full| full.signature),
    )
}

#[test]
fn mutated_proof_is_rejected_or_asserts_the_same() {
    let chain = TestChain::new(7, 1);
    let transactions: Vec<_> =
        (0..5u8).map(|byte| Transaction { payload: vec![byte].into(), expires_at_ms: 1 }).collect();
    let stored = chain.build_final_block(None, 1, &transactions);
    let ids = &stored.block.transaction_ids;
    let original = TransactionProof {
        id: ids[2],
        index: 2,
        path: merkle::Tree::new(ids).get_path(2),
        finality: chain.build_finality(&stored),
    };
    let verifier = Verifier::new(&chain.genesis).unwrap();
    let group_verifier = GroupVerifier::new(chain.genesis.group_key, chain.genesis.chain_id).unwrap();
    assert_eq!(verifier.verify_transaction(&original, Level::Saved).ok(), Some(Level::Saved));

    let (json, mut rng) = (serde_json::to_vec(&original).unwrap(), ChaCha8Rng::seed_from_u64(1));
    let mut rejected_count = 0;
    for _ in 0..6000 {
        let mut bytes = json.clone();
        if rng.random() {
            mutate_bytes(&mut bytes, &mut rng);
        } else {
            // A changed digit usually leaves the JSON well-formed, and so reaches the verifier.
            bytes[rng.random_range(0..json.len())] = b"0123456789abcdef"[rng.random_range(0..16)];
        }
        let Some(mutant) =
            serde_json::from_slice::<TransactionProof>(&bytes).ok().filter(|mutant| *mutant != original)
        else {
            continue;
        };
        if verifier.verify_transaction(&mutant, Level::Saved).is_ok() {
            let (finality, expected) = (&mutant.finality, &original.finality);
            assert_eq!((&finality.preliminary, &finality.saved), (&expected.preliminary, &expected.saved));
            assert_eq!(get_claims(&mutant), get_claims(&original));
        } else {
            rejected_count += 1;
        }
        if group_verifier.verify_transaction(&mutant, Level::Full).is_ok() {
            assert_eq!(get_claims(&mutant), get_claims(&original));
        }
    }
    assert!(rejected_count > 1000, "only {rejected_count} mutants reached the verifier");
}

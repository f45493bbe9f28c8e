//! Measures the thread CPU time of the primitives, and of the ways to handle invalid shares.
//!
//! `cargo run --release -p tiercert-crypto --example benchmark -- [primitives] [search] [groups] [order]`

#![forbid(unsafe_code)]

use std::{hint::black_box, time::Instant};

use rand::seq::SliceRandom;
use tiercert_crypto::{
    BlsScheme, CheckMethod, CheckedShare, Claim, Scheme, SearchMethod, Share, Verifier, calibrate, deal,
    get_thread_cpu_time, testing::TestChain, verify_possession,
};
use tiercert_types::{Bitmap, ByteArray, Hash, Height, Level, Signature, Statement, ValidatorIndex, View};

const VALIDATOR_COUNT: u32 = 1000;
const MERGER_COUNT: usize = 12;
const INVALID_PERCENTS: [u32; 5] = [0, 2, 10, 30, 100];
const SEARCH_METHODS: [SearchMethod; 4] =
    [SearchMethod::Exponent, SearchMethod::Division, SearchMethod::Bisection, SearchMethod::OneByOne];
const STATEMENT: Statement = Statement::Commit { height: Height(1), block_hash: ByteArray([7; 32]) };

fn measure_once<T>(operation: impl FnOnce() -> T) -> (f64, T) {
    let start = get_thread_cpu_time();
    let result = black_box(operation());
    ((get_thread_cpu_time() - start).as_secs_f64() * 1e3, result)
}

fn get_median(mut samples: Vec<f64>) -> f64 {
    samples.sort_by(f64::total_cmp);
    samples[samples.len() / 2]
}

/// The operation receives a different number on each call.
fn print_cost<T>(name: &str, mut operation: impl FnMut(u64) -> T) {
    let samples: Vec<_> = (0..301).map(|number| measure_once(|| operation(number)).0).collect();
    let fastest = samples.iter().copied().fold(f64::INFINITY, f64::min);
    println!("| {name} | {fastest:.3} | {:.3} |", get_median(samples));
}

fn draw_validators(count: usize) -> Vec<ValidatorIndex> {
    let mut validators: Vec<_> = ValidatorIndex::iter_all(VALIDATOR_COUNT as usize).collect();
    validators.shuffle(&mut rand::rng());
    validators.truncate(count);
    validators
}

fn measure_primitives() {
    let chain = TestChain::new(VALIDATOR_COUNT as usize, 4);
    let scheme = chain.get_scheme(ValidatorIndex(0));
    println!("| 1,000 validators, width 4 | Fastest (ms) | Median (ms) |\n|---|---|---|");
    print_cost("sign_vote, new statement", |height| {
        scheme.sign_vote(&Statement::Store { height: Height(height) })
    });
    print_cost("sign_share, new statement", |height| {
        scheme.sign_share(&Statement::Store { height: Height(height) })
    });
    let proposal_signature = scheme.sign_digest(&Hash::default());
    print_cost("verify_digest", |_| {
        assert!(scheme.verify_digest(ValidatorIndex(0), &Hash::default(), &proposal_signature))
    });
    let group_signature = chain.sign_as_group(&STATEMENT);
    let group_claim = Claim::Group(&STATEMENT, &group_signature);
    print_cost("verify, group signature", |_| assert!(scheme.verify(&[group_claim])));
    for count in [667, 980] {
        let aggregate = chain.sign_aggregate(&STATEMENT, draw_validators(count));
        let claim = Claim::Aggregate(&STATEMENT, &aggregate);
        print_cost(&format!("verify, {count} random signers"), |_| assert!(scheme.verify(&[claim])));
        print_cost("the same with the group signature", |_| assert!(scheme.verify(&[claim, group_claim])));
    }
    // Like a certificate of a cluster: whole shards, with 4% of their votes missing.
    let aggregate = chain.sign_aggregate(&STATEMENT, (0..700u32).filter(|index| index % 27 != 5));
    print_cost("verify, 674 signers in runs", |_| {
        assert!(scheme.verify(&[Claim::Aggregate(&STATEMENT, &aggregate)]))
    });
    let cold_schemes: Vec<_> = (1..10).map(|index| chain.get_scheme(ValidatorIndex(index))).collect();
    let costs = cold_schemes
        .iter()
        .map(|scheme| measure_once(|| scheme.verify(&[Claim::Aggregate(&STATEMENT, &aggregate)])).0);
    println!("| the same, first call | | {:.1} |", get_median(costs.collect()));
    for (name, claim) in
        [("674 signers in runs", Claim::Aggregate(&STATEMENT, &aggregate)), ("group signature", group_claim)]
    {
        let hint = scheme.compute_hint(claim);
        print_cost(&format!("compute_hint, {name}"), |_| scheme.compute_hint(claim));
        print_cost(&format!("verify_with_hint, {name}"), |_| {
            assert!(scheme.verify_with_hint(claim, hint.as_ref()))
        });
    }
    let mut votes: Vec<_> = (0..32u32).map(|index| chain.sign_aggregate(&STATEMENT, [index])).collect();
    print_cost("aggregate, 32 votes", |_| scheme.aggregate(&STATEMENT, &Vec::from_iter(&votes)));
    votes[20].signature = group_signature;
    print_cost("the same with one invalid vote", |_| scheme.aggregate(&STATEMENT, &Vec::from_iter(&votes)));
    let shards: Vec<_> =
        (0..33).map(|shard| chain.sign_aggregate(&STATEMENT, shard * 30..shard * 30 + 29)).collect();
    print_cost("aggregate, 33 shards", |_| scheme.aggregate(&STATEMENT, &shards.iter().collect::<Vec<_>>()));
    let contributors = Bitmap::from_indices(VALIDATOR_COUNT as usize, draw_validators(667));
    let part = Bitmap::from_indices(VALIDATOR_COUNT as usize, contributors.iter().take(56));
    let shares: Vec<_> =
        part.iter_validators().map(|index| (index, chain.sign_share(&STATEMENT, index))).collect();
    for count in [4, 16, 32] {
        let check = |_| scheme.check_shares(&STATEMENT, &shares[..count], CheckMethod::Batch);
        print_cost(&format!("check_shares, {count} shares"), check);
    }
    let checked =
        check_in_groups(&shares, |group| scheme.check_shares(&STATEMENT, group, CheckMethod::Batch));
    print_cost("merge_shares, 56 of 667 random contributors", |_| {
        scheme.merge_shares(&contributors, &checked)
    });
    let first_validators = chain.get_first_validators(667);
    print_cost("merge_shares, 56 of 667 consecutive contributors", |_| {
        scheme.merge_shares(&first_validators, &checked).unwrap()
    });
    let sum = scheme.merge_shares(&contributors, &checked).unwrap();
    print_cost("verify_partial_sum", |_| {
        assert!(scheme.verify_partial_sum(&STATEMENT, &contributors, &part, &sum))
    });
    let finality = chain.build_finality(&chain.build_final_block(None, 1, &[]));
    let verifier = Verifier::new(&chain.genesis).unwrap();
    print_cost("Verifier::new", |_| Verifier::new(&chain.genesis));
    let verify = || verifier.verify_finality(&finality, Level::Saved).unwrap();
    println!("| verify_finality at level saved, first call | | {:.1} |", measure_once(verify).0);
    print_cost("verify_finality at level saved, later calls", |_| verify());
    let entries = chain.genesis.validators.iter();
    let roster: Vec<_> = entries.map(|entry| (entry.vote_key, entry.proof_of_possession.unwrap())).collect();
    let start = Instant::now();
    verify_possession(&roster).unwrap();
    println!("\nverify_possession, 1,000 keys: {:.2?} of wall time", start.elapsed());
    let start = Instant::now();
    black_box(deal(2000, 4));
    println!("deal, 2,000 validators: {:.2?} of wall time\n{:?}\n", start.elapsed(), calibrate(5.0));
}

/// Returns all validators' shares, with one wrong point in `percent` of them, and the set of the invalid ones.
fn create_shares(chain: &TestChain, percent: u32) -> (Vec<(ValidatorIndex, Share)>, Bitmap) {
    let invalid = draw_validators((VALIDATOR_COUNT * percent / 100) as usize);
    let mut shares: Vec<_> = (0..VALIDATOR_COUNT)
        .map(ValidatorIndex)
        .map(|index| (index, chain.sign_share(&STATEMENT, index)))
        .collect();
    for &index in &invalid {
        shares[index].1.0[0] = chain.sign_as_group(&Statement::Skip { view: View(index.0.into()) });
    }
    (shares, Bitmap::from_indices(VALIDATOR_COUNT as usize, invalid))
}

fn check_in_groups(
    shares: &[(ValidatorIndex, Share)],
    check: impl Fn(&[(ValidatorIndex, Share)]) -> Vec<Option<CheckedShare>>,
) -> Vec<(ValidatorIndex, CheckedShare)> {
    let results = shares.chunks(16).flat_map(check);
    shares.iter().zip(results).filter_map(|((index, _), result)| Some((*index, result?))).collect()
}

/// Runs the `operations` alternately, and prints the median of each, divided by `divisor`.
fn print_row(label: &str, divisor: f64, operations: &[Box<dyn Fn() + '_>]) {
    let run_all = |_| operations.iter().map(|operation| measure_once(operation).0 / divisor).collect();
    let rounds: Vec<Vec<f64>> = (0..5).map(run_all).collect();
    let format_cell =
        |index| format!("{:.3}", get_median(rounds.iter().map(|round: &Vec<f64>| round[index]).collect()));
    println!("| {label} | {} |", (0..operations.len()).map(format_cell).collect::<Vec<_>>().join(" | "));
}

fn measure_share_search(share_width: usize) {
    let chain = TestChain::new(VALIDATOR_COUNT as usize, share_width);
    let scheme = &chain.get_scheme(ValidatorIndex(0));
    println!(
        "\nms per share, groups of 16, width {share_width}: {SEARCH_METHODS:?}, Batch, NaiveRetry, Individual"
    );
    for percent in INVALID_PERCENTS {
        let (shares, invalid) = &create_shares(&chain, percent);
        let assert_result = |valid: Vec<(ValidatorIndex, CheckedShare)>| {
            assert!(
                valid
                    .iter()
                    .map(|(index, _)| *index)
                    .eq((0..VALIDATOR_COUNT).map(ValidatorIndex).filter(|&i| !invalid.contains(i)))
            );
        };
        let mut operations: Vec<Box<dyn Fn()>> = Vec::new();
        for method in SEARCH_METHODS {
            let check = move |group: &[_]| scheme.check_shares_with_search(&STATEMENT, group, Some(method));
            operations.push(Box::new(move || assert_result(check_in_groups(shares, check))));
        }
        for method in [CheckMethod::Batch, CheckMethod::NaiveRetry, CheckMethod::Individual] {
            let check = move |group: &[_]| scheme.check_shares(&STATEMENT, group, method);
            operations.push(Box::new(move || assert_result(check_in_groups(shares, check))));
        }
        print_row(&format!("{percent}%"), VALIDATOR_COUNT.into(), &operations);
    }
}

fn measure_group_sizes() {
    println!("\nms per share with Batch, at 0% and at 2% invalid");
    for share_width in [1, 4] {
        let chain = TestChain::new(VALIDATOR_COUNT as usize, share_width);
        let (scheme, inputs) =
            (&chain.get_scheme(ValidatorIndex(0)), [0, 2].map(|percent| create_shares(&chain, percent)));
        for group_size in [4, 16, 32] {
            let operations = inputs.each_ref().map(|(shares, invalid)| -> Box<dyn Fn()> {
                let check = |group| scheme.check_shares(&STATEMENT, group, CheckMethod::Batch);
                Box::new(move || {
                    assert_eq!(
                        shares.chunks(group_size).flat_map(check).filter(Option::is_none).count(),
                        invalid.count()
                    )
                })
            });
            print_row(
                &format!("width {share_width}, groups of {group_size}"),
                VALIDATOR_COUNT.into(),
                &operations,
            );
        }
    }
}

fn measure_vote_search() {
    let chain = TestChain::new(VALIDATOR_COUNT as usize, 1);
    let scheme = &chain.get_scheme(ValidatorIndex(0));
    println!("\nms per aggregate of 32 votes: {SEARCH_METHODS:?}");
    for percent in INVALID_PERCENTS {
        let invalid = &draw_validators((VALIDATOR_COUNT * percent / 100) as usize);
        let get_statement =
            |index| if invalid.contains(&index) { Statement::Skip { view: View(1) } } else { STATEMENT };
        let votes: Vec<_> = (0..VALIDATOR_COUNT)
            .map(ValidatorIndex)
            .map(|i| chain.sign_aggregate(&get_statement(i), [i]))
            .collect();
        let parts = &votes.iter().collect::<Vec<_>>();
        let operations = SEARCH_METHODS.map(|method| -> Box<dyn Fn()> {
            let count_invalid =
                move |shard| scheme.aggregate_with_search(&STATEMENT, shard, method).invalid_parts.len();
            Box::new(move || assert_eq!(parts.chunks(32).map(count_invalid).sum::<usize>(), invalid.len()))
        });
        print_row(&format!("{percent}%"), f64::from(VALIDATOR_COUNT) / 32.0, &operations);
    }
}

/// Merges the first t `shares` in parts. Returns the contributors, the partial sums, and whether their sum verifies.
fn merge_in_parts(
    scheme: &BlsScheme,
    shares: &[(ValidatorIndex, CheckedShare)],
) -> (Bitmap, Vec<Signature>, bool) {
    let contributors = Bitmap::from_indices(VALIDATOR_COUNT as usize, shares.iter().map(|(index, _)| *index));
    let parts = shares.chunks(shares.len().div_ceil(MERGER_COUNT));
    let sums: Vec<_> = parts.map(|part| scheme.merge_shares(&contributors, part).unwrap()).collect();
    let is_valid = scheme.verify(&[Claim::Group(&STATEMENT, &scheme.add_signatures(&sums).unwrap())]);
    (contributors, sums, is_valid)
}

/// Both orders check only as many shares as they need, and end with a verified certificate.
fn measure_order() {
    let chain = TestChain::new(VALIDATOR_COUNT as usize, 4);
    let (scheme, threshold) = (&chain.get_scheme(ValidatorIndex(0)), chain.genesis.threshold);
    let check = |group: &[_]| scheme.check_shares(&STATEMENT, group, CheckMethod::Batch);
    let check_then_merge = |mut valid: Vec<_>, unchecked: &[(ValidatorIndex, Share)]| {
        let remaining = unchecked.chunks(16).flat_map(|group| check_in_groups(group, check));
        valid.extend(remaining.take(threshold - valid.len()));
        assert!(merge_in_parts(scheme, &valid).2);
    };
    let merge_then_check = |shares: &[(ValidatorIndex, Share)]| {
        let (chosen, spare) = shares.split_at(threshold);
        let decoded = check_in_groups(chosen, |group| {
            group.iter().map(|(_, share)| scheme.decode_unchecked(share)).collect()
        });
        let (contributors, sums, is_valid) = merge_in_parts(scheme, &decoded);
        if is_valid {
            return;
        }
        let mut valid = Vec::new();
        for (part, sum) in decoded.chunks(threshold.div_ceil(MERGER_COUNT)).zip(&sums) {
            let members =
                Bitmap::from_indices(VALIDATOR_COUNT as usize, part.iter().map(|(index, _)| *index));
            if scheme.verify_partial_sum(&STATEMENT, &contributors, &members, sum) {
                valid.extend_from_slice(part);
            } else {
                let verdicts = part.chunks(16).flat_map(|group| scheme.recheck_shares(&STATEMENT, group));
                valid.extend(
                    part.iter()
                        .zip(verdicts)
                        .filter(|(_, is_valid)| *is_valid)
                        .map(|(share, _)| share.clone()),
                );
            }
        }
        check_then_merge(valid, spare);
    };
    println!("\nms per certificate, width 4: check first, merge first");
    for percent in [0, 2, 10, 30] {
        let (shares, _) = &create_shares(&chain, percent);
        print_row(
            &format!("{percent}%"),
            1.0,
            &[Box::new(|| check_then_merge(Vec::new(), shares)), Box::new(|| merge_then_check(shares))],
        );
    }
}

fn main() {
    let sections: Vec<String> = std::env::args().skip(1).collect();
    let sections = if sections.is_empty() { vec!["primitives".into()] } else { sections };
    for section in sections {
        match section.as_str() {
            "primitives" => measure_primitives(),
            "search" => {
                measure_vote_search();
                measure_share_search(1);
                measure_share_search(4);
            }
            "groups" => measure_group_sizes(),
            "order" => measure_order(),
            _ => {
                eprintln!("unknown section {section:?}: expected primitives, search, groups or order");
                std::process::exit(2);
            }
        }
    }
}

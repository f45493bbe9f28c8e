//! The checking of threshold shares.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_crypto::{
    BlsScheme, CheckMethod, Scheme, SearchMethod, Share, get_thread_cpu_time, measure_share_cost,
    testing::TestChain,
};
use tiercert_types::ValidatorIndex;

use crate::*;

type Shares = Vec<(ValidatorIndex, Share)>;

fn create_shares(validator_count: u32, share_width: usize) -> (BlsScheme, Shares) {
    let chain = TestChain::new(validator_count as usize, share_width);
    let shares = (0..validator_count)
        .map(ValidatorIndex)
        .map(|index| (index, chain.sign_share(&COMMIT, index)))
        .collect();
    (chain.get_scheme(ValidatorIndex(0)), shares)
}

/// Asserts that every check method, every search method and the recheck reject exactly `expected`.
fn assert_invalid_shares(scheme: &BlsScheme, shares: &Shares, expected: &[usize]) {
    let decode = |(index, (_, share)): (usize, &(_, Share))| {
        (!expected.contains(&index)).then(|| scheme.decode_unchecked(share).unwrap())
    };
    let expected_results: Vec<_> = shares.iter().enumerate().map(decode).collect();
    for method in [CheckMethod::Batch, CheckMethod::Individual, CheckMethod::NaiveRetry] {
        assert_eq!(scheme.check_shares(&COMMIT, shares, method), expected_results, "{method:?}");
    }
    for method in
        [SearchMethod::Exponent, SearchMethod::Division, SearchMethod::Bisection, SearchMethod::OneByOne]
    {
        assert_eq!(
            scheme.check_shares_with_search(&COMMIT, shares, Some(method)),
            expected_results,
            "{method:?}"
        );
    }
    let mirror = |(index, share): &(_, Share)| {
        (*index, scheme.decode_unchecked(share).unwrap_or(tiercert_crypto::CheckedShare(vec![])))
    };
    let verdicts = scheme.recheck_shares(&COMMIT, &shares.iter().map(mirror).collect::<Vec<_>>());
    assert_eq!(verdicts, expected_results.iter().map(Option::is_some).collect::<Vec<_>>());
}

#[test]
fn all_methods_reject_exactly_the_invalid_shares() {
    let mut generator = ChaCha8Rng::seed_from_u64(4);
    for share_width in [1, 3] {
        let (scheme, valid_shares) = create_shares(19, share_width);
        assert_eq!(scheme.sign_share(&COMMIT), valid_shares[0].1);
        for (count, percent) in
            [(0, 0), (1, 0), (1, 100), (2, 50), (19, 0), (19, 5), (16, 10), (19, 30), (19, 100), (9, 10)]
        {
            let mut shares = valid_shares[..count].to_vec();
            let expected: Vec<_> = (0..count).filter(|_| generator.random_ratio(percent, 100)).collect();
            for &index in &expected {
                add_error(&mut shares[index].1.0[generator.random_range(0..share_width)], create_error(1));
            }
            assert_invalid_shares(&scheme, &shares, &expected);
        }
    }
}

#[test]
fn every_pattern_of_invalid_shares_in_a_batch_of_eight_is_found() {
    let (scheme, valid_shares) = create_shares(8, 1);
    for pattern in 0..256 {
        let (mut shares, expected) =
            (valid_shares.clone(), Vec::from_iter((0..8).map(|bit| pattern >> bit & 1 == 0)));
        (0..8)
            .filter(|&index| !expected[index])
            .for_each(|index| add_error(&mut shares[index].1.0[0], create_error(1)));
        let results = scheme.check_shares_with_search(&COMMIT, &shares, Some(SearchMethod::Exponent));
        assert_eq!(results.iter().map(Option::is_some).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn required_errors_within_one_share_do_not_cancel() {
    let (scheme, mut shares) = create_shares(6, 4);
    add_error(&mut shares[2].1.0[0], create_error(1));
    add_error(&mut shares[2].1.0[3], create_error(-1));
    shares[4].1.0.swap(1, 2);
    assert_invalid_shares(&scheme, &shares, &[2, 4]);
}

#[test]
fn required_errors_of_different_validators_do_not_cancel() {
    let (scheme, mut shares) = create_shares(8, 2);
    // Without coefficients, both the plain and the weighted sum of these errors would vanish.
    for (index, factor) in [(1, 1), (3, -2), (5, 1)] {
        add_error(&mut shares[index].1.0[1], create_error(factor));
    }
    assert_invalid_shares(&scheme, &shares, &[1, 3, 5]);
}

#[test]
fn errors_in_two_shares_of_one_validator_do_not_cancel() {
    let (scheme, mut shares) = create_shares(4, 2);
    shares.push(shares[1].clone());
    add_error(&mut shares[1].1.0[0], create_error(1));
    add_error(&mut shares[4].1.0[0], create_error(-1));
    assert_invalid_shares(&scheme, &shares, &[1, 4]);
}

#[test]
fn required_every_share_point_gets_a_subgroup_check() {
    let (scheme, valid_shares) = create_shares(3, 3);
    for point_index in 0..9 {
        let mut shares = valid_shares.clone();
        add_error(&mut shares[point_index / 3].1.0[point_index % 3], create_small_order_point());
        assert_invalid_shares(&scheme, &shares, &[point_index / 3]);
    }
}

#[test]
fn malformed_stale_and_mislabelled_shares_are_rejected() {
    let (scheme, mut shares) = create_shares(12, 2);
    shares[0].1 = scheme.sign_share(&EARLIER_COMMIT);
    for (offset, signature) in create_malformed_signatures().into_iter().enumerate() {
        shares[1 + offset].1.0[offset % 2] = signature;
    }
    shares[5].1.0.clear();
    shares[6].1.0.pop();
    shares[7].1.0.extend_from_within(..1);
    (shares[8].0, shares[9].0, shares[10].0) = [12, u32::MAX, 9].map(ValidatorIndex).into();
    assert_invalid_shares(&scheme, &shares, &Vec::from_iter(0..11));
}

#[test]
fn required_an_individual_check_takes_no_discount_from_batching() {
    let (scheme, shares) = create_shares(16, 4);
    let (cost_before_ms, start) = (measure_share_cost(4), get_thread_cpu_time());
    assert!(scheme.check_shares(&COMMIT, &shares, CheckMethod::Individual).iter().all(Option::is_some));
    let actual_ms = (get_thread_cpu_time() - start).as_secs_f64() * 1e3 / 16.0;
    // This is a lower bound on CPU time, which load only raises. The margin covers changes of core speed.
    let calibrated_ms = cost_before_ms.min(measure_share_cost(4));
    assert!(actual_ms > 0.4 * calibrated_ms, "{actual_ms} ms per share, calibrated {calibrated_ms} ms");
}

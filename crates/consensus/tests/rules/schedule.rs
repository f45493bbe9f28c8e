//! The proposer schedule, and the metadata from which it follows.

use std::sync::Arc;

use tiercert_consensus::*;
use tiercert_types::*;

use crate::fixture::*;

const VALIDATOR_COUNT: usize = 1000;

fn build_order(seed: u8, regions: &[Vec<ValidatorIndex>]) -> Vec<ValidatorIndex> {
    compute_proposer_order(&Hash::compute(&[&[seed]]), regions.iter())
}

/// Returns, for 10,000 views, whether each proposer is among f random ones. `build_report` takes those and the header.
fn list_turns(seed: u8, build_report: impl Fn(&Schedule, &Bitmap, &Header) -> Bitmap) -> Vec<bool> {
    let all = Vec::from_iter(ValidatorIndex::iter_all(VALIDATOR_COUNT));
    let schedule = Schedule::new(build_order(seed, &[all]), 667, 500);
    let (faulty, mut root) =
        (Bitmap::from_indices(VALIDATOR_COUNT, 0..333u32), Metadata::for_genesis(VALIDATOR_COUNT));
    let take_turn = |view| {
        let proposer = schedule.get_proposer(View(view), View(view - 1), &root);
        let header = Header { view, proposer: proposer.0, ..Header::default() };
        root = schedule.build_metadata(&root, &header, build_report(&schedule, &faulty, &header));
        faulty.contains(proposer)
    };
    // The first three views follow the genesis.
    (1..=10_003).map(take_turn).collect::<Vec<_>>().split_off(3)
}

#[test]
fn faulty_proposers_cannot_keep_the_turn_for_half_of_the_longest_expiry() {
    let all = Bitmap::full(VALIDATOR_COUNT);
    for seed in 0..40 {
        let turns = list_turns(seed, |schedule, faulty, header| {
            let mut report = all.clone();
            for view in (header.view + 2..=header.view + 3).filter(|_| faulty.contains(header.proposer)) {
                let passed =
                    schedule.iter_candidates(View(view)).take_while(|&index| !faulty.contains(index));
                passed.for_each(|index| report.remove(index));
            }
            report
        });
        let longest_run = turns.split(|is_faulty| !is_faulty).map(<[bool]>::len).max().unwrap();
        println!("longest run {longest_run}, {} turns", turns.iter().filter(|is_faulty| **is_faulty).count());
        assert!((12..120).contains(&longest_run), "seed {seed}: {longest_run} slots");
    }
}

#[test]
fn f_offline_validators_almost_never_get_a_turn() {
    let online = Bitmap::from_indices(VALIDATOR_COUNT, 333..1000u32);
    let turns = (0..40).flat_map(|seed| list_turns(seed, |_, _, _| online.clone()));
    let offline_count = turns.filter(|is_offline| *is_offline).count();
    println!("{offline_count} offline proposers");
    assert!(offline_count < 40);
}

#[test]
fn region_of_at_most_a_third_has_no_consecutive_turns() {
    for sizes in [[333, 333, 334], [100, 300, 600], [1, 333, 666]] {
        let mut indices = ValidatorIndex::iter_all(VALIDATOR_COUNT);
        let regions = sizes.map(|size| Vec::from_iter(indices.by_ref().take(size)));
        let order = build_order(0, &regions);
        assert_eq!(Bitmap::from_indices(VALIDATOR_COUNT, order.clone()).count(), order.len());
        for region in &regions[..2] {
            assert!(order.repeat(2).windows(2).all(|pair| !pair.iter().all(|index| region.contains(index))));
        }
    }
}

fn build_report(omitted: u32) -> Bitmap {
    Bitmap::from_indices(4, (0..4).filter(|&index| index != omitted))
}

#[test]
fn reports_apply_from_the_second_view_until_the_plain_rotation() {
    let (schedule, view) = (build_schedule(), View(101));
    let root =
        Metadata { report: build_report(1), parent_report: build_report(1), ..Metadata::for_genesis(4) };
    let keeps_turn =
        |distance, root: &_| schedule.get_proposer(view, view - distance, root) == ValidatorIndex(1);
    assert_eq!([1, 2, 3, 4].map(|distance| keeps_turn(distance, &root)), [true, false, false, true]);
    assert_eq!(
        schedule.predict_proposer(view, view - 5, view - 6, &root),
        schedule.get_proposer(view, view - 2, &root)
    );
    assert!(keeps_turn(2, &Metadata { parent_report: Bitmap::full(4), ..root }));
}

/// Blocks 1 and 2 omit the proposer of view 3, and are both prepared and skipped.
#[test]
fn every_parent_gives_a_view_the_same_proposer() {
    let (mut node, mut parents) = (Node::start_voting(), vec![build_genesis()]);
    for view in 1..=2 {
        let parent = parents.last().unwrap();
        parents.push(seal_child(parent, build_header(parent, view), build_report(3), &[]));
        node.insert_prepared(parents.last().unwrap());
        node.insert_certificate(build_skip(view));
    }
    for (parent, proposer) in parents.iter().flat_map(|parent| (0..4).map(move |proposer| (parent, proposer)))
    {
        let block = seal_child(parent, Header { proposer, ..build_header(parent, 3) }, build_report(3), &[]);
        assert_eq!(node.validate(&block).err(), (proposer != 3).then_some(ProposalError::Deferred));
    }
}

#[test]
fn metadata_must_continue_the_parent_in_the_current_version() {
    let (node, header) = (Node::start_voting(), build_header(&build_genesis(), 1));
    let is_valid =
        |bytes: Vec<u8>| node.validate(&Arc::new(Block::seal(header.clone(), bytes.into(), []))).is_ok();
    let valid = Metadata::for_genesis(4);
    let encode = |metadata: &Metadata| metadata.encode(&Default::default()).to_vec();
    assert!(is_valid(encode(&valid)));
    for metadata in [
        Metadata { report: Bitmap::from_indices(4, 0..2u32), ..valid.clone() },
        Metadata { parent_report: build_report(0), ..valid.clone() },
        Metadata { grandparent_report: build_report(0), ..valid.clone() },
        Metadata { pass_count: 1, ..valid.clone() },
        Metadata { parent_pass_count: 1, ..valid.clone() },
    ] {
        assert!(!is_valid(encode(&metadata)), "{metadata:?}");
    }
    assert!(is_valid(encode(&Metadata { nonce_root: tiercert_types::Hash::compute(&[]), ..valid.clone() })));
    assert!(!is_valid([&[6], &encode(&valid)[1..]].concat()));
    let executions = vec![Default::default()];
    assert!(!is_valid(
        valid.encode(&tiercert_types::Commitments { executions, ..Default::default() }).into()
    ));
    let version_4 = borsh::to_vec(&(4u8, &valid)).unwrap();
    let version_3 = borsh::to_vec(&(3u8, [&valid.report; 3], 0u8, 0u8)).unwrap();
    let version_1 = borsh::to_vec(&(3u64, 0u32, [&valid.report; 3])).unwrap();
    for bytes in [[&version_1[..], &[0; 16]].concat(), version_1, version_3, version_4] {
        assert_eq!(Metadata::decode(&bytes, 4, 3).as_ref(), Some(&valid));
        assert!(!is_valid(bytes));
    }
}

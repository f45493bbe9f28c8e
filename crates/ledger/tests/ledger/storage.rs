//! Durability, rollback and snapshots.

use std::{fs, path::Path};

use bytes::Bytes;
use tempfile::tempdir;
use tiercert_application::abci::messages::{
    RequestApplySnapshotChunk, RequestLoadSnapshotChunk, RequestOfferSnapshot, Snapshot,
    response_apply_snapshot_chunk::Result as ChunkResult, response_offer_snapshot::Result as OfferResult,
};
use tiercert_ledger::{GenesisAccount, Store};
use tiercert_types::Hash;

use crate::support::*;

/// Executes the blocks up to `height`, each with one transfer, and waits for their snapshots. Returns their hashes.
fn extend_chain(directory: &Path, height: i64) -> Vec<Bytes> {
    let first_height = TestLedger::open(directory).get_position().0 + 1;
    let execute_block = |height| {
        let ledger = TestLedger::open(directory);
        assert_eq!(ledger.execute_block(&[sign_transfer(0, height as u8, 1, height as u64 - 2)]), [0]);
        ledger.get_position().1
    };
    (first_height..=height).map(execute_block).collect()
}

fn list_snapshots(ledger: &TestLedger) -> Vec<Snapshot> {
    call!(ledger, ListSnapshots, Default::default()).snapshots
}

#[test]
fn rollback_reaches_every_height_since_the_oldest_snapshot() {
    let directory = tempdir().unwrap();
    let (path, genesis) = (directory.path(), create_genesis(&[100]));
    let roll_back = |height| Store::open(path)?.roll_back(height);
    assert!(roll_back(0).is_err() && fs::read_dir(path).unwrap().count() == 0);
    TestLedger::start(path, &genesis);
    extend_chain(path, 8);
    roll_back(0).unwrap();
    assert_eq!(TestLedger::start(path, &genesis).get_position().0, 1);

    let hashes = extend_chain(path, 17);
    let list_heights =
        || Vec::from_iter(list_snapshots(&TestLedger::open(path)).iter().map(|own| own.height));
    assert_eq!(list_heights(), [8, 12, 16]);
    for height in [0, 7, 18] {
        assert!(roll_back(height).is_err());
        assert_eq!(TestLedger::open(path).get_position().0, 17);
    }
    let running = TestLedger::open(path);
    assert!(roll_back(16).is_err());
    drop(running);
    for height in [17, 16, 11, 8] {
        roll_back(height).unwrap();
        assert_eq!(list_heights().last(), Some(&(height - height % SNAPSHOT_INTERVAL)));
        assert_eq!(extend_chain(path, 17), hashes[height as usize - 1..]);
    }
}

#[test]
fn damaged_balance_is_detected_at_the_start() {
    let (directory, balance) = (tempdir().unwrap(), 0x0123_4567_89ab_cdef_u64);
    TestLedger::start(directory.path(), &create_genesis(&[balance])).execute_block(&[]);
    let path = directory.path().join("ledger.redb");
    let mut bytes = fs::read(&path).unwrap();
    while let Some(index) = bytes.windows(8).position(|window| window == balance.to_le_bytes()) {
        bytes[index] ^= 1;
    }
    fs::write(path, bytes).unwrap();
    assert!(
        TestLedger::try_open(directory.path()).err().unwrap().to_string().contains("the store is damaged")
    );
}

#[test]
fn snapshot_restores_only_the_certified_state() {
    let (source_directory, target_directory, mut genesis) =
        (tempdir().unwrap(), tempdir().unwrap(), create_genesis(&[100]));
    let create_account =
        |index: u32| GenesisAccount { key: Hash::compute(&[&index.to_le_bytes()]), balance: 1 };
    genesis.accounts.extend((0..20_000).map(create_account));
    TestLedger::start(source_directory.path(), &genesis);
    let hashes = extend_chain(source_directory.path(), 5);
    let (source, target) =
        (TestLedger::open(source_directory.path()), TestLedger::open(target_directory.path()));
    let snapshot = list_snapshots(&source).remove(0);
    assert_eq!((snapshot.height, snapshot.chunks), (4, 2));
    let chunks = [0, 1].map(|chunk| {
        call!(source, LoadSnapshotChunk, RequestLoadSnapshotChunk { height: 4, format: 1, chunk }).chunk
    });
    let offer = |ledger: &TestLedger, snapshot: &Snapshot, app_hash: &Bytes| {
        call!(
            ledger,
            OfferSnapshot,
            RequestOfferSnapshot { snapshot: Some(snapshot.clone()), app_hash: app_hash.clone() }
        )
        .result()
    };
    let apply = |index, chunk: &[u8]| {
        call!(
            target,
            ApplySnapshotChunk,
            RequestApplySnapshotChunk { index, chunk: chunk.to_vec().into(), sender: "peer".into() }
        )
    };
    assert_eq!(offer(&source, &snapshot, &hashes[2]), OfferResult::Abort);
    assert_eq!(offer(&target, &snapshot, &hashes[3]), OfferResult::Reject);
    assert_eq!(offer(&target, &Snapshot { height: 5, ..snapshot.clone() }, &hashes[2]), OfferResult::Reject);
    assert_eq!(
        offer(&target, &Snapshot { format: 2, ..snapshot.clone() }, &hashes[2]),
        OfferResult::RejectFormat
    );

    // A peer raises the last balance, and offers a manifest that matches.
    let mut forged_chunk = chunks[1].to_vec();
    forged_chunk[chunks[1].len() - 16] += 1;
    let metadata =
        [&snapshot.metadata[..snapshot.metadata.len() - 32], &Hash::compute(&[&forged_chunk]).0].concat();
    let forged = Snapshot {
        hash: Hash::compute(&[&metadata]).0.to_vec().into(),
        metadata: metadata.into(),
        ..snapshot
    };
    assert_eq!(offer(&target, &forged, &hashes[2]), OfferResult::Accept);
    assert_eq!(apply(0, &chunks[0]).result(), ChunkResult::Accept);
    assert_eq!((apply(1, &forged_chunk).result(), target.get_position().0), (ChunkResult::RejectSnapshot, 0));

    assert_eq!(offer(&target, &snapshot, &hashes[2]), OfferResult::Accept);
    assert_eq!(apply(1, &chunks[1]).result(), ChunkResult::RetrySnapshot);
    assert_eq!(apply(0, &chunks[0]).result(), ChunkResult::Accept);
    let response = apply(1, &forged_chunk);
    assert_eq!(
        (response.result(), response.refetch_chunks, response.reject_senders),
        (ChunkResult::Retry, vec![1], vec!["peer".into()])
    );
    assert_eq!(apply(1, &chunks[1]).result(), ChunkResult::Accept);
    assert_eq!((target.get_position(), list_snapshots(&target)), ((4, hashes[2].clone()), vec![snapshot]));
    drop(target);
    assert_eq!(extend_chain(target_directory.path(), 5), hashes[3..]);
    assert!(Store::open(target_directory.path()).unwrap().roll_back(0).is_err());
}

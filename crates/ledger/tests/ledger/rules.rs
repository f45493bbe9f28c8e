//! Transfers, checks and proofs.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::tempdir;
use tiercert_application::abci::{
    Request,
    messages::{RequestCommit, RequestFinalizeBlock, RequestQuery},
};
use tiercert_ledger::{Account, GenesisAccount, Transfer};
use tiercert_types::ByteArray;

use crate::support::*;

#[test]
fn only_a_signed_and_funded_transfer_with_the_next_nonce_succeeds() {
    let (directory, mut genesis) = (tempdir().unwrap(), create_genesis(&[100]));
    // For the neutral element as the key, the signature (neutral element, 0) satisfies the verification equation.
    let weak_key = ByteArray(std::array::from_fn(|index| u8::from(index == 0)));
    genesis.accounts.push(GenesisAccount { key: weak_key, balance: 100 });
    let ledger = TestLedger::start(directory.path(), &genesis);
    let transfer = Transfer { sender: get_key(0), recipient: get_key(1), amount: 60, nonce: 0 };
    let valid = sign_transfer(0, 1, 60, 0);
    let (payloads, expected_codes): (Vec<_>, Vec<u32>) = [
        (Vec::new(), 1),
        (valid[..143].to_vec(), 1),
        ([&valid[..], &[0]].concat(), 1),
        (transfer.sign(&CHAIN_ID, &create_secret(1)), 2),
        (transfer.sign(&ByteArray([8; 32]), &create_secret(0)), 2),
        (borsh::to_vec(&(Transfer { sender: weak_key, ..transfer }, weak_key, [0_u8; 32])).unwrap(), 2),
        (sign_transfer(0, 1, 60, 1), 3),
        (valid.clone(), 0),
        (valid.clone(), 3),
        (sign_transfer(0, 1, 41, 1), 4),
        (sign_transfer(0, 0, 10, 2), 5),
        (sign_transfer(0, 1, 0, 3), 5),
        (sign_transfer(1, 2, 60, 0), 0),
    ]
    .into_iter()
    .unzip();
    assert_eq!(ledger.execute_block(&payloads), expected_codes);
    let accounts =
        [0, 1, 2].map(|index| ledger.query_account(&get_key(index))).map(|own| (own.balance, own.nonce));
    assert_eq!(accounts, [(40, 4), (0, 1), (60, 0)]);

    let altered = Vec::from_iter((0..valid.len()).map(|index| {
        let mut payload = valid.clone();
        payload[index] ^= 1;
        payload
    }));
    // Neither a check of the original nor one of its own makes an altered payload pass as cached.
    assert_eq!(ledger.check_payload(valid), 3);
    assert!(altered.iter().all(|payload| ledger.check_payload(payload.clone()) == 2));
    assert_eq!(ledger.execute_block(&altered), [2; 144]);
}

#[test]
fn executed_overdraft_cannot_succeed_later() {
    let directory = tempdir().unwrap();
    let ledger = TestLedger::start(directory.path(), &create_genesis(&[100]));
    let overdraft = sign_transfer(1, 2, 50, 0);
    assert_eq!(ledger.execute_block(&[overdraft.clone(), sign_transfer(0, 1, 100, 0), overdraft]), [4, 0, 3]);
}

#[test]
fn checks_follow_each_other_and_affect_no_block_or_query() {
    let directory = tempdir().unwrap();
    assert_eq!(TestLedger::open(directory.path()).check_payload(sign_transfer(0, 1, 1, 0)), 6);
    let ledger = TestLedger::start(directory.path(), &create_genesis(&[100]));
    let codes = [(60, 0), (1, 0), (60, 1), (40, 1)]
        .map(|(amount, nonce)| ledger.check_payload(sign_transfer(0, 1, amount, nonce)));
    assert_eq!((codes, ledger.check_payload(vec![2; 144])), ([0, 3, 4, 0], 2));
    assert_eq!(
        call!(ledger, FinalizeBlock, ledger.build_block(&[sign_transfer(0, 2, 5, 0)])).tx_results[0].code,
        0
    );
    assert_eq!(ledger.query_account(&get_key(0)), Account { balance: 100, nonce: 0 });
    call!(ledger, Commit, RequestCommit {});
    assert_eq!(ledger.check_payload(sign_transfer(0, 1, 95, 1)), 0);
}

#[test]
fn random_transfers_match_a_model_across_restarts() {
    let (directory, mut generator) = (tempdir().unwrap(), StdRng::seed_from_u64(1));
    let mut ledger = TestLedger::start(directory.path(), &create_genesis(&[1000; 20]));
    let mut model = [Account::default(); 120];
    model[..20].fill(Account { balance: 1000, nonce: 0 });
    for block_size in [1, 2, 5, 30, 200, 0, 200, 3, 200] {
        let (mut payloads, mut expected_codes) = (Vec::new(), Vec::new());
        for _ in 0..block_size {
            let (sender, amount) = (generator.random_range(0..100), generator.random_range(1..300));
            let recipient = (sender + generator.random_range(1..100)) % 100;
            payloads.push(sign_transfer(sender as u8, recipient as u8, amount, model[sender].nonce));
            let moved = if amount <= model[sender].balance { amount } else { 0 };
            expected_codes.push(if moved > 0 { 0 } else { 4 });
            model[sender] =
                Account { balance: model[sender].balance - moved, nonce: model[sender].nonce + 1 };
            model[recipient].balance += moved;
        }
        assert_eq!(ledger.execute_block(&payloads), expected_codes);
        assert_eq!(Vec::from_iter((0..120).map(|index| ledger.query_account(&get_key(index)))), model);
        // A start builds the tree in one step, so this also shows that the hash does not depend on the history.
        let position = ledger.get_position();
        drop(ledger);
        ledger = TestLedger::open(directory.path());
        assert_eq!(ledger.get_position(), position);
    }
}

#[test]
fn no_proof_shows_a_wrong_balance_or_hides_an_account() {
    let directory = tempdir().unwrap();
    let ledger = TestLedger::start(directory.path(), &create_genesis(&Vec::from_iter(1..=10)));
    let (app_hash, keys) = (ledger.get_position().1, Vec::from_iter((0..30).map(get_key)));
    for key in &keys {
        let proof = get_proof_bytes(call!(ledger, Query, build_query(key)));
        for other in &keys {
            assert!(
                verify_proof(&proof, other, &app_hash)
                    .is_none_or(|account| account == ledger.query_account(other))
            );
        }
        for index in 0..proof.len() {
            let mut altered = proof.clone();
            altered[index] ^= 1;
            assert_eq!(verify_proof(&altered, key, &app_hash), None, "byte {index}");
        }
    }
    let overlong = borsh::to_vec(&(CHAIN_ID, 1_u64, None::<u8>, vec![CHAIN_ID; 257])).unwrap();
    assert_eq!(verify_proof(&overlong, &keys[0], &app_hash), None);
}

#[test]
fn invalid_query_genesis_or_block_is_refused() {
    let directory = tempdir().unwrap();
    let ledger = TestLedger::open(directory.path());
    let encode = |balances| serde_json::to_string(&create_genesis(balances)).unwrap();
    for (app_state, expected_text) in [
        (encode(&[u64::MAX, 1]), "sum of the balances"),
        (encode(&[1, 1]).replace(&get_key(1).to_string(), &get_key(0).to_string()), "listed twice"),
        (encode(&[1]).replace("balance", "amount"), "unknown field `amount`"),
    ] {
        assert!(format!("{:#}", ledger.init_chain(&app_state).unwrap_err()).contains(expected_text));
    }
    drop(ledger);

    let ledger = TestLedger::start(directory.path(), &create_genesis(&[1]));
    let query = build_query(&get_key(0));
    let queries = [
        RequestQuery { path: "/other".into(), ..query.clone() },
        RequestQuery { data: "short".into(), ..query.clone() },
        RequestQuery { height: 2, ..query.clone() },
        RequestQuery { height: 1, ..query },
    ];
    assert_eq!(queries.map(|query| call!(ledger, Query, query).code), [7, 7, 8, 0]);
    for block in [
        RequestFinalizeBlock { height: 1, ..ledger.build_block(&[]) },
        RequestFinalizeBlock { next_validators_hash: vec![8; 32].into(), ..ledger.build_block(&[]) },
    ] {
        assert!(ledger.0.handle_requests(vec![Request::FinalizeBlock(block)]).is_err());
    }
    assert!(ledger.init_chain(&encode(&[5])).is_err());
}

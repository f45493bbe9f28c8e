//! A ledger in this process, and accounts by their index.

use std::{num::NonZeroU64, path::Path};

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use tiercert_application::abci::{Request, Response, messages::*};
use tiercert_ledger::{
    ACCOUNT_PATH, Account, AccountKey, AccountProof, GenesisAccount, GenesisState, Ledger, Store, Transfer,
};
use tiercert_types::{ByteArray, Hash};

/// That of `tiercert_application::testing`.
pub const CHAIN_ID: Hash = ByteArray([7; 32]);
pub const SNAPSHOT_INTERVAL: u64 = 4;

/// Sends one request of the kind `$kind`, and returns the response of that kind.
macro_rules! call {
    ($ledger:expr, $kind:ident, $request:expr) => {{
        use tiercert_application::abci::{Request, Response};
        match $ledger.0.handle_requests(vec![Request::$kind($request)]).unwrap().remove(0) {
            Response::$kind(response) => response,
            other => panic!("unexpected response {other:?}"),
        }
    }};
}
pub(crate) use call;

pub fn create_secret(index: u8) -> SigningKey {
    SigningKey::from_bytes(&[index; 32])
}

pub fn get_key(index: u8) -> AccountKey {
    ByteArray(create_secret(index).verifying_key().to_bytes())
}

pub fn sign_transfer(sender: u8, recipient: u8, amount: u64, nonce: u64) -> Vec<u8> {
    Transfer { sender: get_key(sender), recipient: get_key(recipient), amount, nonce }
        .sign(&CHAIN_ID, &create_secret(sender))
}

/// Account i has `balances[i]`.
pub fn create_genesis(balances: &[u64]) -> GenesisState {
    GenesisState {
        accounts: (0..)
            .zip(balances)
            .map(|(index, &balance)| GenesisAccount { key: get_key(index), balance })
            .collect(),
    }
}

pub fn build_query(key: &AccountKey) -> RequestQuery {
    RequestQuery { path: ACCOUNT_PATH.into(), data: key.0.to_vec().into(), prove: true, height: 0 }
}

pub fn get_proof_bytes(response: ResponseQuery) -> Vec<u8> {
    response.proof_ops.unwrap().ops.remove(0).data
}

pub fn verify_proof(bytes: &[u8], key: &AccountKey, app_hash: &[u8]) -> Option<Account> {
    borsh::from_slice::<AccountProof>(bytes).ok()?.verify(key, app_hash)
}

pub struct TestLedger(pub Ledger);

impl TestLedger {
    pub fn open(directory: &Path) -> Self {
        Self::try_open(directory).unwrap()
    }

    pub fn try_open(directory: &Path) -> anyhow::Result<Self> {
        Ledger::open(Store::open_or_create(directory)?, NonZeroU64::new(SNAPSHOT_INTERVAL).unwrap()).map(Self)
    }

    /// Returns the ledger after an empty first block.
    pub fn start(directory: &Path, genesis: &GenesisState) -> Self {
        let ledger = Self::open(directory);
        ledger.init_chain(&serde_json::to_string(genesis).unwrap()).unwrap();
        ledger.execute_block(&[]);
        ledger
    }

    pub fn init_chain(&self, app_state: &str) -> anyhow::Result<Vec<Response>> {
        self.0.handle_requests(vec![Request::InitChain(RequestInitChain {
            app_state_bytes: app_state.to_owned().into(),
            ..Default::default()
        })])
    }

    /// Returns the committed height and its `app_hash`.
    pub fn get_position(&self) -> (i64, Bytes) {
        let info = call!(self, Info, Default::default());
        (info.last_block_height, info.last_block_app_hash)
    }

    pub fn build_block(&self, payloads: &[Vec<u8>]) -> RequestFinalizeBlock {
        RequestFinalizeBlock {
            txs: payloads.iter().cloned().map(Bytes::from).collect(),
            height: self.get_position().0 + 1,
            next_validators_hash: CHAIN_ID.0.to_vec().into(),
            ..Default::default()
        }
    }

    /// Commits a block, and returns its codes.
    pub fn execute_block(&self, payloads: &[Vec<u8>]) -> Vec<u32> {
        let response = call!(self, FinalizeBlock, self.build_block(payloads));
        call!(self, Commit, RequestCommit {});
        assert_eq!(self.get_position().1, response.app_hash);
        response.tx_results.iter().map(|result| result.code).collect()
    }

    pub fn check_payload(&self, payload: Vec<u8>) -> u32 {
        call!(self, CheckTx, RequestCheckTx { tx: payload.into(), ..Default::default() }).code
    }

    /// Returns the account that a verified proof shows.
    pub fn query_account(&self, key: &AccountKey) -> Account {
        let response = call!(self, Query, build_query(key));
        let account = borsh::from_slice(&response.value).unwrap();
        assert_eq!(verify_proof(&get_proof_bytes(response), key, &self.get_position().1), Some(account));
        account
    }
}

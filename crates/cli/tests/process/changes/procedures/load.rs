//! Distinct valid transactions, and a client that submits them to every node.

use std::{
    sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    thread,
    time::Duration,
};

use ed25519_dalek::SigningKey;
use serde_json::{Value, json};
use tiercert_ledger::{AccountKey, GenesisAccount, GenesisState, Transfer};
use tiercert_types::{ByteArray, Hash};

use crate::support::{create_transaction, try_send_request};

/// Each account pays once, so a transfer that a killed node has lost leaves no gap in the nonces.
const ACCOUNT_COUNT: u32 = 10_000;
const SUBMISSION_INTERVAL: Duration = Duration::from_millis(5);
/// The load then takes over 15 minutes to use its half of the accounts.
const TRANSFER_INTERVAL: Duration = Duration::from_millis(200);

fn derive_secret_key(account: u32) -> SigningKey {
    SigningKey::from_bytes(&Hash::compute(&[&account.to_be_bytes()]).0)
}

fn derive_account_key(account: u32) -> AccountKey {
    ByteArray(derive_secret_key(account).verifying_key().to_bytes())
}

pub fn create_ledger_genesis() -> Value {
    let accounts =
        (0..ACCOUNT_COUNT).map(|account| GenesisAccount { key: derive_account_key(account), balance: 1 });
    json!({"chain_id": "ledger", "app_state": GenesisState { accounts: accounts.collect() }})
}

pub struct Load {
    /// Present if the chain runs the ledger.
    ledger_chain_id: Option<Hash>,
    probe_count: AtomicU32,
    pub is_finished: AtomicBool,
}

impl Load {
    pub fn new(ledger_chain_id: Option<Hash>) -> Self {
        Self { ledger_chain_id, probe_count: AtomicU32::new(0), is_finished: AtomicBool::new(false) }
    }

    fn create_hex_payload(&self, number: u32) -> String {
        let Some(chain_id) = self.ledger_chain_id else { return format!("{number:08x}") };
        let account = number % ACCOUNT_COUNT;
        let transfer = Transfer {
            sender: derive_account_key(account),
            recipient: derive_account_key(account ^ 2),
            amount: 1,
            nonce: 0,
        };
        const_hex::encode(transfer.sign(&chain_id, &derive_secret_key(account)))
    }

    /// Returns a payload that [`Self::submit_until_finished`] never sends.
    pub fn create_probe(&self) -> String {
        self.create_hex_payload(2 * self.probe_count.fetch_add(1, Relaxed) + 1)
    }

    pub fn submit_until_finished(&self, urls: &[String]) {
        let interval = self.ledger_chain_id.map_or(SUBMISSION_INTERVAL, |_| TRANSFER_INTERVAL);
        let mut number = 0;
        for url in urls.iter().cycle().take_while(|_| !self.is_finished.load(Relaxed)) {
            let mut transaction = create_transaction("");
            transaction["payload"] = self.create_hex_payload(number).into();
            if try_send_request(&format!("{url}/v1/transactions"), Some(&transaction)).is_ok() {
                number += 2;
                thread::sleep(interval);
            }
        }
    }
}

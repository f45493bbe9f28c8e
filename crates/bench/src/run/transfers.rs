//! The accounts of a load of ledger transfers.
//!
//! A transfer is valid only with its account's next nonce. So an account has one transfer in flight, and sends the next
//! only once its nonce is known. Each host has its own accounts.

use std::collections::VecDeque;

use ed25519_dalek::SigningKey;
use parking_lot::Mutex;
use rayon::prelude::*;
use tiercert_ledger::{ACCOUNT_PATH, Account, AccountKey, GenesisAccount, GenesisState, Transfer};
use tiercert_types::{ByteArray, Hash, Query, QueryResponse, SUCCESS_CODE};

use crate::plan::Plan;

/// Each transfer moves one unit, so no run exhausts this.
const INITIAL_BALANCE: u64 = 1_000_000_000;

/// An account that may send its next transfer.
pub(super) struct Sender {
    index: usize,
    nonce: u64,
}

pub(super) struct Accounts {
    seed: u64,
    keys: Vec<AccountKey>,
    /// The longest unused first, so that every node has executed its last transfer.
    idle_senders: Mutex<VecDeque<Sender>>,
}

fn derive_secret(seed: u64, index: usize) -> SigningKey {
    SigningKey::from_bytes(
        &Hash::compute(&[b"account", &seed.to_be_bytes(), &(index as u64).to_be_bytes()]).0,
    )
}

pub(super) fn parse_nonce(response: &QueryResponse) -> Option<u64> {
    let account: Account =
        borsh::from_slice(&response.value).ok().filter(|_| response.code == SUCCESS_CODE)?;
    Some(account.nonce)
}

impl Accounts {
    pub fn new(plan: &Plan, host: usize) -> Self {
        let (seed, count) = (plan.scenario.seed, plan.scenario.count_accounts());
        let derive_key = |index| ByteArray(derive_secret(seed, index).verifying_key().to_bytes());
        let own_indices = (host..count).step_by(plan.get_host_count());
        Self {
            seed,
            keys: (0..count).into_par_iter().map(derive_key).collect(),
            idle_senders: Mutex::new(own_indices.map(|index| Sender { index, nonce: 0 }).collect()),
        }
    }

    /// Returns the text of the application genesis that funds all accounts.
    pub fn encode_genesis(&self) -> anyhow::Result<String> {
        let accounts = self.keys.iter().map(|&key| GenesisAccount { key, balance: INITIAL_BALANCE });
        GenesisState { accounts: accounts.collect() }.encode_file()
    }

    /// Returns a payload to a random recipient, or `None` if no account is idle.
    pub fn sign_transfer(&self, chain_id: &Hash) -> Option<(Sender, Vec<u8>)> {
        let sender = self.idle_senders.lock().pop_front()?;
        let recipient = self.keys[(sender.index + rand::random_range(1..self.keys.len())) % self.keys.len()];
        let transfer =
            Transfer { sender: self.keys[sender.index], recipient, amount: 1, nonce: sender.nonce };
        let payload = transfer.sign(chain_id, &derive_secret(self.seed, sender.index));
        Some((sender, payload))
    }

    /// Call it after the transfer of `sender` has succeeded.
    pub fn release_sender(&self, sender: Sender) {
        self.idle_senders.lock().push_back(Sender { nonce: sender.nonce + 1, ..sender });
    }

    /// Call it if every node has refused the transfer of `sender` at once, so that its nonce is still unused.
    pub fn release_refused_sender(&self, sender: Sender) {
        self.idle_senders.lock().push_back(sender);
    }

    /// Returns the query whose response [`parse_nonce`] reads.
    pub fn build_query(&self, sender: &Sender) -> Query {
        Query {
            path: ACCOUNT_PATH.into(),
            data: self.keys[sender.index].0.into(),
            app_height: None,
            prove: false,
        }
    }

    /// Call it with the ledger's `nonce`, once the last transfer of `sender` has expired.
    pub fn restore_sender(&self, sender: Sender, nonce: u64) {
        self.idle_senders.lock().push_back(Sender { nonce, ..sender });
    }
}

//! The ledger's state, and the rules by which a transfer changes it.

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use tiercert_types::Hash;

use crate::{
    transfer::{Account, AccountKey, Rejection, Transfer},
    tree::{Accounts, Tree, TreeProof},
};

/// In a tree of a million accounts, the lookups of this many transfers take about 0.3 ms.
const MIN_LOOKUPS_PER_THREAD: usize = 48;

/// The state after the block at `height`. A clone shares the tree.
#[derive(Clone)]
pub(crate) struct State {
    pub chain_id: Hash,
    pub height: u64,
    pub tree: Tree,
}

/// It covers all of [`State`], so a snapshot with the certified hash needs no further check.
pub(crate) fn compute_app_hash(chain_id: &Hash, height: u64, root: &Hash) -> Hash {
    Hash::compute(&[b"tiercert-ledger/v1/state", &chain_id.0, &height.to_le_bytes(), &root.0])
}

impl State {
    pub fn new(chain_id: Hash, height: u64, accounts: &Accounts) -> Self {
        Self { chain_id, height, tree: Tree::Empty.insert_accounts(accounts) }
    }

    pub fn compute_app_hash(&self) -> Hash {
        compute_app_hash(&self.chain_id, self.height, &self.tree.get_hash())
    }

    pub fn build_proof(&self, key: &AccountKey) -> AccountProof {
        AccountProof { chain_id: self.chain_id, height: self.height, tree_proof: self.tree.build_proof(key) }
    }
}

/// The Borsh-encoded `data` of a query's proof operation.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AccountProof {
    chain_id: Hash,
    height: u64,
    tree_proof: TreeProof,
}

impl AccountProof {
    /// Returns the account of `key` in the state with `app_hash`, or `None` if the proof does not show it. The caller
    /// takes `app_hash` from a verified execution proof.
    pub fn verify(&self, key: &AccountKey, app_hash: &[u8]) -> Option<Account> {
        let root = self.tree_proof.compute_root(key)?;
        (compute_app_hash(&self.chain_id, self.height, &root).0 == app_hash)
            .then(|| self.tree_proof.get_account(key))
    }
}

/// A transfer with a verified signature, and its accounts in the base of an [`Overlay`].
pub(crate) struct LoadedTransfer {
    transfer: Transfer,
    sender: Account,
    recipient: Account,
}

/// A state with the changes of the transfers that followed it.
pub(crate) struct Overlay {
    pub base: State,
    pub changes: Accounts,
}

impl Overlay {
    pub fn new(base: State) -> Self {
        Self { base, changes: Accounts::new() }
    }

    /// A lookup misses the CPU's cache at most levels of the tree, and does not depend on the order. So they run in parallel.
    pub fn load_transfers(
        &self,
        transfers: Vec<Result<Transfer, Rejection>>,
    ) -> Vec<Result<LoadedTransfer, Rejection>> {
        let load_transfer = |transfer: Transfer| {
            let [sender, recipient] =
                [transfer.sender, transfer.recipient].map(|key| self.base.tree.get_account(&key));
            LoadedTransfer { transfer, sender, recipient }
        };
        transfers
            .into_par_iter()
            .with_min_len(MIN_LOOKUPS_PER_THREAD)
            .map(|transfer| transfer.map(load_transfer))
            .collect()
    }

    /// Returns what [`Self::apply_transfer`] would, and changes nothing.
    pub fn check_transfer(
        &self,
        LoadedTransfer { transfer, sender, .. }: &LoadedTransfer,
    ) -> Result<(), Rejection> {
        check_sender(self.changes.get(&transfer.sender).unwrap_or(sender), transfer)
    }

    /// A transfer with the right nonce uses that up even if it fails. Otherwise anyone could submit it again once the
    /// sender has the funds, after its failure was proved.
    pub fn apply_transfer(
        &mut self,
        LoadedTransfer { transfer, sender, recipient }: &LoadedTransfer,
    ) -> Result<(), Rejection> {
        let mut sender = *self.changes.get(&transfer.sender).unwrap_or(sender);
        let outcome = check_sender(&sender, transfer);
        if let Err(Rejection::WrongNonce { .. }) = outcome {
            return outcome;
        }
        sender.nonce += 1;
        if outcome.is_ok() {
            sender.balance -= transfer.amount;
            // The genesis ensures that the sum of all balances fits.
            self.changes.entry(transfer.recipient).or_insert(*recipient).balance += transfer.amount;
        }
        self.changes.insert(transfer.sender, sender);
        outcome
    }

    /// Returns the state at the next height.
    pub fn build_state(&self) -> State {
        let State { chain_id, height, tree } = &self.base;
        State { chain_id: *chain_id, height: height + 1, tree: tree.insert_accounts(&self.changes) }
    }
}

fn check_sender(sender: &Account, transfer: &Transfer) -> Result<(), Rejection> {
    if transfer.nonce != sender.nonce {
        return Err(Rejection::WrongNonce { expected: sender.nonce, actual: transfer.nonce });
    }
    if transfer.amount == 0 || transfer.recipient == transfer.sender {
        return Err(Rejection::NoEffect);
    }
    if transfer.amount > sender.balance {
        return Err(Rejection::Overdraft { amount: transfer.amount, balance: sender.balance });
    }
    Ok(())
}

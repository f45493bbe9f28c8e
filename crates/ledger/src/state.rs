//! The ledger's state, and the rules by which a transfer changes it.

use borsh::{BorshDeserialize, BorshSerialize};
use tiercert_types::Hash;

use crate::{
    transfer::{Account, AccountKey, Rejection, Transfer},
    tree::{Accounts, Tree, TreeProof},
};

/// The state after the block at `height`. A clone shares the tree.
#[derive(Clone)]
pub(crate) struct State {
    pub chain_id: Hash,
    pub height: u64,
    pub tree: Tree,
}

/// It covers all of [`State`], so a snapshot with the certified hash needs no further check.
fn compute_app_hash(chain_id: &Hash, height: u64, root: &Hash) -> Hash {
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

/// A state with the changes of the transfers that followed it.
pub(crate) struct Overlay {
    pub base: State,
    pub changes: Accounts,
}

impl Overlay {
    pub fn new(base: State) -> Self {
        Self { base, changes: Accounts::new() }
    }

    /// Returns what [`Self::apply_transfer`] would, and changes nothing.
    pub fn check_transfer(&self, transfer: &Transfer) -> Result<(), Rejection> {
        check_sender(&self.get_account(&transfer.sender), transfer)
    }

    /// The caller has verified the signature of `transfer`.
    ///
    /// A transfer with the right nonce uses that up even if it fails. Otherwise anyone could submit it again once the
    /// sender has the funds, after its failure was proved.
    pub fn apply_transfer(&mut self, transfer: &Transfer) -> Result<(), Rejection> {
        let mut sender = self.get_account(&transfer.sender);
        let outcome = check_sender(&sender, transfer);
        if let Err(Rejection::WrongNonce { .. }) = outcome {
            return outcome;
        }
        sender.nonce += 1;
        if outcome.is_ok() {
            let mut recipient = self.get_account(&transfer.recipient);
            sender.balance -= transfer.amount;
            // The genesis ensures that the sum of all balances fits.
            recipient.balance += transfer.amount;
            self.changes.insert(transfer.recipient, recipient);
        }
        self.changes.insert(transfer.sender, sender);
        outcome
    }

    /// Returns the state at the next height.
    pub fn build_state(&self) -> State {
        let State { chain_id, height, tree } = &self.base;
        State { chain_id: *chain_id, height: height + 1, tree: tree.insert_accounts(&self.changes) }
    }

    fn get_account(&self, key: &AccountKey) -> Account {
        self.changes.get(key).copied().unwrap_or_else(|| self.base.tree.get_account(key))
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

//! Accounts, signed transfers, and the reasons to reject one.

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signature, Signer, SigningKey};
use tiercert_types::{ByteArray, Hash};

use crate::signature::{Equation, verify_batch};

const SIGNATURE_TAG: &[u8] = b"tiercert-ledger/v1/transfer";

/// The Ed25519 public key of an account's owner.
pub type AccountKey = ByteArray<32>;

/// An account that was never used has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub balance: u64,
    /// The nonce of the account's next transfer.
    pub nonce: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub sender: AccountKey,
    pub recipient: AccountKey,
    pub amount: u64,
    pub nonce: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("the payload is not a signed transfer of 144 bytes")]
    Malformed,
    #[error("the signature is not the sender's, or is for another chain")]
    InvalidSignature,
    #[error("the nonce is {actual}, expected {expected}")]
    WrongNonce { expected: u64, actual: u64 },
    #[error("the amount {amount} exceeds the balance {balance}")]
    Overdraft { amount: u64, balance: u64 },
    #[error("the amount is 0, or the recipient is the sender")]
    NoEffect,
    #[error("the ledger has not executed its first block")]
    NotStarted,
    #[error("a query needs the path /account, and a key of 32 bytes as its data")]
    UnknownQuery,
    #[error("the ledger has only the state of height {0}")]
    UnavailableHeight(u64),
}

impl Rejection {
    /// Codes are certified, so they must never change.
    pub fn get_code(&self) -> u32 {
        match self {
            Self::Malformed => 1,
            Self::InvalidSignature => 2,
            Self::WrongNonce { .. } => 3,
            Self::Overdraft { .. } => 4,
            Self::NoEffect => 5,
            Self::NotStarted => 6,
            Self::UnknownQuery => 7,
            Self::UnavailableHeight(_) => 8,
        }
    }
}

impl Transfer {
    /// Returns the payload of a transaction that is valid only on the chain whose genesis has `chain_id`.
    pub fn sign(&self, chain_id: &Hash, sender_key: &SigningKey) -> Vec<u8> {
        encode_value(&(self, sender_key.sign(&self.encode_message(chain_id)).to_bytes()))
    }

    /// Returns the transfer in each of `payloads` if its sender has signed it for `chain_id`.
    pub fn verify_payloads(payloads: &[&[u8]], chain_id: &Hash) -> Vec<Result<Self, Rejection>> {
        let parsed = Vec::from_iter(payloads.iter().map(|payload| {
            let (transfer, signature) = Self::decode_unverified(payload)?;
            let equation =
                Equation::parse(&transfer.sender.0, &transfer.encode_message(chain_id), &signature);
            Ok((transfer, equation.ok_or(Rejection::InvalidSignature)?))
        }));
        // A false signature makes its batch cost about half more than single checks would.
        let is_batch_valid =
            verify_batch(&Vec::from_iter(parsed.iter().flatten().map(|(_, equation)| equation)));
        let verify_single = |(transfer, equation): (Self, Equation)| {
            (is_batch_valid || equation.verify()).then_some(transfer).ok_or(Rejection::InvalidSignature)
        };
        parsed.into_iter().map(|parsed| parsed.and_then(verify_single)).collect()
    }

    pub(crate) fn decode_unverified(payload: &[u8]) -> Result<(Self, Signature), Rejection> {
        let (transfer, signature) = borsh::from_slice(payload).map_err(|_| Rejection::Malformed)?;
        Ok((transfer, Signature::from_bytes(&signature)))
    }

    fn encode_message(&self, chain_id: &Hash) -> Vec<u8> {
        [SIGNATURE_TAG, &chain_id.0, &encode_value(self)].concat()
    }
}

pub(crate) fn encode_value(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    borsh::to_vec(value).expect("a Vec accepts any write")
}

//! Verifies what a node receives from an upstream, with the keys of one epoch.

use std::sync::Arc;

use tiercert_consensus::Metadata;
use tiercert_crypto::{Verifier, VerifyError};
use tiercert_types::{
    Aggregate, Block, Epoch, EpochInfo, EpochStart, Finality, FullCertificate, Genesis, Hash, Height, Level,
    SavedCertificate, replication::FrameError,
};

/// Why an upstream's stream is invalid. The upstream is at fault.
#[derive(Debug, thiserror::Error)]
pub enum StreamError {
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Certificate(#[from] VerifyError),
    #[error("the keys of an epoch are invalid: {0}")]
    Keys(#[from] tiercert_crypto::Error),
    #[error("a frame is for height {actual}, expected {expected}")]
    UnexpectedHeight { actual: Height, expected: Height },
    #[error("a frame is for epoch {actual}, expected {expected}")]
    UnexpectedEpoch { actual: Epoch, expected: Epoch },
    #[error("the block at height {0} does not continue this chain")]
    OtherChain(Height),
    #[error("a certificate for height {0} precedes what it certifies")]
    EarlyCertificate(Height),
}

pub struct EpochVerifier {
    info: Arc<EpochInfo>,
    verifier: Verifier,
}

impl EpochVerifier {
    /// Trusts `start`, or without it the validators of `genesis`.
    pub fn new(genesis: &Genesis, start: Option<&EpochStart>) -> Result<Self, tiercert_crypto::Error> {
        Ok(match start {
            Some(start) => Self {
                info: start.info.clone(),
                verifier: Verifier::from_epoch_start(genesis.chain_id, start)?,
            },
            None => Self { info: Arc::new(genesis.into()), verifier: Verifier::new(genesis)? },
        })
    }

    pub fn get_info(&self) -> &Arc<EpochInfo> {
        &self.info
    }

    /// Verifies `preliminary`, and `full` if it is given.
    pub fn verify_block(
        &self,
        block: &Block,
        preliminary: &Aggregate,
        full: Option<&FullCertificate>,
    ) -> Result<(), StreamError> {
        check_epoch(block.header.get_epoch(), self.info.epoch)?;
        let finality = Finality {
            header: block.header.clone(),
            block_hash: block.hash,
            preliminary: preliminary.clone(),
            full: full.cloned(),
            saved: None,
        };
        self.verifier.verify_finality(&finality, Level::Preliminary)?;
        Ok(())
    }

    pub(super) fn verify_saved(&self, saved: &SavedCertificate) -> Result<(), StreamError> {
        check_epoch(saved.epoch, self.info.epoch)?;
        Ok(self.verifier.verify_saved(saved)?)
    }

    /// Verifies that the validators of this epoch have installed `next`.
    pub fn verify_handover(&mut self, next: &EpochStart) -> Result<(), StreamError> {
        check_epoch(next.info.epoch, self.info.epoch + 1)?;
        Ok(self.verifier.add_epoch(&next.to_proof())?)
    }

    /// `block` is of this epoch. No path leads to the result for a block without a root.
    pub(super) fn decode_nonce_root(&self, block: &Block) -> Hash {
        let metadata = Metadata::decode(&block.metadata, self.info.members.len(), self.info.get_threshold());
        metadata.map(|metadata| metadata.nonce_root).unwrap_or_default()
    }
}

pub(super) fn check_epoch(actual: Epoch, expected: Epoch) -> Result<(), StreamError> {
    if actual == expected { Ok(()) } else { Err(StreamError::UnexpectedEpoch { actual, expected }) }
}

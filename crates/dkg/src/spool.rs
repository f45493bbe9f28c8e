//! Temporary storage for the dealings of one change, which can exceed a validator's memory.

use std::{
    cell::RefCell,
    io::{self, Read, Seek, SeekFrom, Write},
    sync::Arc,
};

use tiercert_crypto::ceremony::{Commitments, Evaluation};

use crate::{
    chunk::{PartyIndex, Rank},
    dealers::VerifiedManifest,
    fragments::{EVALUATIONS_PER_FRAGMENT, FRAGMENT_BYTES, is_listed_fragment},
    plan::Plan,
};

/// Random-access storage that need not survive a restart, such as an unnamed temporary file.
pub trait Spool: Read + Write + Seek + Send {}

impl<T: Read + Write + Seek + Send> Spool for T {}

/// Every read is checked against the manifest, so damage is an error of this node, and never a dealer's fault.
pub(crate) struct DealingStore {
    plan: Arc<Plan>,
    spool: RefCell<Box<dyn Spool>>,
}

impl DealingStore {
    pub fn new(plan: Arc<Plan>, spool: Box<dyn Spool>) -> Self {
        Self { plan, spool: RefCell::new(spool) }
    }

    pub fn write_fragment(&mut self, rank: Rank, index: u32, bytes: &[u8]) -> io::Result<()> {
        let position = self.get_position(rank, index);
        self.spool.get_mut().seek(position)?;
        self.spool.get_mut().write_all(bytes)
    }

    /// Returns `None` if a commitment is malformed.
    pub fn read_commitments(
        &self,
        rank: Rank,
        manifest: &VerifiedManifest,
    ) -> io::Result<Option<Commitments>> {
        let mut bytes = Vec::with_capacity(self.plan.get_dealing_size());
        for index in 0..self.plan.get_fragment_count() as u32 {
            bytes.extend(self.read_fragment(rank, manifest, index)?);
        }
        Ok(Commitments::decode(&manifest.keys, &bytes))
    }

    pub fn read_evaluations(
        &self,
        rank: Rank,
        manifest: &VerifiedManifest,
        receiver: PartyIndex,
    ) -> io::Result<Vec<Evaluation>> {
        let get_fragment_index = |index: &usize| (index / EVALUATIONS_PER_FRAGMENT) as u32;
        let (indices, mut evaluations) = (self.plan.get_receiver(receiver).indices, Vec::new());
        for indices in
            indices.chunk_by(|first, second| get_fragment_index(first) == get_fragment_index(second))
        {
            let fragment = self.read_fragment(rank, manifest, get_fragment_index(&indices[0]))?;
            let get_bytes = |index: usize| fragment.as_chunks().0[index % EVALUATIONS_PER_FRAGMENT];
            evaluations.extend(indices.iter().map(|&index| Evaluation { index, bytes: get_bytes(index) }));
        }
        Ok(evaluations)
    }

    fn read_fragment(&self, rank: Rank, manifest: &VerifiedManifest, index: u32) -> io::Result<Vec<u8>> {
        let (mut spool, mut bytes) = (self.spool.borrow_mut(), vec![0; self.plan.get_fragment_size(index)]);
        spool.seek(self.get_position(rank, index))?;
        spool.read_exact(&mut bytes)?;
        if !is_listed_fragment(&manifest.fragment_hashes, index, &bytes) {
            let dealer = self.plan.get_dealer(rank);
            let cause =
                format!("fragment {index} of the dealing of validator {dealer} is damaged in the spool");
            return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
        }
        Ok(bytes)
    }

    fn get_position(&self, rank: Rank, index: u32) -> SeekFrom {
        SeekFrom::Start(
            (rank as usize * self.plan.get_dealing_size() + index as usize * FRAGMENT_BYTES) as u64,
        )
    }
}

//! Authentic chunks that no correct validator would send.

use tiercert_crypto::{
    VoteSecret,
    ceremony::{Defect, Mask},
};
use tiercert_types::{ByteArray, ValidatorIndex};

use crate::{
    Approval, Ceremony, Change, Chunk, Submission,
    chunk::{Body, Envelope, Message, PartyIndex},
    participant::OwnDealing,
    progress::Progress,
};

/// A faulty validator. All methods but [`Self::approve_unchecked`] panic unless a change is running.
#[derive(Clone, Copy)]
pub struct Forger<'a> {
    pub ceremony: &'a Ceremony,
    pub vote_secret: &'a VoteSecret,
    /// The stated sender: an old validator's index, or n plus a joiner's position among the joiners.
    pub party: PartyIndex,
}

impl Forger<'_> {
    pub fn approve_unchecked(self, change: &Change) -> Submission {
        let approval = Approval::new(change, ValidatorIndex(self.party), self.vote_secret);
        Submission { approval, content: change.to_fragments() }
    }

    /// Returns a manifest and its fragments.
    pub fn create_dealing(self, defect: Option<Defect>) -> Vec<Chunk> {
        let Progress { plan, dealers, .. } = self.get_progress();
        let dealing = OwnDealing::new(plan, self.party, |request| match defect {
            Some(defect) => Some(request.create_faulty_dealing(defect)),
            None => request.create_dealing(None),
        });
        let (dealing, rank) = (dealing.expect("the keys are valid"), plan.find_rank(self.party).unwrap_or(0));
        let attempt = dealers.get_next_attempt(rank).unwrap_or(0);
        let manifest =
            self.sign_message(Message::Manifest { attempt, manifest: Box::new(dealing.manifest.clone()) });
        [manifest].into_iter().chain(dealing.iter_fragments(rank)).collect()
    }

    /// Presents the chunk of another sender or change as this validator's, in the running change.
    pub fn adopt_chunk(self, chunk: &Chunk) -> Chunk {
        match Body::clone(&chunk.0) {
            Body::Signed { envelope, .. } => self.sign_message(envelope.message),
            Body::Fragment { manifest_digest, index, bytes, .. } => {
                let dealer = self.get_progress().plan.find_rank(self.party).unwrap_or(0);
                Body::Fragment { manifest_digest, dealer, index, bytes }.into()
            }
            body => body.into(),
        }
    }

    /// Iterates over the dealers whose dealings count.
    pub fn iter_dealers(&self) -> impl Iterator<Item = PartyIndex> {
        let Progress { plan, dealers, .. } = self.get_progress();
        dealers.iter_remaining().map(|(rank, _)| plan.get_dealer(rank).0)
    }

    /// Complains whether or not the values match. With `is_key_wrong`, the revealed key decrypts to a mismatch.
    pub fn create_complaint(self, dealer: PartyIndex, is_key_wrong: bool) -> Chunk {
        let Progress { plan, dealers, .. } = self.get_progress();
        let (dealer, key) =
            (plan.find_rank(dealer).expect("an old validator"), plan.get_receiver(self.party).key);
        let secret = self.vote_secret.find_decryption_secret(&key).expect("the own key");
        let mut complaint = dealers.get_manifest(dealer).expect("a dealing").keys.create_complaint(&secret);
        if is_key_wrong {
            complaint.shared_key = key;
        }
        self.sign_message(Message::Complaint { dealer, complaint })
    }

    pub fn create_attestation(self, is_for_new_set: bool) -> Chunk {
        self.sign_message(Message::Attestation { is_for_new_set })
    }

    pub fn create_mask(self, values: &[[u8; 32]]) -> Chunk {
        self.sign_message(Message::Mask(Mask(values.iter().copied().map(ByteArray).collect())))
    }

    fn sign_message(self, message: Message) -> Chunk {
        Envelope { session_id: self.get_progress().plan.session_id, sender: self.party, message }
            .sign_with(self.vote_secret)
    }

    fn get_progress(&self) -> &Progress {
        self.ceremony.state.progress.as_ref().expect("no change is running")
    }
}

//! The private part of a change, for a member of either set. It stores nothing: after a restart, it derives all that
//! it needs from the vote secret and the ceremony, and deals anew if its dealing was incomplete.

use std::{collections::BTreeMap, io};

use tiercert_crypto::{
    ShareSecret, VoteSecret,
    ceremony::{Complaint, DealingKeys, DealingRequest, DecryptionSecret, Values},
};
use tiercert_types::{Hash, PublicKey, ValidatorIndex};

use crate::{
    ceremony::Ceremony,
    change::KeyAction,
    chunk::{Body, Chunk, Envelope, Manifest, Message, PartyIndex, Rank},
    fragments::Fragments,
    plan::Plan,
    progress::{Progress, Step},
    session::Session,
};

/// What a member of the new set needs, beside matching dealings, before it attests for that set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Eligibility {
    /// The node has stored the chain so far, and a joiner has also executed it.
    pub has_history: bool,
    /// Its vote log is neither lost nor a copy.
    pub has_current_log: bool,
    /// It has connected to enough of the new set, so no firewall or wrong address keeps that from a quorum.
    pub has_connections: bool,
    /// The peer protocol versions that it implements.
    pub protocol_versions: &'static [u32],
}

/// Why a validator has no share for the next epoch.
#[derive(Debug, thiserror::Error)]
pub enum ShareError {
    #[error("no change is ready")]
    NotReady,
    #[error("the next epoch does not list this vote key")]
    NotMember,
    #[error("the change keeps the shares, and this validator has no share of the previous epoch")]
    MissingOldShare,
    #[error("the encryption_key in the roster is not derived from this vote key")]
    ForeignEncryptionKey,
    #[error("validators {dealers:?} of the previous epoch dealt invalid values: a change must remove them")]
    Denied { dealers: Vec<ValidatorIndex> },
    #[error("the derived share does not match the share_keys of the next epoch")]
    Mismatch,
    #[error("cannot read the dealings: {0}")]
    Read(#[from] io::Error),
}

/// The public form of an own dealing. Its secrets are erased.
pub(crate) struct OwnDealing {
    pub manifest: Manifest,
    fragments: Fragments,
}

impl OwnDealing {
    /// Returns `None` if `create_dealing` does.
    pub fn new(
        plan: &Plan,
        dealer: PartyIndex,
        create_dealing: impl FnOnce(DealingRequest<'_>) -> Option<(DealingKeys, Vec<u8>)>,
    ) -> Option<Self> {
        let receivers = &Vec::from_iter(plan.iter_parties().map(|party| plan.get_receiver(party)));
        let request = DealingRequest {
            context: plan.get_dealing_context(dealer),
            layout: plan.get_layout(),
            receivers,
        };
        let (keys, bytes) = create_dealing(request)?;
        let fragments = Fragments::new(bytes);
        Some(Self { manifest: Manifest { keys, fragment_hashes: fragments.hashes.clone() }, fragments })
    }

    pub fn iter_fragments(&self, dealer: Rank) -> impl Iterator<Item = Chunk> {
        let manifest_digest = self.manifest.compute_digest();
        self.fragments
            .iter()
            .map(move |(index, bytes)| Body::Fragment { manifest_digest, dealer, index, bytes }.into())
    }
}

/// The results that a participant caches for one change.
struct Cache {
    session_id: Hash,
    party: PartyIndex,
    decryption_secret: Option<DecryptionSecret>,
    dealing: Option<OwnDealing>,
    decryptions: BTreeMap<Rank, Result<Values, Box<Complaint>>>,
    /// The messages of the last call, by the digest of their envelope.
    signed_chunks: BTreeMap<Hash, Chunk>,
}

impl Cache {
    fn decrypt_dealings(&mut self, progress: &Progress, session: &Session) -> io::Result<()> {
        let Some(secret) = &self.decryption_secret else { return Ok(()) };
        self.decryptions.retain(|&rank, _| progress.dealers.get_remaining(rank).is_some());
        for (rank, manifest) in progress.dealers.iter_remaining() {
            if let std::collections::btree_map::Entry::Vacant(entry) = self.decryptions.entry(rank) {
                let evaluations = session.store.read_evaluations(rank, manifest, self.party)?;
                entry.insert(manifest.keys.decrypt_values(secret, &evaluations));
            }
        }
        Ok(())
    }

    /// Returns the values of all remaining dealings, if each matches by itself. Errors that cancel in the sum are not
    /// harmless: a dealer that need not know its value can choose the sum.
    fn get_values(&self, plan: &Plan) -> Result<Vec<&Values>, ShareError> {
        if self.decryption_secret.is_none() && plan.key_action != KeyAction::KeepShares {
            return Err(ShareError::ForeignEncryptionKey);
        }
        let failures = self.decryptions.iter().filter(|(_, result)| result.is_err());
        let dealers = Vec::from_iter(failures.map(|(&rank, _)| plan.get_dealer(rank)));
        if !dealers.is_empty() {
            return Err(ShareError::Denied { dealers });
        }
        Ok(self.decryptions.values().flatten().collect())
    }

    fn iter_complaints(&self) -> impl Iterator<Item = Message> {
        self.decryptions.iter().filter_map(|(&dealer, result)| {
            Some(Message::Complaint { dealer, complaint: Complaint::clone(result.as_ref().err()?) })
        })
    }
}

/// One node's secrets in one epoch. It follows whichever change the ceremony runs.
pub struct Participant {
    vote_secret: VoteSecret,
    vote_key: PublicKey,
    old_share: Option<ShareSecret>,
    dealing_seed: Option<[u8; 32]>,
    cache: Option<Cache>,
}

impl Participant {
    /// `old_share` is the share of the current epoch. One that does not match that epoch is never used.
    pub fn new(vote_secret: VoteSecret, old_share: Option<ShareSecret>) -> Self {
        Self {
            vote_key: vote_secret.get_public_key(),
            vote_secret,
            old_share,
            dealing_seed: None,
            cache: None,
        }
    }

    /// Derives the secrets of its dealings from `seed`, so that a simulation is repeatable.
    #[cfg(feature = "testing")]
    pub fn with_dealing_seed(self, seed: [u8; 32]) -> Self {
        Self { dealing_seed: Some(seed), ..self }
    }

    /// Returns all chunks of this validator that the ceremony needs now. Later calls repeat those that are not final.
    ///
    /// Call it after the newest final block. During a replay it would compute dealings that nobody needs.
    pub fn collect_chunks(
        &mut self,
        ceremony: &Ceremony,
        eligibility: &Eligibility,
    ) -> io::Result<Vec<Chunk>> {
        let Some((progress, session)) = ceremony.get_running_change()? else { return Ok(Vec::new()) };
        let Some(mut cache) = self.take_cache(progress, session)? else { return Ok(Vec::new()) };
        let mut messages = Vec::from_iter(self.prepare_manifest(&mut cache, progress));
        messages.extend(cache.iter_complaints());
        if let Ok(values) = cache.get_values(&progress.plan) {
            let is_for_new_set = progress.plan.parties[cache.party as usize].new_index.is_some()
                && eligibility.has_history
                && eligibility.has_current_log
                && eligibility.has_connections
                && eligibility.protocol_versions.contains(&progress.plan.draft.protocol_version);
            messages.push(Message::Attestation { is_for_new_set });
            if progress.needs_mask(cache.party)
                && let Some((sum, share)) = session.checked_sum.as_ref().zip(self.old_share.as_ref())
            {
                messages.push(Message::Mask(sum.create_mask(ValidatorIndex(cache.party), share, &values)));
            }
        }
        let mut chunks = self.sign_needed_messages(&mut cache, progress, messages);
        if let Some((dealing, rank)) = cache.dealing.as_ref().zip(progress.plan.find_rank(cache.party)) {
            chunks.extend(dealing.iter_fragments(rank).filter(|chunk| ceremony.state.is_needed(chunk)));
        }
        self.cache = Some(cache);
        Ok(chunks)
    }

    /// Returns the share of the next epoch, checked against its share keys. The validator need not have taken part.
    pub fn derive_share(&mut self, ceremony: &Ceremony) -> Result<ShareSecret, ShareError> {
        let ((progress, session), next_epoch) =
            ceremony.get_running_change()?.zip(ceremony.get_next_epoch()).ok_or(ShareError::NotReady)?;
        let cache = self.take_cache(progress, session)?.ok_or(ShareError::NotMember)?;
        let cache = self.cache.insert(cache);
        let index = progress.plan.parties[cache.party as usize].new_index.ok_or(ShareError::NotMember)?;
        let share = match &session.checked_sum {
            Some(sum) => sum.derive_share(index, session.masked_secret, &cache.get_values(&progress.plan)?),
            None => self.old_share.clone().ok_or(ShareError::MissingOldShare)?,
        };
        let is_matching = share.get_public_keys() == next_epoch.members[index].share_keys;
        is_matching.then_some(share).ok_or(ShareError::Mismatch)
    }

    /// Returns the cache with every remaining dealing decrypted, or `None` if this validator is in neither set.
    fn take_cache(&mut self, progress: &Progress, session: &Session) -> io::Result<Option<Cache>> {
        let cache = self.cache.take().filter(|cache| cache.session_id == progress.plan.session_id);
        let Some(mut cache) = cache.or_else(|| self.create_cache(&progress.plan)) else { return Ok(None) };
        cache.decrypt_dealings(progress, session)?;
        Ok(Some(cache))
    }

    fn create_cache(&mut self, plan: &Plan) -> Option<Cache> {
        let party = plan.find_party(&self.vote_key)?;
        let old_keys = plan.current.members.get(party as usize).map(|member| &member.share_keys);
        self.old_share.take_if(|share| Some(&share.get_public_keys()) != old_keys);
        let key = (plan.key_action != KeyAction::KeepShares).then(|| plan.get_receiver(party).key);
        Some(Cache {
            session_id: plan.session_id,
            party,
            decryption_secret: key.and_then(|key| self.vote_secret.find_decryption_secret(&key)),
            dealing: None,
            decryptions: BTreeMap::new(),
            signed_chunks: BTreeMap::new(),
        })
    }

    /// Computes the own dealing when it is due, and returns its manifest unless that is final.
    fn prepare_manifest(
        &self,
        cache: &mut Cache,
        Progress { plan, dealers, step, .. }: &Progress,
    ) -> Option<Message> {
        let dealing = cache.dealing.take();
        let rank = plan.find_rank(cache.party).filter(|_| *step == Step::Deal)?;
        let attempt = dealers.get_next_attempt(rank);
        cache.dealing = match dealing {
            None if attempt.is_some() || dealers.is_upcoming(plan, rank) => {
                OwnDealing::new(plan, cache.party, |request| {
                    request.create_dealing(self.dealing_seed.as_ref())
                })
            }
            dealing => dealing,
        };
        let manifest = &cache.dealing.as_ref()?.manifest;
        let is_final =
            dealers.get_manifest(rank).is_some_and(|known| known.digest == manifest.compute_digest());
        Some(Message::Manifest {
            attempt: attempt.filter(|_| !is_final)?,
            manifest: Box::new(manifest.clone()),
        })
    }

    fn sign_needed_messages(
        &self,
        cache: &mut Cache,
        progress: &Progress,
        messages: Vec<Message>,
    ) -> Vec<Chunk> {
        let mut previous_chunks = std::mem::take(&mut cache.signed_chunks);
        for message in messages {
            let envelope = Envelope { session_id: cache.session_id, sender: cache.party, message };
            if progress.is_needed(&envelope) {
                let digest = envelope.compute_digest();
                let chunk =
                    previous_chunks.remove(&digest).unwrap_or_else(|| envelope.sign_with(&self.vote_secret));
                cache.signed_chunks.insert(digest, chunk);
            }
        }
        cache.signed_chunks.values().cloned().collect()
    }
}

//! The keys of this node, and the epochs that its log holds.

use std::{
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tiercert_crypto::{BlsScheme, Claim, Scheme, TransportSecret, Verifier};
use tiercert_network::PROTOCOL_VERSION;
use tiercert_protocol::{EpochSource, FullProof, NodeIdentity};
use tiercert_storage::Reader;
use tiercert_types::{Epoch, EpochInfo, EpochStart, Genesis, Height, PeerId, PublicKey, ValidatorIndex};

use crate::{ceremony::CeremonyThread, threads::spawn_thread};

/// Between two reads of a share that a validator lacks.
const SHARE_POLL_INTERVAL: Duration = Duration::from_secs(2);

pub struct StoredEpochs {
    pub genesis: Arc<Genesis>,
    pub reader: Reader,
    pub vote_key: PublicKey,
    pub transport_secret: TransportSecret,
    pub ceremony: CeremonyThread,
    pub prepared_scheme: Mutex<Option<(Arc<EpochInfo>, BlsScheme)>>,
}

/// A validator must not vote by the rules of an earlier version.
pub fn check_protocol_version(EpochInfo { epoch, protocol_version, .. }: &EpochInfo) -> anyhow::Result<()> {
    anyhow::ensure!(
        *protocol_version <= PROTOCOL_VERSION,
        "epoch {epoch} has peer protocol version {protocol_version}, and the latest of this release is {PROTOCOL_VERSION}: \
         install a later release"
    );
    Ok(())
}

impl StoredEpochs {
    pub fn get_own_id(&self) -> PeerId {
        PeerId(self.transport_secret.get_public_key())
    }

    /// Returns `None` unless one entry of `info` has both keys of this node.
    pub fn find_own_index(&self, info: &EpochInfo) -> Option<ValidatorIndex> {
        info.find_index(self.get_own_id()).filter(|&index| info.members[index].vote_key == self.vote_key)
    }

    /// Decodes the keys of the `next` epoch on another thread. At the entry, that would delay each hop of its first round.
    pub fn prepare_scheme(self: &Arc<Self>, next: Arc<EpochInfo>) {
        let epochs = self.clone();
        let prepare = move || {
            let scheme = epochs.create_scheme(&next).inspect(BlsScheme::precompute_tables);
            *epochs.prepared_scheme.lock() = Some(next).zip(scheme);
        };
        if let Err(error) = spawn_thread("keys", prepare) {
            tracing::debug!("the keys of the next epoch are decoded at its start: {error:#}");
        }
    }

    fn create_scheme(&self, info: &Arc<EpochInfo>) -> Option<BlsScheme> {
        check_protocol_version(info).ok()?;
        let (index, vote_secret) = (self.find_own_index(info)?, self.ceremony.get_vote_secret()?);
        // No ceremony ends with a forced handover, which keeps the shares.
        let previous = self.read_info(info.epoch.saturating_sub(1));
        let dealt = previous.as_ref().filter(|previous| {
            previous
                .members
                .get(index.as_usize())
                .is_some_and(|member| member.share_keys == info.members[index].share_keys)
        });
        let (epoch, share) = (info.epoch, self.ceremony.wait_for_share(dealt.unwrap_or(info)));
        if share.is_none() {
            tracing::warn!(%epoch, "this validator has no threshold share, so it adds to no full certificate");
        }
        BlsScheme::new(self.genesis.chain_id, info.clone(), index, vote_secret, share, &self.transport_secret)
            .inspect_err(|error| tracing::error!(%epoch, "this node cannot be a validator: {error}"))
            .ok()
    }

    /// Gives `scheme` its share once that is stored, as after the repair of the blocks from which it is derived.
    fn spawn_share_poller(&self, scheme: Weak<BlsScheme>, info: Arc<EpochInfo>, index: ValidatorIndex) {
        let (ceremony, epoch) = (self.ceremony.clone(), info.epoch);
        let poll_share = move || {
            while scheme.strong_count() > 0 {
                if let Some((share, scheme)) = ceremony.read_share(&info).zip(scheme.upgrade()) {
                    scheme
                        .set_share(index.as_usize(), share)
                        .expect("a stored share is found by its public keys");
                    return tracing::info!(%epoch, "this validator now has its threshold share");
                }
                thread::sleep(SHARE_POLL_INTERVAL);
            }
        };
        if let Err(error) = spawn_thread("keys", poll_share) {
            tracing::warn!(%epoch, "this validator takes its threshold share only at a restart: {error:#}");
        }
    }

    pub fn read_info(&self, epoch: Epoch) -> Option<Arc<EpochInfo>> {
        match epoch {
            Epoch::ZERO => Some(Arc::new((&*self.genesis).into())),
            _ => Some(self.read_start(epoch)?.info.clone()),
        }
    }
}

impl EpochSource for StoredEpochs {
    fn find_identity(&self, info: &Arc<EpochInfo>) -> Option<NodeIdentity> {
        let prepared = self.prepared_scheme.lock().take().filter(|(prepared_info, _)| prepared_info == info);
        let scheme = prepared.map(|(_, scheme)| scheme).or_else(|| self.create_scheme(info))?;
        let (index, scheme) = (self.find_own_index(info)?, Arc::new(scheme));
        if !scheme.has_share() {
            self.spawn_share_poller(Arc::downgrade(&scheme), info.clone(), index);
        }
        Some(NodeIdentity { index, scheme })
    }

    fn read_start(&self, epoch: Epoch) -> Option<Arc<EpochStart>> {
        self.reader.read_epoch_start(epoch).ok().flatten().map(Arc::new)
    }

    fn verify_proof(
        &self,
        epoch: Epoch,
        FullProof { preliminary, full, block_id }: &FullProof,
    ) -> Option<bool> {
        let (verifier, first_height) = match epoch {
            Epoch::ZERO => (Verifier::new(&self.genesis), Height(1)),
            _ => self.read_start(epoch).map(|start| {
                (Verifier::from_epoch_start(self.genesis.chain_id, &start), start.get_first_height())
            })?,
        };
        let (heights, statement) =
            (first_height..self.read_start(epoch + 1)?.get_first_height(), block_id.to_statement());
        let claims = [Claim::Aggregate(&statement, preliminary), Claim::Group(&statement, &full.signature)];
        Some(
            heights.contains(&block_id.height)
                && preliminary.signers.count() >= self.read_info(epoch)?.get_threshold()
                && verifier.ok()?.verify_epoch_claims(epoch, &claims),
        )
    }
}

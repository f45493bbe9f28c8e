//! The addresses at which this node dials the members of an epoch.
//!
//! A validator moves only once its new address is in force, so no attestation can test that address. Its previous one
//! therefore remains a fallback.

use std::collections::HashMap;

use anyhow::Result;
use tiercert_config::{DevelopmentConfig, MovedAddresses, NodeConfig};
use tiercert_network::PeerInfo;
use tiercert_types::{Epoch, EpochInfo, PeerId};

use crate::epochs::StoredEpochs;

/// A start looks for previous addresses in this many epochs. Each connection to one logs a warning.
const PREVIOUS_EPOCH_COUNT: u64 = 16;

struct History {
    address: String,
    previous_address: Option<String>,
}

pub struct PeerAddresses {
    moved: MovedAddresses,
    development: DevelopmentConfig,
    /// Of the members of the latest epoch.
    histories: HashMap<PeerId, History>,
}

impl PeerAddresses {
    /// Takes the stored epochs before `current`.
    pub fn read_epochs(config: &NodeConfig, epochs: &StoredEpochs, current: Epoch) -> Result<Self> {
        let moved = MovedAddresses::read(config)?;
        let first_epoch =
            current.saturating_sub(PREVIOUS_EPOCH_COUNT).min(moved.find_first_epoch().unwrap_or(current));
        let mut addresses =
            Self { moved, development: config.development.clone(), histories: HashMap::new() };
        let ended_epochs = first_epoch.iter_through(current).filter(|&epoch| epoch < current);
        ended_epochs
            .filter_map(|epoch| epochs.read_info(epoch))
            .for_each(|info| addresses.enter_epoch(&info));
        Ok(addresses)
    }

    /// It may repeat the present epoch.
    pub fn enter_epoch(&mut self, info: &EpochInfo) {
        self.moved.enter_epoch(info);
        let mut previous_histories = std::mem::take(&mut self.histories);
        self.histories = HashMap::from_iter(info.members.iter().map(|member| {
            let (id, address) = (member.get_peer_id(), self.moved.get_address(member).to_owned());
            let previous_address = previous_histories.remove(&id).and_then(|history| {
                if history.address == address { history.previous_address } else { Some(history.address) }
            });
            (id, History { address, previous_address })
        }));
    }

    pub fn list_members(&self, info: &EpochInfo) -> Vec<PeerInfo> {
        let peers = PeerInfo::list_members(info).into_iter().zip(&info.members).zip(0..);
        Vec::from_iter(peers.map(|((peer, member), index)| {
            let translate_address = |address: &str| self.development.translate_address(address, index);
            let address = self.moved.get_address(member);
            // A later roster that lists the corrected address may predate the correction, or mean a move back.
            let fallback_address = match address == member.address {
                true => self.histories.get(&peer.id).and_then(|history| history.previous_address.as_deref()),
                false => self.moved.is_of_earlier_epoch(member).then_some(member.address.as_str()),
            };
            PeerInfo {
                address: translate_address(address),
                fallback_address: fallback_address.map(translate_address),
                ..peer
            }
        }))
    }
}

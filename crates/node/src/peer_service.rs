//! The peer network of a node with keys, and what it serves there in both roles.

use std::{collections::HashSet, sync::Arc};

use anyhow::{Context, Result};
use bytes::Bytes;
use rand::seq::SliceRandom;
use tiercert_api::{Descriptors, Ledger};
use tiercert_client::Endpoints;
use tiercert_config::NodeConfig;
use tiercert_crypto::TransportSecret;
use tiercert_network::{EpochSettings, Event, Network, NetworkConfig, Priority, SUPPORTED_PROTOCOL_VERSIONS};
use tiercert_protocol::{Envelope, Message, NextEpoch, follower::gateway::Packet};
use tiercert_types::{Epoch, EpochInfo, Genesis, Member, PeerId, development::Faults};

use crate::{
    epochs::StoredEpochs,
    gateway::{GatewayClient, GatewayServer},
    history::History,
    next_peers::{NextPeers, NodeState},
    node::Node,
    other_peers::OtherPeers,
    peer_addresses::PeerAddresses,
    peers::PeerDirectory,
};

/// With the value 1, all peer traffic goes over TCP: for networks that block UDP, and for comparisons.
const DISABLE_DATAGRAMS_VARIABLE: &str = "TIERCERT_DISABLE_DATAGRAMS";

pub struct PeerService {
    pub network: Network,
    pub epochs: Arc<StoredEpochs>,
    pub directory: PeerDirectory,
    pub history: History,
    pub gateway: Arc<GatewayClient>,
    gateway_server: Arc<GatewayServer>,
    pub faults: Faults,
    ledger: Arc<Ledger>,
    descriptors: Arc<Descriptors>,
    addresses: PeerAddresses,
    listen_port: Option<u16>,
    previous: Option<Arc<EpochInfo>>,
    current: Arc<EpochInfo>,
    /// Present while a change runs.
    next: Option<NextPeers>,
    is_next_epoch_reported: bool,
    others: OtherPeers,
    has_stalled_as_follower: bool,
    /// The peers to which the protocol keeps connections.
    protocol_peers: Vec<PeerId>,
}

fn create_settings(info: &EpochInfo) -> EpochSettings {
    EpochSettings::new(info, Message::get_max_size(info.parameters.max_block_bytes))
}

/// Binds the listener. The network has no peers yet.
pub fn start_network(config: &NodeConfig, genesis: &Genesis, secret: &TransportSecret) -> Result<Network> {
    Ok(Network::start(NetworkConfig {
        chain_id: genesis.chain_id,
        transport_seed: *secret.as_bytes(),
        listen_address: config.listen_address.context("a node with keys needs listen_address")?,
        protocol_versions: SUPPORTED_PROTOCOL_VERSIONS.into(),
        max_message_bytes: Envelope::HEADER_BYTES + Message::MAX_SIZE,
        settings: create_settings(&genesis.into()),
        shaping: config.development.shaping.clone(),
        use_datagrams: std::env::var_os(DISABLE_DATAGRAMS_VARIABLE).is_none_or(|value| value != "1"),
    })?)
}

fn iter_ids(info: &EpochInfo) -> impl Iterator<Item = PeerId> {
    info.members.iter().map(Member::get_peer_id)
}

impl PeerService {
    pub fn start(node: &Node, network: Network, epochs: StoredEpochs) -> Result<Self> {
        let (current, completions) = (node.ledger.get_epoch_info(), &node.completion_sender);
        let mut api_address = node.api_address;
        if api_address.ip().is_unspecified() {
            api_address.set_ip(match api_address.is_ipv4() {
                true => std::net::Ipv4Addr::LOCALHOST.into(),
                false => std::net::Ipv6Addr::LOCALHOST.into(),
            });
        }
        let own_api = Endpoints::for_local_node(api_address)?;
        let (chain_id, runtime) = (node.genesis.chain_id, node.http_runtime.clone());
        let mut service = Self {
            network,
            addresses: PeerAddresses::read_epochs(&node.config, &epochs, current.epoch)?,
            epochs: Arc::new(epochs),
            directory: PeerDirectory::new(&current),
            history: History::start(node.reader.clone(), completions.clone())?,
            gateway: GatewayClient::new(completions.clone()),
            gateway_server: GatewayServer::new(chain_id, own_api, runtime, completions.clone()),
            faults: node.config.development.faults.clone(),
            ledger: node.ledger.clone(),
            descriptors: node.descriptors.clone(),
            listen_port: node.config.listen_address.map(|address| address.port()),
            previous: None,
            current: current.clone(),
            next: None,
            others: OtherPeers::default(),
            has_stalled_as_follower: false,
            is_next_epoch_reported: false,
            protocol_peers: Vec::new(),
        };
        let ended_epochs = Epoch::ZERO.iter_through(current.epoch).rev().skip(1);
        service
            .others
            .record_leavers(ended_epochs.filter_map(|epoch| service.epochs.read_info(epoch)), &current);
        service.enter_epoch(current);
        Ok(service)
    }

    /// It may repeat the present epoch. [`Self::poll_change`] then repeats its result too.
    pub fn enter_epoch(&mut self, info: Arc<EpochInfo>) {
        let known = self.previous.iter().chain([&self.current]).find(|known| known.epoch + 1 == info.epoch);
        let read_previous = || (info.epoch > Epoch::ZERO).then(|| self.epochs.read_info(info.epoch - 1))?;
        self.previous = known.cloned().or_else(read_previous);
        self.warn_of_moved_port(&info);
        self.addresses.enter_epoch(&info);
        self.others.record_leavers([self.current.clone()], &info);
        self.others.guests.retain(|guest| info.find_index(guest.id).is_none());
        self.network.set_settings(create_settings(&info));
        (self.directory, self.current, self.next) = (PeerDirectory::new(&info), info, None);
        self.is_next_epoch_reported = false;
        self.admit_peers();
    }

    fn warn_of_moved_port(&self, next: &EpochInfo) {
        let find_port = |info: &EpochInfo| {
            let address = &info.members[self.epochs.find_own_index(info)?].address;
            address.rsplit_once(':')?.1.parse::<u16>().ok()
        };
        if let Some((old_port, port)) = find_port(&self.current).zip(find_port(next))
            && Some(old_port) == self.listen_port
            && port != old_port
        {
            tracing::warn!(
                old_port,
                port,
                "the change has moved this validator's port: edit listen_address, and restart it"
            );
        }
    }

    /// Takes whether the validator has stored no block since the last call. Connected members do not show that its epoch
    /// is the present one, since they may be as far behind.
    pub fn update_guests(&mut self, is_stalled: bool) {
        let previous_guests = self.others.guests.clone();
        if is_stalled {
            self.others.add_guest(self.network.list_unlisted_callers());
        } else {
            self.others.guests.clear();
        }
        if self.others.guests != previous_guests {
            self.admit_peers();
        }
    }

    /// Lets a follower that stores no block ask the nodes that dial it. After the loss of its disk, a validator that has
    /// joined by a change knows no epoch that lists it, and its upstreams may have left.
    pub fn select_callers(&mut self) {
        let previous_guests = self.others.guests.clone();
        self.others.add_guest(self.network.list_unlisted_callers());
        self.has_stalled_as_follower = true;
        if self.others.guests == previous_guests { self.apply_gateway_peers() } else { self.admit_peers() }
    }

    /// Admits and dials the members of a running change. Returns the next epoch once, when that change is ready.
    pub fn poll_change(&mut self) -> Option<NextEpoch> {
        let (epochs, epoch) = (self.epochs.clone(), self.current.epoch);
        let draft = epochs.ceremony.find_draft(epoch);
        if draft.as_ref().map(Arc::as_ptr) != self.next.as_ref().map(|next| Arc::as_ptr(&next.draft)) {
            self.next =
                draft.map(|draft| NextPeers::new(epochs.find_own_index(&draft), draft, &self.current));
            self.admit_peers();
            self.apply_persistent_peers();
        }
        if let Some(next) = &mut self.next {
            let peer_count = next.get_peers().len();
            let connections =
                next.poll_connections(&self.network, || NodeState::read(&self.ledger, &epochs.reader));
            epochs.ceremony.set_connections(&next.draft, connections);
            if next.get_peers().len() != peer_count {
                self.apply_persistent_peers();
            }
        }
        let next_epoch = (!self.is_next_epoch_reported).then(|| epochs.ceremony.find_next_epoch(epoch))??;
        self.is_next_epoch_reported = true;
        epochs.prepare_scheme(next_epoch.get_info().clone());
        Some(next_epoch)
    }

    /// Returns the latest epoch that a connected peer has announced.
    pub fn find_peer_epoch(&self) -> Option<Epoch> {
        self.network.list_peer_epochs().into_values().max()
    }

    pub fn set_protocol_peers(&mut self, peers: Vec<PeerId>) {
        self.protocol_peers = peers;
        self.apply_persistent_peers();
    }

    fn apply_persistent_peers(&self) {
        let next_peers = self.next.as_ref().map_or(&[][..], NextPeers::get_peers);
        self.network.set_persistent_peers(&[&self.protocol_peers, next_peers].concat());
    }

    /// The addresses of the present epoch take precedence over those of the adjacent ones.
    fn admit_peers(&mut self) {
        let next = self.next.as_ref().map(|next| &next.draft);
        let former = Arc::new(EpochInfo {
            members: self.others.former_members.clone(),
            parameters: self.current.parameters.clone(),
            ..*self.current
        });
        let epochs = [&former].into_iter().chain(&self.previous).chain(next).chain([&self.current]);
        let members = self.directory.admit_members(epochs, &self.addresses);
        self.descriptors
            .set_peer_count(HashSet::<_>::from_iter(members.iter().map(|member| member.id)).len());
        let budget = self.descriptors.compute_budget();
        self.network.set_socket_limit(budget.peer_socket_count);
        self.gateway_server.set_socket_limit(budget.gateway_count);
        self.network.set_peers(&[self.others.guests.clone(), members].concat());
        self.apply_gateway_peers();
        self.network.set_faults(&self.directory.list_blocked_ids(&self.faults), self.faults.delay_ms);
        let staying_ids = HashSet::<_>::from_iter(iter_ids(next.unwrap_or(&self.current)));
        let ids = self.previous.iter().chain([&self.current]).flat_map(|info| iter_ids(info));
        self.gateway_server.set_leavers(ids.filter(|id| !staying_ids.contains(id)).collect());
    }

    fn apply_gateway_peers(&self) {
        let mut guests = Vec::from_iter(self.others.guests.iter().map(|guest| guest.id));
        let members = self.list_gateway_peers();
        if members.is_empty() && self.has_stalled_as_follower {
            guests.extend(
                iter_ids(&self.current).filter(|&peer| self.network.get_peer_versions(peer).is_some()),
            );
            guests.shuffle(&mut rand::rng());
        }
        self.gateway.set_peers(guests, members);
    }

    /// Those of the own region come first. Each node starts at another one, which spreads the load.
    fn list_gateway_peers(&self) -> Vec<PeerId> {
        let own_id = self.epochs.get_own_id();
        let previous_members = self.previous.iter().flat_map(|info| &info.members);
        let members = self.current.members.iter().chain(previous_members).chain(&self.others.former_members);
        let Some((index, Member { region, .. })) =
            members.enumerate().find(|(_, member)| member.get_peer_id() == own_id)
        else {
            return Vec::new();
        };
        let others = self.current.members.iter().filter(|member| member.get_peer_id() != own_id);
        let (mut near, far): (Vec<_>, Vec<_>) = others.partition(|member| member.region == *region);
        let offset = index.checked_rem(near.len()).unwrap_or(0);
        near.rotate_left(offset);
        near.into_iter().chain(far).map(Member::get_peer_id).collect()
    }

    pub fn set_faults(&mut self, faults: Faults) {
        self.network.set_faults(&self.directory.list_blocked_ids(&faults), faults.delay_ms);
        self.faults = faults;
    }

    /// Returns `None` if `event` is only for the gateway.
    pub fn filter_event(&mut self, event: Event) -> Option<Event> {
        match &event {
            Event::Message { from: peer, bytes } => match Packet::decode(bytes) {
                Some(Packet::Answer { id, answer }) => self.gateway.handle_answer(*peer, id, answer),
                _ if self.others.is_guest(*peer) => {}
                Some(Packet::Request { id, request }) => {
                    if let Some(refusal) = self.gateway_server.handle_request(*peer, id, request) {
                        self.network.send(*peer, refusal, Priority::Control);
                    }
                }
                None => return Some(event),
            },
            Event::Unreachable(peer) => {
                self.gateway.handle_unreachable(*peer);
                return Some(event);
            }
            Event::Reachable(_) => return Some(event),
        }
        None
    }

    /// Queues a message of the protocol until the next flush of the network.
    pub fn enqueue_message(&self, recipients: Vec<PeerId>, bytes: &Bytes, is_bulk: bool) {
        let priority = if is_bulk { Priority::Bulk } else { Priority::Control };
        recipients.into_iter().for_each(|recipient| self.network.enqueue(recipient, bytes.clone(), priority));
    }
}

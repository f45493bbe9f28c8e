//! Finds and logs peers that are set up wrongly: another chain, version or `parameters`, or one key run twice.
//!
//! Two instance ids on the connections of one validator do not show a duplicate key, because a connection can
//! outlast its process. So both are pinged. Two processes that each sent a hello before a ping, and a pong
//! after it, were both running at the time of that ping.

use std::{
    collections::{BTreeSet, HashMap},
    io,
    time::{Duration, Instant},
};

use tiercert_types::ValidatorIndex;

use super::{Connection, Engine, SocketId, Stage};
use crate::{
    alpn::{NO_COMMON_VERSION, ProtocolName},
    control::{Control, Hello, list_parameters},
    tls::Mismatch,
};

const WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// An accepted handshake is unauthenticated, so its warnings must not suppress those about dialled peers.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Warning {
    ForeignChain { is_dialed: bool },
    OtherVersion { is_dialed: bool },
    OtherParameters,
    DuplicateKey,
    Fallback,
}

#[derive(Default)]
pub struct WarningLimiter {
    logged_at: HashMap<Warning, Instant>,
}

impl WarningLimiter {
    /// Returns true at most once in `WARNING_INTERVAL` for each kind of warning.
    pub fn acquire_permit(&mut self, warning: Warning) -> bool {
        let is_permitted = self.logged_at.get(&warning).is_none_or(|time| time.elapsed() >= WARNING_INTERVAL);
        if is_permitted {
            self.logged_at.insert(warning, Instant::now());
        }
        is_permitted
    }
}

/// What one connection has shown about the process at its other end.
#[derive(Default)]
pub struct Instance {
    id: Option<u64>,
    pub max_protocol_version: Option<u32>,
    /// The number in the last pong.
    answered_ping: u64,
    /// Whether it was running at the same time as another instance.
    is_duplicate: bool,
    has_other_parameters: bool,
}

impl Engine {
    /// Counts and logs a handshake that `error` ended, if its cause is another chain or version.
    pub(super) fn diagnose_handshake(&mut self, connection: &Connection, error: &io::Error) {
        let Some(session) = &connection.session else { return };
        let Some(mismatch) = self.tls.find_mismatch(&session.tls, error) else { return };
        let (chain_id, is_dialed) = (self.genesis.chain_id, connection.is_dialed);
        let describe_peer = || match (connection.peer, connection.remote_address) {
            (Some(peer), address) => format!("the process at {address}, the address of validator {peer},"),
            (None, address) => format!("an unauthenticated peer at {address}"),
        };
        match mismatch {
            Mismatch::Name(ProtocolName { version, chain_id: other }) if other == chain_id => {
                self.statistics.other_version_handshakes += 1;
                if self.warnings.acquire_permit(Warning::OtherVersion { is_dialed }) {
                    let peer_versions = match version {
                        NO_COMMON_VERSION => "versions that this release lacks".to_owned(),
                        version => format!("version {version}"),
                    };
                    tracing::warn!(
                        handshake_count = self.statistics.other_version_handshakes,
                        "{} has peer protocol {peer_versions}, and this validator has {:?}: they cannot connect \
                         until the earlier release is upgraded",
                        describe_peer(),
                        self.tls.names.versions
                    );
                }
            }
            Mismatch::Name(_) | Mismatch::Refused => {
                self.statistics.foreign_chain_handshakes += 1;
                if self.warnings.acquire_permit(Warning::ForeignChain { is_dialed }) {
                    let cause = match mismatch {
                        Mismatch::Name(name) => format!("its chain id is {}, expected", name.chain_id),
                        Mismatch::Refused => "it refuses the chain id".to_owned(),
                    };
                    tracing::warn!(
                        handshake_count = self.statistics.foreign_chain_handshakes,
                        "{} runs another genesis: {cause} {chain_id}",
                        describe_peer()
                    );
                }
            }
        }
    }

    pub(super) fn handle_hello(
        &mut self,
        id: SocketId,
        peer: ValidatorIndex,
        hello: Hello,
    ) -> io::Result<()> {
        if self.connections[id].instance.id.replace(hello.instance_id).is_some() {
            return Err(io::Error::other("the peer sent a second hello"));
        }
        self.connections[id].instance.max_protocol_version = Some(hello.max_protocol_version);
        let has_other_parameters = hello.parameters != self.hello.parameters;
        self.connections[id].instance.has_other_parameters = has_other_parameters;
        if has_other_parameters && self.warnings.acquire_permit(Warning::OtherParameters) {
            let pairs = list_parameters(&self.genesis).into_iter().zip(hello.parameters);
            let differences: Vec<_> = pairs
                .filter(|((_, own), other)| own != other)
                .map(|((name, own), other)| format!("{name} is {other} there and {own} here"))
                .collect();
            tracing::warn!(
                "validator {peer} has other `parameters` in its genesis, which can stall finality: {}",
                differences.join(", ")
            );
        }
        let ids = self.select_instances(peer, |_| true);
        if self.has_two_instances(&ids) {
            self.peers[peer].last_ping += 1;
            for id in ids {
                self.connections[id].queue_control(Control::Ping(self.peers[peer].last_ping));
            }
            self.schedule_write(peer);
        }
        Ok(())
    }

    pub(super) fn handle_pong(&mut self, id: SocketId, peer: ValidatorIndex, number: u64) {
        self.connections[id].instance.answered_ping = number;
        let last_ping = self.peers[peer].last_ping;
        let ids =
            self.select_instances(peer, |instance| last_ping > 0 && instance.answered_ping == last_ping);
        if !self.has_two_instances(&ids) {
            return;
        }
        ids.iter().for_each(|&id| self.connections[id].instance.is_duplicate = true);
        if self.warnings.acquire_permit(Warning::DuplicateKey) {
            let addresses: Vec<_> = ids.iter().map(|&id| self.connections[id].remote_address).collect();
            tracing::warn!(
                ?addresses,
                "the key of validator {peer} is in use by two processes, which count as one faulty validator: \
                 its operator must stop one"
            );
        }
    }

    pub(super) fn find_other_parameters(&self) -> Vec<ValidatorIndex> {
        let connections =
            self.connections.iter().filter(|(_, connection)| connection.instance.has_other_parameters);
        Vec::from_iter(BTreeSet::from_iter(connections.filter_map(|(_, connection)| connection.peer)))
    }

    pub(super) fn find_duplicate_keys(&self) -> Vec<ValidatorIndex> {
        let peers = ValidatorIndex::iter_all(self.peers.len()).filter(|&peer| self.peers[peer].last_ping > 0);
        peers
            .filter(|&peer| {
                self.has_two_instances(&self.select_instances(peer, |instance| instance.is_duplicate))
            })
            .collect()
    }

    /// Returns the open connections of `peer` whose hello has arrived, and whose instance meets `condition`.
    fn select_instances(&self, peer: ValidatorIndex, condition: impl Fn(&Instance) -> bool) -> Vec<SocketId> {
        let is_selected = |&id: &SocketId| {
            let Connection { stage, instance, .. } = &self.connections[id];
            *stage == Stage::Open && instance.id.is_some() && condition(instance)
        };
        self.peers[peer].connections.iter().copied().filter(is_selected).collect()
    }

    fn has_two_instances(&self, ids: &[SocketId]) -> bool {
        ids.windows(2)
            .any(|pair| self.connections[pair[0]].instance.id != self.connections[pair[1]].instance.id)
    }
}

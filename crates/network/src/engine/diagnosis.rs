//! Logs why a peer cannot be reached or is set up wrongly.

use std::{
    collections::HashMap,
    io,
    time::{Duration, Instant},
};

use tiercert_types::PeerId;

use super::{Connection, Engine, SocketId};
use crate::{
    alpn::{NO_COMMON_VERSION, ProtocolName},
    control::DuplicateKeyReport,
    peer_slot::PeerSlot,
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
    OwnDuplicateKey,
    DialFailure(FailureCause),
    Fallback,
    PreviousAddress,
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

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum FailureCause {
    Lookup,
    Connect,
    /// The other side has another chain or no common version.
    ProtocolName,
    Handshake,
    /// The other side has a key other than the dialled peer's.
    OtherKey,
    /// The peer closed the connection before its hello.
    RefusedKey,
}

#[derive(Clone, Copy)]
pub struct DialFailure {
    pub cause: FailureCause,
    /// The time of the first of the consecutive failures with this cause.
    since: Instant,
}

impl Engine {
    /// Records a failed dial, and logs a cause that persists.
    pub(super) fn diagnose_dial_failure(&mut self, peer: PeerSlot, cause: FailureCause, error: &io::Error) {
        let state = &mut self.peers[peer];
        if state.uses_fallback_address {
            return;
        }
        state.dial_failure.take_if(|failure| failure.cause != cause);
        let duration =
            state.dial_failure.get_or_insert(DialFailure { cause, since: Instant::now() }).since.elapsed();
        let description = match cause {
            FailureCause::ProtocolName => return,
            // The status lists a peer that is merely down.
            FailureCause::Connect if self.statistics.connections > 0 => return,
            FailureCause::Connect => "no peer at all is connected",
            FailureCause::Lookup => "its host name does not resolve",
            FailureCause::Handshake => "the process there completes no TLS handshake",
            FailureCause::OtherKey => "the process there has another transport key",
            FailureCause::RefusedKey => "it does not admit this validator's transport key",
        };
        if duration >= self.timeouts.dial_warning && self.warnings.acquire_permit(Warning::DialFailure(cause))
        {
            tracing::warn!(
                "dials to {} at {} have failed for {} s, and {description}: {error}",
                state.info.name,
                state.info.address,
                duration.as_secs()
            );
        }
    }

    pub(super) fn describe_key(&self, key: PeerId) -> String {
        match self.slots.get(&key) {
            Some(&peer) => format!("the key of {}", self.peers[peer].info.name),
            None if key == self.id => "this validator's own key".to_owned(),
            None => format!("the unlisted key {key}"),
        }
    }

    /// Classifies a handshake that `error` ended. Counts and logs it if its cause is another chain or version.
    pub(super) fn diagnose_handshake(&mut self, connection: &Connection, error: &io::Error) -> FailureCause {
        let tls = &connection.session.as_ref().expect("a connected socket has a session").tls;
        let Some(mismatch) = self.tls.find_mismatch(tls, error) else {
            let has_other_key =
                self.tls.identify_peer(tls).is_ok_and(|key| self.slots.get(&key) != connection.peer.as_ref());
            return if has_other_key { FailureCause::OtherKey } else { FailureCause::Handshake };
        };
        let (chain_id, is_dialed) = (self.tls.names.chain_id, connection.is_dialed);
        let describe_peer = || match (connection.peer, connection.remote_address) {
            (Some(peer), address) => {
                format!("the process at {address}, the address of {},", self.peers[peer].info.name)
            }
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
        FailureCause::ProtocolName
    }

    /// `ids` are the connections of the running processes.
    pub(super) fn warn_of_duplicate_key(&mut self, peer: PeerSlot, ids: &[SocketId]) {
        if self.warnings.acquire_permit(Warning::DuplicateKey) {
            let addresses: Vec<_> = ids.iter().map(|&id| self.connections[id].remote_address).collect();
            tracing::warn!(
                ?addresses,
                "the key of {} is in use by two processes, which count as one faulty validator: its operator must \
                 stop one",
                self.peers[peer].info.name
            );
        }
    }

    /// A faulty peer can invent `report`, so it changes nothing but the log.
    pub(super) fn warn_of_own_duplicate_key(&mut self, reporter: PeerSlot, report: DuplicateKeyReport) {
        if self.warnings.acquire_permit(Warning::OwnDuplicateKey) {
            tracing::warn!(
                "{} reports that this validator's key is in use by two processes, and sends only to {}: stop this \
                 process or the one at {}",
                self.peers[reporter].info.name,
                if report.is_excluded { "the other one" } else { "this one" },
                report.other_host
            );
        }
    }

    pub(super) fn compare_parameters(&mut self, id: SocketId, peer: PeerSlot) {
        if let Some(other) = &self.connections[id].instance.parameters
            && self.parameters.conflicts_with(other)
            && self.warnings.acquire_permit(Warning::OtherParameters)
        {
            tracing::warn!(
                "{} has other `parameters` in its genesis, which can stall finality: {}",
                self.peers[peer].info.name,
                self.parameters.describe_differences(other)
            );
        }
    }

    pub(super) fn find_other_parameters(&self) -> Vec<PeerId> {
        self.list_ids(self.connections.iter().filter_map(|(_, connection)| {
            self.parameters
                .conflicts_with(connection.instance.parameters.as_ref()?)
                .then_some(connection.peer?)
        }))
    }
}

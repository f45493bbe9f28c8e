//! The ALPN protocol names, which hold a protocol version and the chain id.
//!
//! Each side lists its versions from the highest down, so a handshake selects the highest common one.

use std::{cmp::Reverse, fmt, ops::RangeInclusive};

use tiercert_types::Hash;

use crate::Error;

/// The latest peer protocol version of this release.
pub const PROTOCOL_VERSION: u32 = 5;
/// All versions of this release. From version 6 on, they include the latest one of the previous release.
pub const SUPPORTED_PROTOCOL_VERSIONS: &[u32] = &[PROTOCOL_VERSION];

/// The last entry of every list. TLS would refuse other versions with the alert that it uses for another chain.
pub const NO_COMMON_VERSION: u32 = 0;
/// The releases with these versions do not list `NO_COMMON_VERSION`. A dialler offers them only to identify such a peer.
const SINGLE_VERSION_RELEASES: RangeInclusive<u32> = 1..=4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProtocolName {
    pub version: u32,
    pub chain_id: Hash,
}

impl ProtocolName {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (version, chain_id) = str::from_utf8(bytes).ok()?.strip_prefix("tiercert/")?.split_once('/')?;
        Some(Self { version: version.parse().ok()?, chain_id: chain_id.parse().ok()? })
    }
}

impl fmt::Display for ProtocolName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "tiercert/{}/{}", self.version, self.chain_id)
    }
}

/// The names under which one process exchanges messages.
pub struct SupportedNames {
    pub chain_id: Hash,
    /// Descending, and not empty.
    pub versions: Vec<u32>,
}

impl SupportedNames {
    pub fn new(chain_id: Hash, mut versions: Vec<u32>) -> Result<Self, Error> {
        if versions.is_empty() || versions.contains(&NO_COMMON_VERSION) {
            return Err(Error::InvalidConfig(format!(
                "protocol_versions is {versions:?}, expected one or more versions above {NO_COMMON_VERSION}"
            )));
        }
        versions.sort_unstable_by_key(|&version| Reverse(version));
        Ok(Self { chain_id, versions })
    }

    pub fn contains(&self, name: ProtocolName) -> bool {
        name.chain_id == self.chain_id && self.versions.contains(&name.version)
    }

    pub fn encode_server_names(&self) -> Vec<Vec<u8>> {
        self.encode_names([NO_COMMON_VERSION])
    }

    pub fn encode_client_names(&self) -> Vec<Vec<u8>> {
        self.encode_names(SINGLE_VERSION_RELEASES.chain([NO_COMMON_VERSION]))
    }

    fn encode_names(&self, diagnostic_versions: impl IntoIterator<Item = u32>) -> Vec<Vec<u8>> {
        let versions = self.versions.iter().copied().chain(diagnostic_versions);
        versions.map(|version| ProtocolName { version, chain_id: self.chain_id }.to_string().into()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_after_version_5_supports_the_previous_version() {
        for version in (PROTOCOL_VERSION - 1..=PROTOCOL_VERSION).filter(|&version| version >= 5) {
            assert!(SUPPORTED_PROTOCOL_VERSIONS.contains(&version), "version {version} is not supported");
        }
    }
}

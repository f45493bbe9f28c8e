//! The ALPN protocol name, which holds the protocol version and the chain id.

use std::fmt;

use tiercert_types::Hash;

pub const PROTOCOL_VERSION: u32 = 4;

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

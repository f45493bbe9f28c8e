//! One message at a time, on any processor.

use sha2::{Digest, Sha256};

/// Returns the digest of the concatenation of `parts`.
pub fn hash_message(parts: &[&[u8]]) -> [u8; 32] {
    let mut hasher = Sha256::new();
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}

//! Nonces that need no table.

use tiercert_types::Hash;
pub use tiercert_types::NonceTree;

/// Issues nonces that carry their time, authenticated with a secret of this process. So an answer stays usable
/// however late it is, and no answer to an earlier process is accepted.
#[derive(Clone, Copy)]
pub struct NonceKey(pub [u8; 32]);

impl NonceKey {
    pub fn issue_nonce(&self, monotonic_us: u64) -> Hash {
        let time = monotonic_us.to_be_bytes();
        let mut nonce = Hash::compute(&[&self.0, &time]);
        nonce.0[..time.len()].copy_from_slice(&time);
        nonce
    }

    /// Returns the monotonic time at which this process issued `nonce`, if it did.
    pub fn get_issue_time_us(&self, nonce: &Hash) -> Option<u64> {
        Some(u64::from_be_bytes(*nonce.0.first_chunk()?))
            .filter(|&time_us| self.issue_nonce(time_us) == *nonce)
    }
}

#[cfg(test)]
mod tests {
    use tiercert_types::NoncePath;

    use super::*;

    #[test]
    fn nonce_is_recognized_only_unchanged_and_by_its_issuer() {
        let (key, other_key) = (NonceKey([1; 32]), NonceKey([2; 32]));
        let mut nonce = key.issue_nonce(500);
        assert_eq!((key.get_issue_time_us(&nonce), other_key.get_issue_time_us(&nonce)), (Some(500), None));
        nonce.0[7] += 1;
        assert_eq!(key.get_issue_time_us(&nonce), None);
    }

    #[test]
    fn path_through_nested_trees_leads_to_the_upper_root() {
        let key = NonceKey([1; 32]);
        for nonce_count in 1..20 {
            let lower =
                NonceTree::new((0..nonce_count).map(|time_us| key.issue_nonce(time_us)), Hash::default());
            let upper =
                NonceTree::new([key.issue_nonce(98), key.issue_nonce(99), lower.get_root()], Hash::default());
            for index in 0..nonce_count {
                let path = lower.build_path(index as usize, &upper.build_path(2, &NoncePath::default()));
                assert_eq!((path.nonce, path.compute_root()), (key.issue_nonce(index), upper.get_root()));
            }
        }
    }
}

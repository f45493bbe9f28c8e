//! The algebra of the key ceremony, which `docs/cryptography.md` describes. `tiercert-dkg` orders its steps.
//!
//! All keys and commitments are in G2. A dealing shares one random value r twice: by a polynomial A among the old
//! validators, and by a polynomial B among the new ones. The old validators publish their shares masked by A, which
//! yields m = s + r for the group secret s, and the new shares are the values of m - B.

mod dealing;
#[cfg(feature = "testing")]
mod defects;
mod keys;
mod layout;
mod proof;
mod sum;
#[cfg(test)]
mod tests;

pub use dealing::{Complaint, DealingKeys, DealingRequest, Receiver, Values, VerifiedDealingKeys};
#[cfg(feature = "testing")]
pub use defects::Defect;
pub use keys::{DecryptionSecret, verify_digest, verify_encryption_key};
pub use layout::{EVALUATION_BYTES, Evaluation, Layout, Sharing};
pub use proof::Proof;
pub use sum::{CheckedSum, CommitmentSum, Commitments, Mask, MaskedSecret, NewKeys};

//! Commonware at its fastest on one thread: signatures in G1, roots of unity as abscissas, share keys computed
//! in advance, and one recovery for all points.

use std::num::NonZeroU32;

use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_cryptography::bls12381::{
    dkg::feldman_desmedt::deal_anonymous,
    primitives::{
        group::{G1, G2, Share},
        ops::{self, batch, threshold},
        sharing::{Mode, Sharing},
        variant::{MinSig, PartialSignature},
    },
};
use commonware_parallel::Sequential;
use commonware_utils::{N3f1, iter::NonEmpty};

use crate::ForgedPoints;

const NAMESPACE: &[u8] = b"comparison";

pub struct Combiner {
    sharing: Sharing<MinSig>,
    shares: Vec<Share>,
    keys: Vec<G2>,
}

impl Combiner {
    pub fn new(point_count: usize) -> Self {
        let point_count = NonZeroU32::new(point_count as u32).unwrap();
        let (sharing, shares) = deal_anonymous::<MinSig, N3f1>(rand::rng(), Mode::RootsOfUnity, point_count);
        Self { sharing, keys: shares.iter().map(Share::public::<MinSig>).collect(), shares }
    }

    pub fn sign_points(&self, height: u64, forged: &ForgedPoints) -> Vec<Vec<u8>> {
        let sign_point = |(index, share)| {
            let signed_height = if forged.contains(&index) { rand::random() } else { height };
            threshold::sign_message::<MinSig>(share, NAMESPACE, &signed_height.to_be_bytes())
                .value
                .encode()
                .to_vec()
        };
        self.shares.iter().enumerate().map(sign_point).collect()
    }

    pub fn combine_points(&self, height: u64, points: &[Vec<u8>], batch_size: usize, forged: &ForgedPoints) {
        let (message, mut generator) = (height.to_be_bytes(), rand::rng());
        let points: Vec<G1> = points.iter().map(|bytes| G1::decode(Copying(bytes)).unwrap()).collect();
        let mut rejected = ForgedPoints::new();
        for start in (0..points.len()).step_by(batch_size) {
            let entries =
                self.keys[start..].iter().copied().zip(points[start..].iter().copied()).take(batch_size);
            let entries = NonEmpty::try_new(entries).unwrap();
            let invalid = batch::verify_same_message::<_, MinSig, _>(
                &mut generator,
                NAMESPACE,
                &message,
                entries,
                &Sequential,
            );
            rejected.extend(invalid.into_iter().map(|offset| start + offset));
        }
        assert_eq!(&rejected, forged);
        let valid: Vec<_> = (0..points.len())
            .filter(|index| !rejected.contains(index))
            .map(|index| PartialSignature::<MinSig> { index: self.shares[index].index, value: points[index] })
            .collect();
        let signature = threshold::recover(&self.sharing, &valid, &Sequential).unwrap();
        ops::verify_message::<MinSig>(self.sharing.public(), NAMESPACE, &message, &signature).unwrap();
    }
}

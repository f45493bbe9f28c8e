//! An upstream's replication stream and nonce receipts. Whatever the follower delivers must be of the real chain.

use std::sync::Arc;

use bytes::Bytes;
use tiercert_crypto::testing::TestChain;
use tiercert_protocol::{
    Time,
    follower::{Follower, FollowerInput, FollowerOutput, FollowerSetup},
};
use tiercert_types::{
    EpochStart, FinalBlock, Genesis, Hash, Height, SavedCertificate, Transaction,
    replication::{Frame, NonceReceipt},
};

use super::Target;
use crate::chunks::{join_chunks, split_chunks};

pub struct FollowerTarget {
    genesis: Arc<Genesis>,
    blocks: [FinalBlock; 3],
    start: Arc<EpochStart>,
    saved: SavedCertificate,
}

impl FollowerTarget {
    pub fn new() -> Self {
        let (chain, transaction) =
            (TestChain::new(4, 1), Transaction { payload: "payment".into(), expires_at_ms: 1 });
        let (next, first) = (chain.create_successor(4), chain.build_final_block(None, 1, &[transaction]));
        let last = chain.build_last_block(Some(&first), 2, &[], &next);
        let third = next.build_final_block(Some(&last), 3, &[]);
        let start = Arc::new(EpochStart::new(next.get_epoch_info(), &last));
        Self {
            genesis: chain.genesis,
            blocks: [first, last, third],
            start,
            saved: next.certify_saved(Height(3)),
        }
    }
}

impl Target for FollowerTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let [first, last, third] = self.blocks.clone();
        let frames = [
            Frame::Heartbeat,
            Frame::Final(first),
            Frame::Preliminary { block: last.block.clone(), aggregate: last.preliminary.clone() },
            Frame::Error("shutdown".into()),
            Frame::Final(last),
            Frame::EpochStart(self.start.clone()),
            Frame::Preliminary { block: third.block, aggregate: third.preliminary },
            Frame::Full(third.full),
            Frame::Saved(self.saved.clone()),
        ];
        let receipt =
            serde_json::to_vec(&NonceReceipt { height: Height(2), path: vec![Hash::default()] }).unwrap();
        vec![join_chunks([receipt].into_iter().chain(frames.map(|frame| frame.encode().into())))]
    }

    /// Each chunk is a receipt in JSON, or else the next bytes of the stream.
    fn run_input(&self, input: &[u8]) -> bool {
        let setup = FollowerSetup {
            genesis: self.genesis.clone(),
            epoch_start: None,
            tip: None,
            saved: None,
            transaction_index: Arc::default(),
            upstream_count: 2,
            last_sync_id: 0,
            own_id: None,
            nonce_secret: [1; 32],
        };
        let (mut now, mut last_nonce, mut block_count, mut is_saved) =
            (Time::default(), Hash::default(), 0, false);
        let mut follower = Follower::new(setup, now).unwrap();
        for chunk in [&[][..]].into_iter().chain(split_chunks(input)) {
            now.monotonic_us += 250_000;
            let input = match serde_json::from_slice(chunk) {
                Ok(receipt) => FollowerInput::NonceAnswer { upstream: 1, nonce: last_nonce, receipt },
                Err(_) => FollowerInput::StreamBytes(Bytes::copy_from_slice(chunk)),
            };
            follower.handle(input, now);
            follower.advance(now);
            while let Some(output) = follower.take_output() {
                match output {
                    FollowerOutput::SendNonce { nonce, .. } => last_nonce = nonce,
                    FollowerOutput::Sync(sync_id) => follower.handle(FollowerInput::Synced(sync_id), now),
                    FollowerOutput::Preliminary { block, aggregate } => {
                        let expected = &self.blocks[block_count];
                        assert_eq!((&block, &aggregate), (&expected.block, &expected.preliminary));
                        block_count += 1;
                    }
                    FollowerOutput::Full { height, certificate } => {
                        assert_eq!(
                            certificate.signature,
                            self.blocks[..block_count][height.0 as usize - 1].full.signature
                        )
                    }
                    FollowerOutput::Saved(saved) => {
                        assert_eq!((&saved, block_count), (&self.saved, 3));
                        is_saved = true;
                    }
                    FollowerOutput::EpochStart(start) => assert_eq!(start.info, self.start.info),
                    _ => {}
                }
            }
            assert!(follower.get_not_ready_reason().is_some(), "no block of this chain covers a nonce");
        }
        is_saved
    }
}

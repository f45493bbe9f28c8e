//! Malformed and hostile input.

use rand::{Rng, RngExt, seq::IndexedRandom};
use tiercert_crypto::Scheme;
use tiercert_protocol::{
    BlockId, Hop, LaneEntry, LaneMessage, MergeRequest, Message, Progress, Segment, ShareRoute,
};
use tiercert_types::{
    Aggregate, Bitmap, ByteArray, Certificate, Genesis, Height, Statement, Transaction, ValidatorIndex, View,
};

const BOUNDARY_VALUES: [u64; 6] = [0, 1, 1 << 31, u32::MAX as u64, u64::MAX - 1, u64::MAX];

/// Applies one to three random edits.
pub fn mutate_bytes(bytes: &mut Vec<u8>, rng: &mut impl Rng) {
    for _ in 0..rng.random_range(1..=3) {
        if bytes.is_empty() {
            bytes.push(rng.random());
        }
        // Tags, views and heights are near the start.
        let length = if rng.random() { bytes.len() } else { bytes.len().min(24) };
        let offset = rng.random_range(0..length);
        let end = bytes.len().min(offset + rng.random_range(1..=8));
        match rng.random_range(0..8) {
            0 | 1 => bytes[offset] ^= 1 << rng.random_range(0..8),
            2 => bytes[offset] = bytes[offset].wrapping_add(rng.random_range(1..4)),
            3 | 4 => {
                let value = BOUNDARY_VALUES[rng.random_range(0..BOUNDARY_VALUES.len())].to_le_bytes();
                bytes[offset..].iter_mut().zip(value).for_each(|(byte, replacement)| *byte = replacement);
            }
            5 => drop(bytes.drain(offset..end)),
            6 => drop(bytes.splice(offset..offset, bytes[offset..end].to_vec())),
            _ => bytes.truncate(offset),
        }
    }
}

/// Returns a well-formed message about a view and a height that are near `block_id` and `view`, or far ahead.
pub fn generate_message(
    rng: &mut impl Rng,
    genesis: &Genesis,
    scheme: &dyn Scheme,
    (view, block_id): (View, BlockId),
) -> Message {
    let validator_count = genesis.validators.len();
    let mut draw_number = |current: u64| match rng.random_range(0..8) {
        0 => BOUNDARY_VALUES[rng.random_range(0..BOUNDARY_VALUES.len())],
        1 => current + rng.random_range(0..100_000),
        2 => current + rng.random_range(0..40),
        _ => current + rng.random_range(0..2),
    };
    let (view, height, attempt) =
        (draw_number(view.0), draw_number(block_id.height.0), draw_number(0) as u32);
    let block_hash = if rng.random() { block_id.block_hash } else { ByteArray(rng.random()) };
    let block_id = BlockId { height: Height(height), block_hash };
    let statements = [
        Statement::Prepare { view: View(view), block_hash },
        Statement::Skip { view: View(view) },
        block_id.to_statement(),
        Statement::Store { height: Height(height) },
    ];
    let (statement, signed) = (statements[rng.random_range(0..4)], statements[rng.random_range(0..4)]);
    let signature = scheme.sign_vote(if rng.random() { &statement } else { &signed });
    let first = rng.random_range(0..validator_count);
    let size = *[1, 2, genesis.threshold, validator_count].choose(rng).expect("the array is not empty");
    let signers = (first..first + size).map(|index| ValidatorIndex::from_usize(index % validator_count));
    let signers = Bitmap::from_indices(validator_count, signers);
    let votes = Certificate { statement, aggregate: Aggregate { signers: signers.clone(), signature } };
    let share = scheme.sign_share(&signed);
    let hop = [Hop::Direct, Hop::Shard, Hop::Region][rng.random_range(0..3)];
    match rng.random_range(0..20) {
        0 | 1 => {
            Message::Vote { statement, signature, attempt, is_direct: rng.random(), nonce: Some(block_hash) }
        }
        2 | 3 => Message::Votes(votes),
        4 => Message::Certificate(votes),
        5 => Message::Share { block_id, share, attempt, is_direct: rng.random() },
        6 => {
            let shares =
                signers.iter_validators().filter_map(|owner| Some((owner, scheme.decode_unchecked(&share)?)));
            let route = [ShareRoute::Regular, ShareRoute::Relayed][rng.random_range(0..2)];
            Message::CheckedShares { block_id, shares: shares.collect(), route }
        }
        7 => Message::HeldShares { block_id, owners: signers },
        8 => {
            let part =
                Bitmap::from_indices(validator_count, signers.iter_validators().take(rng.random_range(0..3)));
            let request = MergeRequest { attempt, contributors: signers, part, recheck: rng.random() };
            Message::MergeRequest { preliminary: votes, request }
        }
        9 => Message::PartialSum { block_id, attempt, sum: rng.random::<bool>().then_some(signature) },
        10 => Message::Activity(votes),
        11 => {
            let expires_at_ms = genesis.get_slot_time_ms(view);
            let transaction =
                Transaction { payload: rng.random::<[u8; 32]>().to_vec().into(), expires_at_ms };
            let segment = Segment {
                stream_id: view,
                offset: attempt.into(),
                entries: vec![LaneEntry { transaction, gas: height }],
            };
            Message::Lane(match hop {
                Hop::Direct => {
                    LaneMessage::Offer { segment, view: View(view), base: None, destination: None }
                }
                Hop::Shard | Hop::Region => {
                    LaneMessage::Transactions { segment, needs_receipt: hop == Hop::Shard }
                }
            })
        }
        12 => Message::Progress(Progress {
            view: View(view),
            has_proposal: rng.random(),
            missing_proof: Some(View(view)),
            preliminary_height: Height(height),
            full_height: Height(height),
            saved_height: Height(height),
        }),
        13 => Message::FinalRequest { from_height: Height(height.saturating_sub(3)), block_count: attempt },
        14 => Message::ResendRequest { statement, is_share: rng.random() },
        15 => super::surveys::draw_survey_message(rng),
        16 if attempt.is_multiple_of(2) => {
            Message::Lane(LaneMessage::Tip { quorum_tip: view, limited_tip: height })
        }
        16 => Message::Probe { sent_at_us: 0 },
        17 if attempt.is_multiple_of(2) => Message::Lane(LaneMessage::ReceiptRequest { stream_id: view }),
        17 => Message::Probe { sent_at_us: view },
        18 => Message::ProbeReply {
            sent_at_us: view,
            delays_us: vec![attempt; rng.random_range(0..4)],
            unreached_peers: vec![ValidatorIndex(attempt)],
        },
        _ if attempt.is_multiple_of(2) => Message::Nonce { nonce: block_hash, hop },
        _ => Message::RecoveryRequest { nonce: view },
    }
}

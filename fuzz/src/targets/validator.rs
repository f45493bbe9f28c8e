//! A simulated cluster in which one peer also sends arbitrary bytes. The checker of the simulator must find no
//! violation, and the chain must keep growing.
//!
//! The first byte selects the cluster. Each chunk is a [`Step`] and a patch for the latest message of some type, so
//! that a message fits the present state, and holds no signature of a correct validator that was not yet sent.

use std::sync::Arc;

use borsh::BorshDeserialize;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tiercert_crypto::Scheme;
use tiercert_protocol::Message;
use tiercert_sim::{Config, MILLISECOND, SECOND, Simulation, mock::MockScheme};
use tiercert_types::{Hash, Level, ValidatorIndex};

use super::Target;
use crate::{
    chunks::{join_chunks, split_chunks},
    traffic::{collect_messages, record_latest_messages},
};

const SENDER: ValidatorIndex = ValidatorIndex(3);
const MAX_STEP_COUNT: usize = 16;
/// Each patch is padded with this many zeros, so that a length may grow without a matching insertion.
const PADDING_BYTES: usize = 1024;

const XOR_FLAG: u8 = 1;
const SIGN_FLAG: u8 = 2;
const RESTART_FLAG: u8 = 4;

#[derive(BorshDeserialize)]
struct Step {
    /// A bit for each validator.
    recipients: u8,
    delay_ms: u8,
    /// The first byte of the message to patch. If no such message was sent, the patch is the whole message.
    tag: u8,
    flags: u8,
}

pub struct ValidatorTarget;

fn create_config(selector: u8) -> Config {
    let validator_count = [4, 7][usize::from(selector & 1)];
    let mut config =
        Config { byzantine: vec![SENDER], block_interval_ms: 100, ..Config::new(validator_count) };
    config.delays_ms = vec![vec![0, 5, 10], vec![5, 0, 15], vec![10, 15, 0]];
    (config.parameters.shard_size, config.parameters.max_delay_ms) = (2, 30);
    config
}

/// Without `XOR_FLAG`, each byte of `patch` other than 0 replaces a byte of `template`.
fn apply_patch(template: &[u8], patch: &[u8], flags: u8) -> Vec<u8> {
    let mut bytes = template.to_vec();
    bytes.resize(template.len().max(patch.len()) + PADDING_BYTES, 0);
    for (byte, &change) in bytes.iter_mut().zip(patch).filter(|(_, change)| **change != 0) {
        *byte = if flags & XOR_FLAG == 0 { change } else { *byte ^ change };
    }
    bytes
}

/// Replaces the signature in `message` by a valid one of the sender.
fn sign_message(message: &mut Message, scheme: &MockScheme, chain_id: &Hash) {
    match message {
        Message::Vote { statement, signature, .. } => *signature = scheme.sign_vote(statement),
        Message::Share { block_id, share, .. } => *share = scheme.sign_share(&block_id.to_statement()),
        Message::Stripes { proposal, .. } => {
            Arc::make_mut(proposal).signature = scheme.sign_digest(&proposal.compute_digest(chain_id));
        }
        _ => {}
    }
}

impl Target for ValidatorTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let create_seeds = |(tag, message): (u8, bytes::Bytes)| {
            let patch = [&[u8::MAX, 60, tag, XOR_FLAG | SIGN_FLAG][..], &vec![0; message.len()]].concat();
            // Another seed has other keys, so no signature in this message is valid.
            let literal = [&[u8::MAX, 60, u8::MAX, SIGN_FLAG][..], &message].concat();
            [tag & 1].map(|selector| [vec![selector], join_chunks([patch.clone(), literal.clone()])].concat())
        };
        collect_messages(2).into_iter().flat_map(create_seeds).collect()
    }

    fn run_input(&self, input: &[u8]) -> bool {
        let Some((&selector, steps)) = input.split_first() else { return false };
        let config = create_config(selector);
        let mut generator = ChaCha8Rng::seed_from_u64(config.seed);
        let mut simulation = Simulation::new(config);
        let genesis = simulation.get_genesis().clone();
        let validator_count = genesis.validators.len();
        let schemes =
            MockScheme::deal(validator_count, genesis.threshold, genesis.share_width, &mut generator);
        let templates = record_latest_messages(&mut simulation);
        simulation.run_for(300 * MILLISECOND).unwrap();
        let mut has_message = false;
        for mut patch in split_chunks(steps).take(MAX_STEP_COUNT) {
            let Ok(step) = Step::deserialize(&mut patch) else { continue };
            if step.flags & RESTART_FLAG != 0 {
                simulation.crash(0);
                simulation.start(0);
            }
            let transaction = simulation.create_transaction(9, 60_000);
            simulation.submit(1, &transaction);
            simulation.run_for(u64::from(step.delay_ms) * MILLISECOND).unwrap();
            let bytes =
                apply_patch(templates.borrow().get(&step.tag).map_or(&[], |bytes| bytes), patch, step.flags);
            let Ok(mut message) = Message::deserialize(&mut &bytes[..]) else { continue };
            if step.flags & SIGN_FLAG != 0 {
                sign_message(&mut message, &schemes[SENDER], &genesis.chain_id);
            }
            let recipients = (0..validator_count).filter(|&index| step.recipients >> index & 1 == 1);
            for recipient in recipients.filter(|&index| index != SENDER.as_usize()) {
                simulation.inject_message(SENDER, recipient, message.clone());
                has_message = true;
            }
        }
        let correct = Vec::from_iter((0..validator_count).filter(|&index| index != SENDER.as_usize()));
        let height = simulation.get_height(1, Level::Preliminary) + 2;
        let has_progressed = |simulation: &Simulation| {
            correct.iter().all(|&process| simulation.get_height(process, Level::Saved) >= height)
        };
        simulation.wait_until("the next blocks", 60 * SECOND, has_progressed).unwrap();
        simulation.finish().unwrap();
        has_message
    }
}

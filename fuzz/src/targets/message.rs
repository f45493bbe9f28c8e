//! The wire decoder. Every message has exactly one encoding.

use tiercert_protocol::{Cut, Message};

use super::Target;
use crate::traffic::collect_messages;

pub struct MessageTarget;

impl Target for MessageTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let messages = (1..=2).flat_map(|seed| collect_messages(seed).into_values());
        messages.chain([Cut::default().encode()]).map(Vec::from).collect()
    }

    fn run_input(&self, input: &[u8]) -> bool {
        if let Some(cut) = Cut::decode(input) {
            assert_eq!(cut.encode(), input, "{cut:?}");
            return true;
        }
        let decoded = Message::decode_with_hint(input);
        decoded
            .inspect(|(message, hint)| {
                assert_eq!(message.encode_with_hint(hint.as_ref()), input, "{message:?}")
            })
            .is_ok()
    }
}

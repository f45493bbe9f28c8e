//! The wire decoder. Every message has exactly one encoding.

use tiercert_protocol::{
    Cut, Message,
    follower::gateway::{Answer, Packet, Request},
};

use super::Target;
use crate::traffic::collect_messages;

pub struct MessageTarget;

impl Target for MessageTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let messages = (1..=2).flat_map(|seed| collect_messages(seed).into_values());
        let request = Packet::Request { id: 1, request: Request::Chunks(vec![1; 4]) };
        let results = Packet::Request { id: 1, request: Request::OpenResults(vec![1, 2]) };
        let answer = Packet::Answer { id: 1, answer: Answer::Refusals(vec![None, Some("expired".into())]) };
        messages
            .chain([Cut::default().encode(), request.encode(), results.encode(), answer.encode()])
            .map(Vec::from)
            .collect()
    }

    fn run_input(&self, input: &[u8]) -> bool {
        if let Some(packet) = Packet::decode(input) {
            assert_eq!(packet.encode(), input, "{packet:?}");
            return true;
        }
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

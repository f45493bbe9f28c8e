//! The fresh answers of peers, and when each peer is known to have been running.
//!
//! Each round of requests has a new nonce. A process that answered before round r began, and then answers round r
//! or a later one, was running when r began. The second path needs t-1 peers that were all running at one such
//! instant. Otherwise they could have had old disks one after the other, each within the fault bound.

use std::collections::VecDeque;

use tiercert_types::{Bitmap, ValidatorIndex, View};

use crate::message::{Answer, Condition};

/// Answers to earlier rounds are dropped.
const MAX_ROUND_COUNT: usize = 8;

#[derive(Clone, Copy)]
struct PeerAnswer {
    answer: Answer,
    /// The peer's present process was running at the start of the rounds after `first_round`, up to `last_round`.
    first_round: u32,
    last_round: u32,
}

pub struct Answers {
    /// The latest first.
    nonces: VecDeque<u64>,
    round: u32,
    peers: Vec<Option<PeerAnswer>>,
}

impl Answers {
    pub fn new(validator_count: usize, nonce: u64) -> Self {
        Self { nonces: VecDeque::from([nonce]), round: 0, peers: vec![None; validator_count] }
    }

    pub fn start_round(&mut self, nonce: u64) {
        self.nonces.push_front(nonce);
        self.nonces.truncate(MAX_ROUND_COUNT);
        self.round += 1;
    }

    pub fn get_nonce(&self) -> u64 {
        self.nonces[0]
    }

    /// Returns the latest round whose nonce is among `nonces`.
    pub fn find_round(&self, nonces: &[u64]) -> Option<u32> {
        Some(self.round - self.nonces.iter().position(|nonce| nonces.contains(nonce))? as u32)
    }

    pub fn get_round(&self) -> u32 {
        self.round
    }

    pub fn has_answered(&self, peer: ValidatorIndex) -> bool {
        self.peers[peer].is_some()
    }

    pub fn get_answered(&self) -> Bitmap {
        let answered = ValidatorIndex::iter_all(self.peers.len()).filter(|&peer| self.has_answered(peer));
        Bitmap::from_indices(self.peers.len(), answered)
    }

    /// Whether `answer` is worth verifying. Any fresh answer serves, so a higher view alone is not.
    pub fn is_informative(&self, peer: ValidatorIndex, answer: &Answer, round: u32) -> bool {
        self.peers[peer].is_none_or(|PeerAnswer { answer: known, last_round, .. }| {
            round > last_round
                || (known.condition, known.incarnation) != (answer.condition, answer.incarnation)
                || known.highest_view > answer.highest_view
        })
    }

    pub fn insert(&mut self, peer: ValidatorIndex, answer: Answer, round: u32) {
        let known = self.peers[peer].filter(|known| known.answer.incarnation == answer.incarnation);
        if known.is_none_or(|known| round >= known.last_round) {
            let first_round = known.map_or(self.round, |known| known.first_round);
            self.peers[peer] = Some(PeerAnswer { answer, first_round, last_round: round });
        }
    }

    /// An answer counts only once its view is proved to this validator, which holds proofs up to `highest_view`.
    fn iter_proved(&self, highest_view: View) -> impl Iterator<Item = &PeerAnswer> {
        self.peers.iter().flatten().filter(move |peer| peer.answer.highest_view <= highest_view)
    }

    pub fn count(&self, highest_view: View, matches: impl Fn(Condition) -> bool) -> usize {
        self.iter_proved(highest_view).filter(|peer| matches(peer.answer.condition)).count()
    }

    /// The most peers that were running at one instant, and have answered since.
    pub fn count_simultaneous(&self, highest_view: View) -> usize {
        let count_running = |round| {
            self.iter_proved(highest_view)
                .filter(|peer| peer.first_round < round && round <= peer.last_round)
                .count()
        };
        (1..=self.round).rev().take(MAX_ROUND_COUNT).map(count_running).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn insert_answer(answers: &mut Answers, peer: u32, incarnation: u64, nonce: u64) {
        let answer = Answer { condition: Condition::Stalled, highest_view: View(5), incarnation, wall_us: 0 };
        answers.insert(ValidatorIndex(peer), answer, answers.find_round(&[nonce]).unwrap());
    }

    #[test]
    fn peers_are_simultaneous_only_if_their_processes_span_the_start_of_a_round() {
        let mut answers = Answers::new(4, 100);
        (1..4).for_each(|peer| insert_answer(&mut answers, peer, 1, 100));
        assert_eq!((answers.count(View(5), |_| true), answers.count_simultaneous(View(5))), (3, 0));
        answers.start_round(101);
        insert_answer(&mut answers, 1, 1, 101);
        insert_answer(&mut answers, 2, 2, 101);
        insert_answer(&mut answers, 3, 1, 100);
        assert_eq!(answers.count_simultaneous(View(5)), 1);
        answers.start_round(102);
        [(1, 1), (2, 2), (3, 1)]
            .into_iter()
            .for_each(|(peer, incarnation)| insert_answer(&mut answers, peer, incarnation, 102));
        assert_eq!((answers.count_simultaneous(View(5)), answers.count_simultaneous(View(4))), (3, 0));
    }
}

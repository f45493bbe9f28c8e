//! The receiver's window of packet numbers, which rejects replays and provides the acknowledgements.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use bytes::{Buf, BufMut, Bytes};

const WORD_BITS: u64 = u64::BITS as u64;
/// The window covers 80 ms at the highest pacing rate.
const MAX_WORD_COUNT: u64 = 128;
/// An acknowledgement is due at once after this many packets, long before they leave the window.
const MAX_UNACKNOWLEDGED_COUNT: usize = 1024;
/// Each packet is listed in this many acknowledgements, so that a lost one causes no repair.
const REPETITION_COUNT: usize = 6;

pub struct Acknowledgement {
    /// The highest number of a packet with content.
    pub newest_number: u64,
    /// The time since that packet reached the receiver's kernel.
    pub delay: Duration,
    /// The rate at which the packets of the latest trains arrived.
    pub bytes_per_second: Option<u32>,
    first_word_index: u64,
    /// A bit for each packet number.
    words: Vec<u64>,
}

impl Acknowledgement {
    pub fn contains(&self, number: u64) -> bool {
        let offset = (number / WORD_BITS).checked_sub(self.first_word_index);
        let word = offset.and_then(|offset| self.words.get(offset as usize));
        word.is_some_and(|word| word >> (number % WORD_BITS) & 1 == 1)
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.put_u64(self.newest_number);
        output.put_u32(self.delay.as_micros().try_into().unwrap_or(u32::MAX));
        output.put_u32(self.bytes_per_second.unwrap_or(0));
        output.put_u64(self.first_word_index);
        output.put_u8(self.words.len() as u8);
        self.words.iter().for_each(|&word| output.put_u64(word));
    }

    pub fn decode(input: &mut Bytes) -> Option<Self> {
        Some(Self {
            newest_number: input.try_get_u64().ok()?,
            delay: Duration::from_micros(input.try_get_u32().ok()?.into()),
            bytes_per_second: Some(input.try_get_u32().ok()?).filter(|&rate| rate > 0),
            first_word_index: input.try_get_u64().ok()?,
            words: (0..input.try_get_u8().ok()?).map(|_| input.try_get_u64().ok()).collect::<Option<_>>()?,
        })
    }
}

#[derive(Default)]
pub struct ReceiveWindow {
    first_word_index: u64,
    words: VecDeque<u64>,
    /// The lowest word index that changed before the next acknowledgement, and before each of the last ones.
    changed_indices: [Option<u64>; REPETITION_COUNT],
    /// The highest number of a packet with content, and its arrival time.
    newest: Option<(u64, Instant)>,
    highest_number: u64,
    unacknowledged_count: usize,
    /// When an acknowledgement must leave.
    pub deadline: Option<Instant>,
}

impl ReceiveWindow {
    /// Returns whether `number` is new and not below the window.
    pub fn insert_number(&mut self, number: u64) -> bool {
        let (word_index, bit) = (number / WORD_BITS, 1 << (number % WORD_BITS));
        let Some(offset) = word_index.checked_sub(self.first_word_index) else { return false };
        let shift = offset.saturating_sub(MAX_WORD_COUNT - 1);
        self.words.drain(..self.words.len().min(shift as usize));
        self.first_word_index += shift;
        let offset = (offset - shift) as usize;
        self.words.resize(self.words.len().max(offset + 1), 0);
        let is_new = self.words[offset] & bit == 0;
        self.words[offset] |= bit;
        self.highest_number = self.highest_number.max(number);
        is_new
    }

    pub fn is_highest(&self, number: u64) -> bool {
        number == self.highest_number
    }

    /// Schedules the acknowledgement of an inserted packet, at the latest for `deadline`.
    pub fn schedule_acknowledgement(&mut self, number: u64, arrival: Instant, deadline: Instant) {
        let lowest_index = self.changed_indices[0].get_or_insert(u64::MAX);
        *lowest_index = (number / WORD_BITS).min(*lowest_index);
        self.newest = self.newest.max(Some((number, arrival)));
        self.unacknowledged_count += 1;
        let deadline = if self.unacknowledged_count < MAX_UNACKNOWLEDGED_COUNT { deadline } else { arrival };
        self.deadline = Some(self.deadline.map_or(deadline, |other| other.min(deadline)));
    }

    /// Returns the number of leading words that the next acknowledgement omits.
    fn count_settled_words(&self) -> usize {
        let lowest_index = self.changed_indices.iter().flatten().min();
        lowest_index.map_or(self.words.len(), |index| index.saturating_sub(self.first_word_index) as usize)
    }

    /// Returns the length of the next acknowledgement's frame.
    pub fn get_frame_bytes(&self) -> usize {
        26 + 8 * (self.words.len() - self.count_settled_words())
    }

    /// Returns `None` if no packet awaits an acknowledgement.
    pub fn take_acknowledgement(
        &mut self,
        bytes_per_second: Option<u32>,
        now: Instant,
    ) -> Option<Acknowledgement> {
        let (newest_number, arrival) = self.deadline.take().and(self.newest)?;
        let settled_count = self.count_settled_words();
        self.changed_indices.rotate_right(1);
        (self.changed_indices[0], self.unacknowledged_count) = (None, 0);
        Some(Acknowledgement {
            newest_number,
            delay: now - arrival,
            bytes_per_second,
            first_word_index: self.first_word_index + settled_count as u64,
            words: self.words.range(settled_count..).copied().collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_number_is_accepted_once_and_acknowledged_within_a_bounded_frame() {
        let (mut window, now) = (ReceiveWindow::default(), Instant::now());
        for base in [0, 8000, 1 << 40, u64::MAX - 8000] {
            let numbers = [7999, 3, 64, 1].map(|offset| base + offset);
            for number in numbers {
                assert!(window.insert_number(number) && !window.insert_number(number));
                window.schedule_acknowledgement(number, now, now);
            }
            let (frame_bytes, mut bytes) = (window.get_frame_bytes(), Vec::new());
            window.take_acknowledgement(None, now).unwrap().encode(&mut bytes);
            assert!(frame_bytes == 1 + bytes.len() && frame_bytes <= 1050);
            let decoded = Acknowledgement::decode(&mut bytes.into()).unwrap();
            assert!((base..=base + 8000).all(|number| decoded.contains(number) == numbers.contains(&number)));
        }
        assert!(!window.insert_number(2));
    }
}

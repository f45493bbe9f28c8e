//! The bytes that have passed a stage lately. A window of that size bounds the wait for the stage, at any rate.

use std::collections::VecDeque;

use crate::overlay::context::Context;

#[derive(Default)]
pub struct RecentBytes {
    /// The monotonic time until which each addition counts, and its size.
    additions: VecDeque<(u64, usize)>,
    total_bytes: usize,
}

impl RecentBytes {
    /// Counts `byte_count` for the next `horizon_us`.
    pub fn add_bytes(&mut self, byte_count: usize, horizon_us: u64, context: &Context) {
        self.total_bytes = self.sum_bytes(context) + byte_count;
        let until_us = context.get_deadline_us(horizon_us);
        match self.additions.back_mut() {
            Some(last) if last.0 == until_us => last.1 += byte_count,
            _ => self.additions.extend((byte_count > 0).then_some((until_us, byte_count))),
        }
    }

    /// The additions that still count after the monotonic `time_us`.
    pub fn sum_bytes_at(&self, time_us: u64) -> usize {
        let additions = self.additions.iter().rev().take_while(|&&(until_us, _)| until_us > time_us);
        additions.map(|(_, byte_count)| byte_count).sum()
    }

    pub fn sum_bytes(&mut self, context: &Context) -> usize {
        while let Some((_, byte_count)) =
            self.additions.pop_front_if(|(until_us, _)| *until_us <= context.now.monotonic_us)
        {
            self.total_bytes -= byte_count;
        }
        self.total_bytes
    }
}

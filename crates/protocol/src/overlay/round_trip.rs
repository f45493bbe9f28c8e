//! The round trip to the quickest of the peers that are probed when progress is overdue.
//!
//! It shows a delay of all links before any view has measured it. Faulty peers can lower it at will, but can raise it only
//! where no correct peer is probed.

#[derive(Clone, Copy, Default)]
pub struct ShortestRoundTrip {
    /// The start of a probe round that is later than every answered probe.
    awaited_since_us: Option<u64>,
    latest_start_us: u64,
    measured_us: u64,
}

impl ShortestRoundTrip {
    pub fn start_round(&mut self, now_us: u64) {
        self.awaited_since_us.get_or_insert(now_us);
        self.latest_start_us = now_us;
    }

    /// `sent_at_us` is what the responder claims.
    pub fn record_reply(&mut self, sent_at_us: u64, now_us: u64) {
        let round_trip_us = now_us.saturating_sub(sent_at_us);
        if self.awaited_since_us.is_some_and(|since_us| since_us <= sent_at_us) {
            self.awaited_since_us = Some(self.latest_start_us).filter(|&start_us| sent_at_us < start_us);
            self.measured_us = round_trip_us;
        } else {
            self.measured_us = round_trip_us.min(self.measured_us);
        }
    }

    pub fn is_awaited(&self) -> bool {
        self.awaited_since_us.is_some()
    }

    /// An unanswered round counts with its age.
    pub fn get_duration_us(&self, now_us: u64) -> u64 {
        self.measured_us.max(self.awaited_since_us.map_or(0, |since_us| now_us - since_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reply_cannot_claim_more_than_the_age_of_its_round() {
        let mut round_trip = ShortestRoundTrip::default();
        round_trip.start_round(5000);
        round_trip.record_reply(0, 5100);
        assert_eq!((round_trip.is_awaited(), round_trip.get_duration_us(5200)), (true, 200));
        round_trip.record_reply(5000, 5300);
        round_trip.record_reply(5000, 9000);
        assert_eq!((round_trip.is_awaited(), round_trip.get_duration_us(9000)), (false, 300));
        round_trip.record_reply(9500, 9510);
        assert_eq!(round_trip.get_duration_us(9600), 10);
    }
}

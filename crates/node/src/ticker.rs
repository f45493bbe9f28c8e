//! Times the periodic work of a thread, so that validators that start together on one machine do not work together.

use std::time::{Duration, Instant};

/// Ticks at a fixed interval, with a random phase.
pub struct Ticker {
    interval: Duration,
    next_tick_at: Instant,
}

impl Ticker {
    /// The first tick comes within one `interval`.
    pub fn new(interval: Duration) -> Self {
        Self { interval, next_tick_at: Instant::now() + interval.mul_f64(rand::random()) }
    }

    pub fn wait_for_tick(&mut self) {
        std::thread::sleep(self.take_delay(Instant::now()));
    }

    /// Missed ticks are skipped. Otherwise a pause of the machine would give all its validators the same phase.
    fn take_delay(&mut self, now: Instant) -> Duration {
        while self.next_tick_at <= now {
            self.next_tick_at += self.interval;
        }
        self.next_tick_at - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_are_spread_over_the_interval_also_after_a_common_pause() {
        const INTERVAL: Duration = Duration::from_secs(2);
        let mut tickers = Vec::from_iter((0..1000).map(|_| Ticker::new(INTERVAL)));
        for now in [Instant::now(), Instant::now() + 10 * INTERVAL] {
            let mut tick_counts = [0; 10];
            for ticker in &mut tickers {
                let delay = ticker.take_delay(now);
                assert!(delay <= INTERVAL);
                tick_counts[(delay.as_millis() / 200 % 10) as usize] += 1;
            }
            assert!(tick_counts.iter().all(|&count| count < 200), "{tick_counts:?}");
        }
    }
}

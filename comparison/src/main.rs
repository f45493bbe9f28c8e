//! Times the checking and merging of 1,000 threshold shares, 2% of them forged, in tiercert and in Commonware.
//!
//! Both sides start from compressed points, run on one thread, have their share keys ready, must name exactly the
//! forged shares, and end with a verified signature. Run `cargo run --release` in this directory.

#![forbid(unsafe_code)]

mod commonware;
mod tiercert;

use std::collections::BTreeSet;

use rand::{RngExt, seq::index::sample};
use tiercert_crypto::get_thread_cpu_time;

const VALIDATOR_COUNT: usize = 1000;
const FORGED_COUNT: usize = 20;
const RUN_COUNT: u64 = 5;
/// Commonware is timed with each of these numbers of points per batch, and its fastest time counts.
const COMMONWARE_BATCH_SIZES: [usize; 7] = [4, 8, 16, 32, 64, 256, usize::MAX];

/// The indices of the forged points, of which validator i has `share_width * i` and the following ones.
type ForgedPoints = BTreeSet<usize>;

fn measure_ms(operation: impl FnOnce()) -> f64 {
    let start = get_thread_cpu_time();
    operation();
    (get_thread_cpu_time() - start).as_secs_f64() * 1e3
}

fn main() {
    println!("| Width | Run | tiercert (ms) | Commonware (ms) | Its best batch size | Ratio |");
    println!("|---|---|---|---|---|---|");
    for share_width in [1, 4] {
        let tiercert = tiercert::Combiner::new(share_width);
        let commonware = commonware::Combiner::new(VALIDATOR_COUNT * share_width);
        // Run 0 fills the key caches of both sides, and is not reported.
        for height in 0..=RUN_COUNT {
            let forged: ForgedPoints = sample(&mut rand::rng(), VALIDATOR_COUNT, FORGED_COUNT)
                .into_iter()
                .map(|validator| validator * share_width + rand::rng().random_range(0..share_width))
                .collect();
            let (shares, points) =
                (tiercert.sign_shares(height, &forged), commonware.sign_points(height, &forged));
            let tiercert_ms = measure_ms(|| tiercert.combine_shares(height, &shares, &forged));
            let (commonware_ms, batch_size) = COMMONWARE_BATCH_SIZES
                .map(|size| (measure_ms(|| commonware.combine_points(height, &points, size, &forged)), size))
                .into_iter()
                .min_by(|left, right| left.0.total_cmp(&right.0))
                .expect("COMMONWARE_BATCH_SIZES is not empty");
            let (batch_size, ratio) = (batch_size.min(points.len()), tiercert_ms / commonware_ms);
            if height > 0 {
                println!(
                    "| {share_width} | {height} | {tiercert_ms:.0} | {commonware_ms:.0} | {batch_size} | {ratio:.2} |"
                );
            }
        }
    }
}

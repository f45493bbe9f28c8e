//! Regions whose links differ by less than a factor of two.

use tiercert_protocol::Message;
use tiercert_sim::{Config, MILLISECOND};

use crate::support::*;

/// A validator reports its link only below half of `max_block_bytes`, so some values divide the two rates.
#[test]
fn slightly_slower_region_limits_no_block_at_any_max_block_bytes() -> TestResult {
    for max_block_bytes in [3_400_000, 3_800_000, 4_300_000] {
        let mut config = Config::new(24);
        config.parameters.max_block_bytes = max_block_bytes;
        let mut simulation = start_cluster(config)?;
        for (uplink, &region) in simulation.network.uplinks.iter_mut().zip(&simulation.config.regions) {
            uplink.bytes_per_second = Some(if region == 2 { 9_000_000 } else { 12_500_000 });
        }
        let limited_views = record_messages(&mut simulation, |_, message| match message {
            Message::Stripes { proposal, .. } => proposal.region_limit.map(|_| proposal.header.view),
            _ => None,
        });
        for step in 0..400 {
            let transaction = simulation.create_transaction(30_000, 60_000);
            simulation.submit(step % 24, &transaction);
            simulation.run_for(25 * MILLISECOND)?;
            // A link's estimate needs nine blocks.
            if step == 200 {
                limited_views.take();
            }
        }
        assert_eq!(limited_views.take().last(), None, "max_block_bytes = {max_block_bytes}");
    }
    Ok(())
}

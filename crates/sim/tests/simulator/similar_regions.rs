//! Regions whose links differ by less than a factor of two.

use tiercert_protocol::{LaneMessage, Message};
use tiercert_sim::{Config, MILLISECOND};

use crate::support::*;

#[test]
fn slightly_slower_region_limits_no_lane_at_any_max_block_bytes() -> TestResult {
    for max_block_bytes in [3_400_000, 3_800_000, 4_300_000] {
        let mut config = Config::new(24);
        config.parameters.max_block_bytes = max_block_bytes;
        let mut simulation = start_cluster(config)?;
        for (uplink, &region) in simulation.network.uplinks.iter_mut().zip(&simulation.config.regions) {
            uplink.bytes_per_second = Some(if region == 2 { 9_000_000 } else { 12_500_000 });
        }
        let limit_flags = record_messages(&mut simulation, |_, message| match message {
            Message::Lane(LaneMessage::Stripes(stripes)) => Some(stripes.batch.header.is_limited),
            _ => None,
        });
        for step in 0..400 {
            let transaction = simulation.create_transaction(30_000, 60_000);
            simulation.submit(step % 24, &transaction);
            simulation.run_for(25 * MILLISECOND)?;
            // The windows have opened by then.
            if step == 200 {
                limit_flags.take();
            }
        }
        assert_eq!(limit_flags.take().into_iter().max(), Some(false), "max_block_bytes = {max_block_bytes}");
    }
    Ok(())
}

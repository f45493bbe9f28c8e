//! The `calibrate` command.

use anyhow::anyhow;
use tiercert_crypto::{MAX_SHARE_WIDTH, calibrate};

use crate::{exit::BadInput, output};

#[derive(clap::Args)]
pub struct CalibrateArguments {
    /// The CPU time that the serial check and merge of one share must cost, to within 10% below.
    #[arg(long, default_value_t = 5.0, value_name = "MS", value_parser = parse_cost)]
    share_cost_ms: f64,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
}

fn parse_cost(text: &str) -> Result<f64, &'static str> {
    let cost_ms = text.parse().ok().filter(|cost_ms| (0.01..=100.0).contains(cost_ms));
    cost_ms.ok_or("expected a number of milliseconds from 0.01 to 100")
}

pub fn run_calibrate(arguments: CalibrateArguments) -> anyhow::Result<()> {
    let calibration = calibrate(arguments.share_cost_ms);
    let (target_ms, cost_ms) = (calibration.share_cost_ms, calibration.serial_share_cost_ms);
    if !calibration.is_target_met() {
        return Err(BadInput::wrap(anyhow!(
            "--share-cost-ms is {target_ms}, but the largest share_width, {MAX_SHARE_WIDTH}, costs {cost_ms:.1} ms"
        )));
    }
    if arguments.json {
        return output::print_json(&calibration);
    }
    let width = calibration.share_width;
    output::print_line(format!(
        "share_width = {width}: a share costs {cost_ms:.2} ms serially (target {target_ms} ms)"
    ))
}

//! Records the times in which the harness itself did not run, as after a SIGSTOP.

use std::{sync::Arc, time::Duration};

use tokio::{runtime::Runtime, time::sleep};

use super::context::{Context, start_runtime};
use crate::history::{Event, MIN_PAUSE_US};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The detector has a thread of its own, which nothing else delays. It runs until the result is dropped.
pub(super) fn start_pause_detector(context: &Arc<Context>) -> anyhow::Result<Runtime> {
    let (runtime, context, mut start_us) = (start_runtime("pauses")?, context.clone(), context.get_time_us());
    runtime.spawn(async move {
        loop {
            sleep(POLL_INTERVAL).await;
            let end_us = context.get_time_us();
            if end_us - start_us >= MIN_PAUSE_US {
                context.recorder.record(Event::HarnessPause { start_us, end_us });
            }
            start_us = end_us;
        }
    });
    Ok(runtime)
}

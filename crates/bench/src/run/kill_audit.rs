//! Records in the background what the disks of killed validators hold.

use std::{
    path::PathBuf,
    sync::Arc,
    thread::{self, JoinHandle},
};

use parking_lot::Mutex;
use rayon::prelude::*;

use super::context::Context;
use crate::audit::audit_killed_disk;

struct Queue {
    context: Arc<Context>,
    /// Each validator with its data directory.
    disks: Mutex<Vec<(u32, PathBuf)>>,
    killed_at_us: i64,
}

impl Queue {
    fn audit_disks(&self, is_parallel: bool) -> anyhow::Result<()> {
        let audit_disk = |(validator, path): (u32, PathBuf)| {
            let owner = self.context.membership.lock().get_owner(validator);
            let event =
                audit_killed_disk(&path, self.context.genesis.chain_id, owner, validator, self.killed_at_us)?;
            self.context.recorder.record(event);
            Ok(())
        };
        let mut disks = std::iter::from_fn(|| self.disks.lock().pop());
        if is_parallel { disks.par_bridge().try_for_each(audit_disk) } else { disks.try_for_each(audit_disk) }
    }
}

pub(super) struct KillAudit {
    queue: Arc<Queue>,
    thread: JoinHandle<anyhow::Result<()>>,
}

impl KillAudit {
    /// While the chain `has_quorum`, the audit takes only one core from it.
    pub fn start(
        context: Arc<Context>,
        disks: Vec<(u32, PathBuf)>,
        killed_at_us: i64,
        has_quorum: bool,
    ) -> Self {
        let queue = Arc::new(Queue { context, disks: Mutex::new(disks), killed_at_us });
        Self { queue: queue.clone(), thread: thread::spawn(move || queue.audit_disks(!has_quorum)) }
    }

    /// Audits the remaining disks on all cores, since a restart waits for that.
    pub fn finish(self) -> anyhow::Result<()> {
        self.queue.audit_disks(true).and(self.thread.join().expect("an audit does not panic"))
    }
}

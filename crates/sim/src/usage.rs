//! Counts the work of the processes.

use std::{collections::BTreeMap, fmt, ops::AddAssign};

/// An amount of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Sent messages, counted for each recipient.
    pub messages: u64,
    pub bytes: u64,
    /// Counted at both ends, and only with [`Config::models_connections`](crate::Config::models_connections).
    pub handshakes: u64,
    /// Verifications of an aggregate, a threshold signature or a transport signature.
    pub signature_checks: u64,
    pub share_checks: u64,
    /// The signatures and shares that were found invalid.
    pub failed_checks: u64,
    /// Those that were checked for a block that the adversary invented.
    pub invented_checks: u64,
    pub merged_shares: u64,
    pub syncs: u64,
    /// The CPU time on a host without slowdown.
    pub cpu_us: u64,
}

impl Counters {
    pub(crate) fn from_cpu_us(cpu_us: u64) -> Self {
        Self { cpu_us, ..Self::default() }
    }

    /// The name and the value of each field.
    pub fn list_fields(&self) -> [(&'static str, u64); 8] {
        [
            ("messages", self.messages),
            ("bytes", self.bytes),
            ("handshakes", self.handshakes),
            ("signature_checks", self.signature_checks),
            ("share_checks", self.share_checks),
            ("merged_shares", self.merged_shares),
            ("syncs", self.syncs),
            ("cpu_us", self.cpu_us),
        ]
    }
}

impl AddAssign for Counters {
    fn add_assign(&mut self, other: Self) {
        self.messages += other.messages;
        self.bytes += other.bytes;
        self.handshakes += other.handshakes;
        self.signature_checks += other.signature_checks;
        self.share_checks += other.share_checks;
        self.failed_checks += other.failed_checks;
        self.invented_checks += other.invented_checks;
        self.merged_shares += other.merged_shares;
        self.syncs += other.syncs;
        self.cpu_us += other.cpu_us;
    }
}

/// The work in one period. It is displayed as a table of the means for one process and block.
#[derive(Clone, Debug, Default)]
pub struct Usage {
    /// The number of blocks that became final.
    pub block_count: u64,
    pub total: Counters,
    pub by_process: Vec<Counters>,
    /// By the name of the `Message` variant: the work of sending it, of the handshakes that it starts, and of handling
    /// it up to the next pass.
    pub by_kind: BTreeMap<&'static str, Counters>,
}

impl Usage {
    pub(crate) fn new(process_count: usize) -> Self {
        Self { by_process: vec![Counters::default(); process_count], ..Self::default() }
    }

    pub(crate) fn add_to_kind(&mut self, kind: &'static str, work: Counters) {
        *self.by_kind.entry(kind).or_default() += work;
    }

    /// Divides `count` by the number of processes and by the number of blocks, if there was one.
    pub fn compute_mean(&self, count: u64) -> f64 {
        count as f64 / (self.by_process.len() as u64 * self.block_count.max(1)) as f64
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:22}", format!("mean of {} blocks", self.block_count))?;
        self.total.list_fields().iter().try_for_each(|(name, _)| write!(formatter, " {name:>9}"))?;
        for (kind, counters) in self.by_kind.iter().chain([(&"total", &self.total)]) {
            write!(formatter, "\n{kind:22}")?;
            for (name, count) in counters.list_fields() {
                write!(formatter, " {:width$.2}", self.compute_mean(count), width = name.len().max(9))?;
            }
        }
        Ok(())
    }
}

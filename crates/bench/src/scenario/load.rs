//! The `[load]` table of a scenario.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    #[serde(skip_serializing_if = "LoadKind::is_random")]
    pub kind: LoadKind,
    pub transactions_per_second: f64,
    /// The least and the greatest payload size.
    pub transaction_bytes: [usize; 2],
    pub senders: u64,
    pub zipf_exponent: f64,
    pub duplicate_fraction: f64,
    pub subscribers: usize,
    pub bursts: Vec<Burst>,
    /// How long after its scheduled time a transaction expires.
    pub expiry_s: f64,
    /// The number of accounts of `ledger_transfers`. The default is enough for the scenario's rate and faults.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub accounts: Option<usize>,
    /// Each adds its own arrivals to the load above.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub named_senders: Vec<Sender>,
    /// A further load, for rates at which the harness cannot verify a proof for each transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub batches: Option<BatchLoad>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LoadKind {
    /// Unique bytes.
    Random,
    /// Valid transfers of the example ledger, between accounts that the harness funds in the application's genesis.
    LedgerTransfers,
}

impl LoadKind {
    /// The size of a signed transfer.
    pub(super) const TRANSFER_BYTES: usize = 144;

    pub fn is_random(&self) -> bool {
        *self == Self::Random
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    /// Counted from the end of the warm-up.
    pub at_s: f64,
    pub duration_s: f64,
    /// Replaces the base rate.
    pub transactions_per_second: f64,
    /// Replaces the base sizes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transaction_bytes: Option<[usize; 2]>,
}

/// One sender with connections of its own, whose results the summary also lists by themselves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sender {
    pub name: String,
    /// The index of its entry validator.
    pub entry: u32,
    pub transactions_per_second: f64,
    /// Replaces the base sizes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transaction_bytes: Option<[usize; 2]>,
}

/// Evenly spaced batches, with the sizes and the expiry of the base load.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchLoad {
    pub transactions_per_second: f64,
    /// The transactions of one batch.
    #[serde(default = "BatchLoad::get_default_length")]
    pub length: u32,
    /// The validators that get the batches in turn. The default is all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub entries: Option<Vec<u32>>,
}

impl BatchLoad {
    fn get_default_length() -> u32 {
        1000
    }
}

impl Default for Load {
    fn default() -> Self {
        Self {
            kind: LoadKind::Random,
            transactions_per_second: 1000.0,
            transaction_bytes: [150, 350],
            senders: 100_000,
            zipf_exponent: 1.1,
            duplicate_fraction: 0.01,
            subscribers: 100,
            bursts: Vec::new(),
            expiry_s: 15.0,
            accounts: None,
            named_senders: Vec::new(),
            batches: None,
        }
    }
}

impl Burst {
    pub fn is_in_warmup(&self) -> bool {
        self.at_s + self.duration_s <= 0.0
    }
}

impl Load {
    /// Returns an upper estimate of the sum of `get_weight(mean payload size)` over the transactions of `run_s`.
    pub fn estimate_total(&self, run_s: f64, get_weight: impl Fn(f64) -> f64) -> f64 {
        let bursts = self.bursts.iter().map(|burst| {
            (burst.transactions_per_second * burst.duration_s.min(run_s), burst.transaction_bytes)
        });
        let senders = self
            .named_senders
            .iter()
            .map(|sender| (sender.transactions_per_second * run_s, sender.transaction_bytes));
        let parts = bursts.chain(senders).chain([(self.transactions_per_second * run_s, None)]);
        parts.map(|(count, sizes)| count * get_weight(self.compute_mean_bytes(sizes))).sum()
    }

    /// Returns the greatest sum of `get_weight(mean payload size)` over the transactions of one second.
    pub fn estimate_peak_rate(&self, get_weight: impl Fn(f64) -> f64) -> f64 {
        let compute_rate = |rate: f64, sizes| rate * get_weight(self.compute_mean_bytes(sizes));
        let bursts = self
            .bursts
            .iter()
            .map(|burst| compute_rate(burst.transactions_per_second, burst.transaction_bytes));
        let senders = self
            .named_senders
            .iter()
            .map(|sender| compute_rate(sender.transactions_per_second, sender.transaction_bytes));
        bursts.fold(compute_rate(self.transactions_per_second, None), f64::max) + senders.sum::<f64>()
    }

    /// Returns the sum of `get_weight(mean payload size)` over the transactions of one second of `batches`. The estimates
    /// above omit those.
    pub fn compute_batch_rate(&self, get_weight: impl Fn(f64) -> f64) -> f64 {
        let rate = self.batches.as_ref().map_or(0.0, |batches| batches.transactions_per_second);
        rate * get_weight(self.compute_mean_bytes(None))
    }

    fn compute_mean_bytes(&self, sizes: Option<[usize; 2]>) -> f64 {
        sizes.unwrap_or(self.transaction_bytes).iter().sum::<usize>() as f64 / 2.0
    }
}

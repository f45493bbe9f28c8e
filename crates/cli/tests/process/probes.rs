//! Injects faults and load into a [`TestCluster`], and reads its metrics and logs.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    ops::RangeBounds,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::SystemTime,
};

use serde_json::{Value, json};
use tiercert_devnet::put_faults;
use tiercert_types::development::Faults;

use crate::support::{TestCluster, fetch_json, send_request, wait_for, wait_for_status};

pub const RESIDENT_BYTES: &str = "process_resident_memory_bytes";
pub const LARGE_PAYLOAD_BYTES: usize = 60_000;

pub fn get_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

pub fn open_request(api_url: &str, text: &str) -> TcpStream {
    let mut connection = TcpStream::connect(api_url.trim_start_matches("http://")).unwrap();
    connection.write_all(text.as_bytes()).unwrap();
    connection
}

/// Returns the whole response to a GET, with its headers.
pub fn fetch_text(api_url: &str, path: &str) -> Option<String> {
    let mut text = String::new();
    open_request(api_url, &format!("GET {path} HTTP/1.0\r\n\r\n")).read_to_string(&mut text).ok()?;
    Some(text)
}

/// Returns the value of the sample `series`, a metric's name with its labels.
pub fn fetch_metric(api_url: &str, series: &str) -> Option<f64> {
    let text = fetch_text(api_url, "/metrics")?;
    text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

/// Returns a transaction that differs from every other one. `payload_bytes` is at least 8.
pub fn create_unique_transaction(payload_bytes: usize) -> Value {
    static NEXT_NONCE: AtomicU64 = AtomicU64::new(0);
    let payload = format!("{:016x}{}", NEXT_NONCE.fetch_add(1, Relaxed), "5a".repeat(payload_bytes - 8));
    json!({"payload": payload, "expires_at_ms": get_time_ms() + 120_000})
}

impl TestCluster {
    pub fn set_faults(&self, index: u32, faults: &Faults) {
        wait_for("the confirmation of faults", || put_faults(&self.get_api_url(index), faults).then_some(()));
    }

    pub fn set_clock_offset(&self, index: u32, offset_s: i64) {
        self.set_faults(index, &Faults { clock_offset_us: offset_s * 1_000_000, ..Faults::default() });
    }

    /// Drops each message for which `is_blocked(sender, recipient)` holds, and removes all other faults.
    pub fn block_links(&self, is_blocked: impl Fn(u32, u32) -> bool) {
        let indices = self.processes.get_running_indices();
        for &sender in &indices {
            let peers = indices.iter().copied().filter(|&peer| peer != sender && is_blocked(sender, peer));
            self.set_faults(sender, &Faults { blocked_peers: peers.collect(), ..Faults::default() });
        }
    }

    /// Waits until validator `index` has saved `block_count` further blocks, and returns its saved height.
    pub fn wait_for_blocks(&self, index: u32, block_count: u64) -> u64 {
        let api_url = self.get_api_url(index);
        let height = wait_for_status(&api_url, |_| true).saved_height + block_count;
        wait_for_status(&api_url, |status| status.saved_height >= height).saved_height
    }

    /// Submits large transactions until validator `index` has accepted `total_bytes`.
    pub fn submit_bytes(&self, index: u32, total_bytes: usize) {
        let url = format!("{}/v1/transactions", self.get_api_url(index));
        for _ in 0..total_bytes.div_ceil(LARGE_PAYLOAD_BYTES) {
            let transaction = create_unique_transaction(LARGE_PAYLOAD_BYTES);
            wait_for("an accepted submission", || {
                (send_request(&url, Some(&transaction)).0 == 202).then_some(())
            });
        }
    }

    /// Returns the height of a saved block with at least `min_bytes` of payloads.
    pub fn save_large_block(&self, index: u32, min_bytes: usize) -> u64 {
        let api_url = self.get_api_url(index);
        let is_large = |height: &u64| {
            let header = &fetch_json(&format!("{api_url}/v1/finality/{height}"))["header"];
            header["transaction_count"].as_u64().unwrap() as usize * LARGE_PAYLOAD_BYTES >= min_bytes
        };
        wait_for("a large block", || {
            self.submit_bytes(index, 2 * min_bytes);
            (1..=self.wait_for_blocks(index, 1)).find(is_large)
        })
    }

    pub fn read_log(&self, index: u32) -> String {
        fs::read_to_string(&self.processes.get_layout().get_node(index).log).unwrap()
    }

    /// Returns the first line with `text` that a running validator logs. The manual must quote `text`.
    #[track_caller]
    pub fn wait_for_log_line(&self, text: &str) -> String {
        let manual = include_str!("../../../../docs/monitoring.md");
        assert!(manual.contains(&format!("| `{text}` |")), "docs/monitoring.md does not quote {text:?}");
        wait_for(&format!("a log line with {text:?}"), || {
            let mut logs = self.processes.get_running_indices().into_iter().map(|index| self.read_log(index));
            logs.find_map(|log| log.lines().find(|line| line.contains(text)).map(str::to_owned))
        })
    }

    /// Waits until a running validator has a value of `series` within `range`.
    #[track_caller]
    pub fn wait_for_metric(&self, series: &str, range: impl RangeBounds<f64>) {
        wait_for(series, || {
            let indices = self.processes.get_running_indices().into_iter();
            indices
                .filter_map(|index| fetch_metric(&self.get_api_url(index), series))
                .find(|value| range.contains(value))
        });
    }
}

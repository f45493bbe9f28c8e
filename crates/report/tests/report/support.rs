//! Synthetic runs. Their figures are invented, and serve only to exercise the report.

use serde_json::json;
use tiercert_report::{get_mode_name, results::*};
use tiercert_types::{development::CombineMode, get_threshold};

const DEADLINE_MS: f64 = 10_000.0;

/// Returns a run on one machine whose round `index` becomes full after `get_full_ms(index)`.
pub fn create_run(
    validators: usize,
    mode: CombineMode,
    seed: u64,
    round_count: u64,
    get_full_ms: impl Fn(u64) -> f64,
) -> Summary {
    let create_round = |index| {
        let full_ms = get_full_ms(index);
        let latencies_ms = [full_ms.min(480.0) * 0.9, full_ms, full_ms + 60.0];
        Round {
            slot: 20 + index,
            time_s: index as f64 / 2.0,
            height: Some(1 + index),
            is_missed: false,
            latency_ms: PerLevel::from_fn(|level| {
                Some(latencies_ms[level as usize]).filter(|&ms| ms <= DEADLINE_MS)
            }),
            late_full_ms: Some(full_ms).filter(|&ms| ms > DEADLINE_MS && ms < 90_000.0),
        }
    };
    let round_rows = Vec::from_iter((0..round_count).map(create_round));
    let timed_out = round_rows.iter().filter(|round| round.latency_ms.saved.is_none()).count() as u64;
    let (size, first_ms) = (validators as f64, get_full_ms(0));
    let stages = [
        ("received", 0.24),
        ("prepare_sent", 0.26),
        ("prepared", 0.55),
        ("commit_sent", 0.57),
        ("preliminary", 0.9),
        ("full", 1.0),
        ("store_sent", 1.02),
        ("saved", 1.15),
    ];
    let create_stage = |(name, fraction): (&str, f64)| {
        let times = Percentiles::compute([1.0, 1.1].map(|factor| Some(factor * fraction * first_ms)));
        Stage { name: name.into(), sample_count: 2, since_slot_ms: times, duration_ms: times }
    };
    let [cpu_cores, rss_mb, sent_mbit_s, disk_mb_s] =
        [0.01, 22.0, 2.4, 0.3].map(|base| Spread { mean: base * (1.0 + size / 5e3), max: base * 1.6 });
    let usage = Usage { validator_count: validators, cpu_cores, rss_mb, sent_mbit_s, disk_mb_s };
    let transaction_ms = round_rows.iter().map(|round| Some(round.latency_ms.full? + 400.0));
    Summary {
        name: "synthetic".into(),
        validators,
        threshold: get_threshold(validators),
        mode,
        build: Some(Build {
            version: "9.9.9".into(),
            commit: Some("1234abc".into()),
            executable_sha256: Default::default(),
        }),
        share_width: 4,
        serial_share_cost_ms: 5.1,
        floor_ms: 300.0,
        rounds: RoundCounts {
            scheduled: round_count,
            completed: round_count - timed_out,
            timed_out,
            missed_slots: 0,
        },
        latency_ms: PerLevel::from_fn(|level| {
            Percentiles::compute(round_rows.iter().map(|round| *round.latency_ms.get(level)))
        }),
        transactions: Transactions {
            scheduled: round_count,
            completed: round_count - timed_out,
            timed_out,
            latency_ms: Percentiles::compute(transaction_ms),
            ..Transactions::default()
        },
        combine: Combine {
            cpu_ms_per_block: size * if mode == CombineMode::Batch { 0.6 } else { 3.4 },
            ..Combine::default()
        },
        resources: Resources {
            cpu_cores: size * cpu_cores.mean,
            run_queue_wait_ms_per_validator_block: size / 40.0,
            sync_wait_ms: 1.0 + size / 100.0,
            per_validator: usage,
            per_combiner: usage,
            ..Resources::default()
        },
        stages: stages.map(create_stage).into(),
        layout: Layout {
            block_interval_ms: 500,
            deadline_ms: DEADLINE_MS as u64,
            regions: [("a", 2), ("b", 1), ("c", 0)]
                .map(|(name, extra)| (name.into(), (validators + extra) / 3))
                .into(),
            links: [("a", "b", 20.0), ("a", "c", 80.0), ("b", "c", 150.0)]
                .map(|(a, b, ms)| (a.into(), b.into(), ms))
                .into(),
            is_delay_injected: true,
            ..Layout::default()
        },
        hosts: vec![HostSummary {
            validator_count: validators,
            hardware: Hardware {
                cpu_model: "Test CPU".into(),
                core_count: 32,
                memory_mb: 128_000,
                kernel: String::new(),
            },
            serial_share_cost_ms: 5.1,
            cpu_utilization: size / 1500.0,
            ..HostSummary::default()
        }],
        scenario: json!({
            "name": "synthetic",
            "validators": validators,
            "seed": seed,
            "combine": { "mode": get_mode_name(mode), "share_cost_ms": 5.0 },
            "load": { "transactions_per_second": 1000, "subscribers": 100 },
            "faults": [],
        }),
        round_rows,
        ..Summary::default()
    }
}

/// Returns a sweep in which `serial` falls behind from 250 validators on.
pub fn create_sweep(repeat_count: u64, round_count: u64) -> Vec<Summary> {
    let mut runs = Vec::new();
    for validators in [10, 50, 100, 250, 500, 750, 1000] {
        for (mode, share_ms) in
            [(CombineMode::Batch, 0.08), (CombineMode::Individual, 0.3), (CombineMode::Serial, 3.4)]
        {
            let combine_ms = validators as f64 * share_ms;
            runs.extend((1..=repeat_count).map(|seed| {
                create_run(validators, mode, seed, round_count, |index| {
                    let noise_ms = ((index * index * 7 + seed * 13) % 41 * (2 + seed % 3)) as f64 / 3.0;
                    320.0 + combine_ms + noise_ms + (combine_ms - 500.0).max(0.0) * index as f64
                })
            }));
        }
    }
    runs
}

//! The limits of a scenario's `[expect]` table, in words.

use maud::Markup;

use super::components::render_table;
use crate::{
    format::{format_latency, format_number},
    results::{Expectation, Summary},
};

/// Returns what `key` limits. A key of a later version stands for itself.
fn describe_subject(key: &str) -> String {
    if let Some(key) = key.strip_prefix("settled.") {
        return format!("{}, once settled", describe_subject(key));
    }
    if let Some(name) = key.strip_prefix("min_completed_sender_fraction.") {
        return format!("the completed transactions of the sender “{name}”");
    }
    let subject = match key {
        "max_round_ms" => "the slowest round",
        "max_full_p50_ms" => "the median round",
        "max_full_p99_ms" => "the p99 of the rounds",
        "max_timeouts" => "the rounds that timed out",
        "no_missed_slot_after_s" => "the time of the last missed slot",
        "max_missed_slots" | "max_missed_slot_fraction" => "the missed slots",
        "max_recovery_s" => "the recovery from a lost quorum",
        "max_catch_up_s" => "the catch-up after a fault",
        "min_catch_up_rate" => "the blocks that a catch-up gains in a slot",
        "max_backlog" => "the blocks that await their full certificates",
        "max_honest_blamed" => "the correct validators that were blamed",
        "max_transaction_p99_ms" => "the p99 of the transactions",
        "max_success_p99_ms" => "the p99 until a proof of success",
        "max_batch_p99_ms" => "the p99 of the batched transactions",
        "max_refusal_p99_ms" => "the p99 until a refusal",
        "min_completed_transaction_fraction" => "the completed transactions",
        "min_completed_batch_fraction" => "the completed batched transactions",
        "max_failed_transactions" => "the transactions that failed without an overload",
        "max_subscriber_p99_ms" => "the p99 of the subscribers' rounds",
        "max_subscriber_timeouts" => "the subscribers' rounds that timed out",
        "max_p99_ratio" => "the p99 of the rounds, relative to that before the fault",
        "max_time_to_normal_s" => "the time until rounds are normal again",
        "min_throughput_mbit_s" => "the throughput",
        "min_throughput_fraction" => "the throughput, relative to the best of the warm-up",
        "max_first_saved_block_s" => "the time until the first saved block",
        "max_mean_cpu_ms_per_block" => "a validator's CPU time for a block",
        "max_busiest_cpu_ms_per_block" => "the busiest validator's CPU time for a block",
        "max_messages_per_block" => "a validator's messages for a block",
        "max_handshakes_per_block" => "a validator's handshakes for a block",
        "max_signature_checks_per_block" => "a validator's signature checks for a block",
        "max_activation_s" => "the duration of a change",
        "max_validator_rss_mb" => "a validator's memory",
        "max_disk_growth_ratio" => "the growth factor of a validator's disk",
        "max_rss_growth_ratio" => "the growth factor of a validator's memory",
        key => key,
    };
    subject.into()
}

/// The unit is a word of `key`, before any name of a sender.
fn format_value(key: &str, value: f64) -> String {
    let name = key.trim_start_matches("settled.").split('.').next().unwrap_or(key);
    match name.split('_').rfind(|word| ["ms", "s", "mb", "fraction"].contains(word)) {
        Some("ms") => format_latency(value),
        Some("s") if name.ends_with("mbit_s") => format!("{} Mbit/s", format_number(value)),
        Some("s") => format!("{} s", format_number(value)),
        Some("mb") => format!("{} MB", format_number(value)),
        // More digits than elsewhere, so that a few failures do not round to 100%.
        Some(_) => format!("{}%", ((value * 1e9).round() / 1e3).floor() / 1e4),
        None => format_number(value),
    }
}

/// Returns the subject, the allowed value and the measured one.
fn describe_limit(Expectation { key, limit, measured, .. }: &Expectation) -> [String; 3] {
    let bound = if key.trim_start_matches("settled.").starts_with("min_") { "at least" } else { "at most" };
    [
        describe_subject(key),
        format!("{bound} {}", format_value(key, *limit)),
        measured.map_or("a timeout or not observed".into(), |value| format_value(key, value)),
    ]
}

/// Returns one clause for each limit that `run` has missed.
pub fn describe_missed_limits(run: &Summary) -> String {
    let clauses = run.expectations.iter().filter(|limit| !limit.is_met).map(|limit| {
        let [subject, allowed, measured] = describe_limit(limit);
        format!("{subject}: {measured}, allowed {allowed}")
    });
    Vec::from_iter(clauses).join("; ")
}

pub fn render_limits(run: &Summary) -> Markup {
    let rows = run.expectations.iter().map(|limit| {
        let result = if limit.is_met { "met" } else { "missed" };
        describe_limit(limit).into_iter().chain([result.into()]).collect()
    });
    render_table(&["Limit on", "Allowed", "Measured", "Result"], rows)
}

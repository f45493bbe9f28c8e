//! The outcomes, latencies and throughput of transactions.
//!
//! Transactions come from the schedule, never from what was observed, so one without an outcome is a timeout.

use std::collections::{BTreeMap, HashMap};

use tiercert_report::results::{Executions, Percentiles, Transactions};
use tiercert_types::SUCCESS_CODE;

use super::ranking::compute_p99_without_timeouts;
use crate::{
    history::{Event, Outcome, Refusal},
    recording::{RecordedTransaction, Recording},
    time::{convert_to_ms, convert_to_us},
};

pub(super) struct TransactionAnalysis<'a> {
    recording: &'a Recording,
    /// Those of the warm-up included.
    transactions: &'a [RecordedTransaction],
    /// By host and ordinal.
    refusals: HashMap<(usize, u64), &'a Refusal>,
}

impl<'a> TransactionAnalysis<'a> {
    pub fn new(recording: &'a Recording) -> Self {
        let refusals = recording.iter_events().filter_map(|(host, event)| match event {
            Event::Refusal(refusal) if !refusal.is_duplicate => Some(((host, refusal.ordinal), &**refusal)),
            _ => None,
        });
        Self { recording, transactions: recording.get_transactions(), refusals: refusals.collect() }
    }

    pub fn summarize_all(&self) -> Transactions {
        self.summarize_transactions(self.transactions.iter())
    }

    pub fn count_probes(&self) -> usize {
        let window_us = 0..convert_to_us(self.recording.plan.scenario.duration_s);
        let is_measured =
            |event: &Event| matches!(event, Event::Accepted(own) if window_us.contains(&own.sent_us));
        self.recording.iter_events().filter(|(_, event)| is_measured(event)).count()
    }

    /// Returns `None` without an application.
    pub fn summarize_executions(&self) -> Option<Executions> {
        let scenario = &self.recording.plan.scenario;
        scenario.application.as_ref()?;
        let results = self.recording.iter_events().filter_map(|(host, event)| match *event {
            Event::Executed(ordinal, latency, code) => {
                Some(((host, ordinal), (f64::from(latency) / 10.0, code)))
            }
            _ => None,
        });
        let results =
            HashMap::<_, _>::from_iter(results.filter(|(_, (ms, _))| *ms <= scenario.deadline_ms as f64));
        let measured = self.transactions.iter().filter(|transaction| transaction.time_us >= 0);
        let measured = measured.map(|transaction| results.get(&(transaction.host, transaction.ordinal)));
        let latencies = measured
            .clone()
            .map(|result| result.filter(|(_, code)| *code == SUCCESS_CODE).map(|&(ms, _)| ms));
        let succeeded = latencies.clone().flatten().count() as u64;
        let failed = measured.flatten().count() as u64 - succeeded;
        Some(Executions { succeeded, failed, latency_ms: Percentiles::compute(latencies) })
    }

    pub fn summarize_from(&self, start_s: f64) -> Transactions {
        self.summarize_transactions(
            self.transactions.iter().filter(|transaction| transaction.time_us >= convert_to_us(start_s)),
        )
    }

    pub fn summarize_named_senders(&self) -> BTreeMap<String, Transactions> {
        let senders = (0..).zip(&self.recording.plan.scenario.load.named_senders);
        let summaries = senders.map(|(index, sender)| {
            let own = self.transactions.iter().filter(|transaction| transaction.named_sender == Some(index));
            (sender.name.clone(), self.summarize_transactions(own))
        });
        summaries.collect()
    }

    /// Returns the p99 time to refusal of the measured transactions that did not complete, with timeouts last.
    pub fn compute_refusal_p99_ms(&self) -> Option<f64> {
        let measured = self.transactions.iter().filter(|transaction| transaction.time_us >= 0);
        let incomplete = measured.filter(|transaction| self.get_latency_ms(transaction).is_none());
        Percentiles::compute(incomplete.map(|transaction| self.get_refusal_ms(transaction))).p99
    }

    fn get_refusal_ms(&self, transaction: &RecordedTransaction) -> Option<f64> {
        let refusal = self.refusals.get(&(transaction.host, transaction.ordinal))?;
        let is_refused = transaction.outcome == Some(Outcome::Refused);
        is_refused.then(|| convert_to_ms(refusal.time_us.saturating_sub(transaction.time_us)))
    }

    fn get_latency_ms(&self, transaction: &RecordedTransaction) -> Option<f64> {
        let Outcome::Proven(latency, ..) = transaction.outcome? else { return None };
        Some(f64::from(latency) / 10.0).filter(|&ms| ms <= self.recording.plan.scenario.deadline_ms as f64)
    }

    /// Returns the rate of the payload whose proofs arrived in the `duration_s` from `start_s` on.
    fn compute_throughput_mbit_s<'b>(
        &self,
        transactions: impl Iterator<Item = &'b RecordedTransaction>,
        start_s: f64,
        duration_s: f64,
    ) -> f64 {
        let window_us = convert_to_us(start_s)..convert_to_us(start_s + duration_s);
        let proven = transactions.filter(|transaction| {
            let latency_us =
                self.get_latency_ms(transaction).map(|latency_ms| convert_to_us(latency_ms / 1e3));
            latency_us.is_some_and(|latency_us| window_us.contains(&(transaction.time_us + latency_us)))
        });
        proven.map(|transaction| u64::from(transaction.payload_bytes)).sum::<u64>() as f64 * 8e-6 / duration_s
    }

    fn summarize_transactions<'b>(
        &self,
        all: impl Iterator<Item = &'b RecordedTransaction> + Clone,
    ) -> Transactions {
        let scenario = &self.recording.plan.scenario;
        let measured = all.clone().filter(|transaction| transaction.time_us >= 0);
        let latencies = measured.clone().map(|transaction| self.get_latency_ms(transaction));
        let (mut refusal_reasons, mut refusal_times) = (BTreeMap::new(), Vec::new());
        for transaction in
            measured.clone().filter(|transaction| transaction.outcome == Some(Outcome::Refused))
        {
            let refusal = self.refusals.get(&(transaction.host, transaction.ordinal));
            let reason = refusal.map_or("unrecorded", |refusal| refusal.get_main_reason());
            *refusal_reasons.entry(reason.to_owned()).or_default() += 1;
            refusal_times.push(self.get_refusal_ms(transaction));
        }
        let [scheduled, completed, refused] =
            [measured.clone().count(), latencies.clone().flatten().count(), refusal_times.len()]
                .map(|count| count as u64);
        let references = scenario.load.bursts.iter().filter(|burst| burst.is_in_warmup());
        Transactions {
            scheduled,
            completed,
            refused,
            refusal_reasons,
            timed_out: scheduled - completed - refused,
            latency_ms: Percentiles::compute(latencies.clone()),
            p99_without_timeouts_ms: compute_p99_without_timeouts(latencies),
            duplicates: measured.filter(|transaction| transaction.has_duplicate).count() as u64,
            refusal_ms: Percentiles::compute(refusal_times),
            throughput_mbit_s: Some(self.compute_throughput_mbit_s(all.clone(), 0.0, scenario.duration_s)),
            best_warmup_throughput_mbit_s: references
                .map(|burst| self.compute_throughput_mbit_s(all.clone(), burst.at_s, burst.duration_s))
                .reduce(f64::max),
        }
    }
}

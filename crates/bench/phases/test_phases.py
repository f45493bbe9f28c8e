"""Tests the reduction of samples and the report, with constructed times."""

import contextlib
import io
import os
import unittest

import record
import report

SLOT = 10
# For each validator, its region and the time in ms of each of `record.STAGES`. Validator 0 proposes.
VALIDATORS = [
    ("a", [1, 2, 4, 230, 233, 330, 350, 352, 400]),
    ("a", [5, 8, 11, 234, 239, 332, 352, 354, 402]),
    ("b", [103, 110, 116, 125, 128, 345, 375, 377, 420]),
    ("b", [107, 119, 140, 141, 143, 348, 379, 381, 425]),
]


def build_host(host, region):
    def build_validator(index, times_ms):
        stages = [[10 * time_ms, *[0] * len(record.THREAD_COUNTERS)] for time_ms in times_ms]
        return {"index": index, "region": region, "rows": [[SLOT, 0, stages]]}

    links = [{"between": ["a", "b"], "delay_ms": 100}]
    return {
        "host": host,
        "hardware": {"core_count": 1},
        "scenario": {"validators": len(VALIDATORS), "block_interval_ms": 500, "network": {"links": links}},
        "slots": [SLOT],
        "stages": record.STAGES,
        "thread_counters": record.THREAD_COUNTERS,
        "sample_interval_ms": 10,
        "pauses": [],
        "roles": [[SLOT, {role: [0] for role in report.ROLES}]],
        "counters": {"user_ms": [2] * 50, "steal_ms": [3] * 50, "idle_ms": [5] * 50},
        "validators": [
            build_validator(index, entry[1]) for index, entry in enumerate(VALIDATORS) if entry[0] == region
        ],
    }


class ReportTest(unittest.TestCase):
    def setUp(self):
        self.recorded_run = report.Run([build_host(0, "a"), build_host(1, "b")])

    def test_floor_needs_a_vote_from_the_other_region(self):
        floors_ms = self.recorded_run.compute_floors_ms("a")
        self.assertEqual(floors_ms["prepared"], {"a": 200, "b": 100})
        self.assertEqual(floors_ms["full"], {"a": 200, "b": 300})

    def test_critical_path_follows_the_last_needed_votes_and_sums_to_the_round(self):
        region, steps = report.trace_critical_path(self.recorded_run, SLOT)
        self.assertEqual(region, "b")
        # Region b needs the commit vote of validator 0, and region a needs the prepare vote of validator 2.
        self.assertEqual(list(steps.values()), [1, 100, 2, 0, 7, 6, 100, 14, 0, 3, 100, 12, 30, 2, 377])
        self.assertEqual(steps.pop("total"), sum(steps.values()))

    def test_critical_path_is_absent_without_the_traces_of_a_quorum(self):
        del self.recorded_run.rounds[SLOT][1:3]
        self.assertIsNone(report.trace_critical_path(self.recorded_run, SLOT))

    def test_usage_covers_only_the_intervals_between_adjacent_stages(self):
        for trace in self.recorded_run.rounds[SLOT][2:]:
            del trace.times_ms["proposal"]
        with contextlib.redirect_stdout(io.StringIO()) as output:
            report.print_host_usage(self.recorded_run)
        self.assertIn("| slot to 90% full | 379 | 20 | 0.0 | 0.0 | 30 | 0.0 | 50 |", output.getvalue())
        self.assertNotIn("slot to received", output.getvalue())


class RecordTest(unittest.TestCase):
    def setUp(self):
        self.sampler = record.Sampler([{"index": 7, "pid": os.getpid()}], os.getpid())

    def test_counters_are_interpolated_at_each_stage_and_survive_the_end_of_a_thread(self):
        self.sampler.times_us = [0, 10_000, 20_000]
        self.sampler.thread_samples = [b"1000000 0 1\n", b"5000000 2000000 2\n", b"0 0 0\n"]
        series = self.sampler.parse_thread_counters()[7]
        traces = {SLOT: {"proposer": 3, "proposal_us": 5000, "full_us": 15_000}}
        [[slot, proposer, stages]] = record.reduce_validator(self.sampler, series, traces, lambda _slot: 0)
        self.assertEqual((slot, proposer), (SLOT, 3))
        reached = {name: values[:3] for name, values in zip(record.STAGES, stages, strict=True) if values}
        self.assertEqual(reached, {"proposal": [50, 20, 10], "full": [150, 40, 20]})

    def test_counters_of_this_kernel_are_parsed(self):
        self.sampler.take_sample()
        self.assertGreater(record.parse_host_counters(*self.sampler.host_samples[0])["user_us"], 0)

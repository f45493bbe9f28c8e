#!/usr/bin/env python3
"""Prints where the time of a round goes, as Markdown tables.

    report.py FILE...

`record.py` wrote the files, on all hosts of one run. Times are in ms from the slot, by the clock of host 0.
A validator that was halted lacks its last traces. That can make a step of the critical path negative.
"""

import bisect
import itertools
import json
import lzma
import math
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean, median

ROLES = ["aggregators", "combiners", "mergers", "relays"]
CPU_STATES = ["user_ms", "system_ms", "interrupt_ms", "steal_ms", "iowait_ms", "idle_ms"]
# The stages whose order is fixed. The others are votes, which a validator may cast after their certificate.
ORDERED_STAGES = ["proposal", "received", "prepared", "preliminary", "full", "saved"]
SLOW_ROUND_COUNT = 6


@dataclass
class Trace:
    """One block at one validator."""

    validator: int
    host: int
    region: str
    times_ms: dict
    # By stage, the increase of each thread counter since the slot.
    counters_ms: dict


def compute_percentile(values, fraction):
    return sorted(values)[max(math.ceil(len(values) * fraction), 1) - 1]


def list_times(traces, stage, region=None):
    return [trace.times_ms[stage] for trace in traces if stage in trace.times_ms and region in (None, trace.region)]


def print_table(title, header, rows):
    def format_cell(cell):
        return f"{cell:,.{0 if abs(cell) >= 20 else 1}f}" if isinstance(cell, float) else str(cell)

    print(f"\n## {title}\n")
    for row in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(map(format_cell, row)) + " |")


class Run:
    def __init__(self, hosts):
        self.hosts = {host["host"]: host for host in sorted(hosts, key=lambda host: host["host"])}
        self.scenario, self.first_slot = hosts[0]["scenario"], min(hosts[0]["slots"], default=0)
        self.interval_ms, self.threshold = self.scenario["block_interval_ms"], self.compute_threshold()
        self.regions, self.proposers, self.rounds = {}, {}, defaultdict(list)
        for host in hosts:
            host["totals"] = {name: [0, *itertools.accumulate(values)] for name, values in host["counters"].items()}
            for validator in host["validators"]:
                self.add_validator(host, validator)
        self.rounds = {
            slot: traces
            for slot, traces in sorted(self.rounds.items())
            if self.proposers[slot] in self.regions and list_times(traces, "full")
        }
        self.stages = [
            stage for stage in hosts[0]["stages"] if any(list_times(traces, stage) for traces in self.rounds.values())
        ]
        self.region_names = sorted(set(self.regions.values()))
        self.delays_ms = self.compute_delays_ms()
        self.roles = sorted((sample for host in hosts for sample in host["roles"]), key=lambda sample: sample[0])

    def compute_threshold(self):
        return self.scenario["validators"] - (self.scenario["validators"] - 1) // 3

    def add_validator(self, host, validator):
        self.regions[validator["index"]] = validator["region"]
        for slot, proposer, stages in validator["rows"]:
            reached = {
                stage: [value / 10 for value in values]
                for stage, values in zip(host["stages"], stages, strict=True)
                if values
            }
            times_ms = {stage: values[0] for stage, values in reached.items()}
            counters_ms = {stage: values[1:] for stage, values in reached.items()}
            self.proposers[slot] = proposer
            self.rounds[slot].append(
                Trace(validator["index"], host["host"], validator["region"], times_ms, counters_ms)
            )

    def compute_delays_ms(self):
        """Returns the one-way delay of the shortest path between each two regions."""
        names = self.region_names
        delays_ms = {(source, target): 0.0 if source == target else math.inf for source in names for target in names}
        for link in self.scenario["network"]["links"]:
            source, target = link["between"]
            delays_ms[source, target] = delays_ms[target, source] = float(link["delay_ms"])
        delays_ms = {pair: 0.0 if delay_ms == math.inf else delay_ms for pair, delay_ms in delays_ms.items()}
        for transit, source, target in itertools.product(names, repeat=3):
            delays_ms[source, target] = min(
                delays_ms[source, target], delays_ms[source, transit] + delays_ms[transit, target]
            )
        return delays_ms

    def compute_floors_ms(self, proposer_region):
        """Returns by stage and region the time that the network alone needs."""

        def compute_quorum_times_ms(vote_times_ms):
            def list_arrivals_ms(target):
                return sorted(
                    vote_times_ms[source] + self.delays_ms[source, target] for source in self.regions.values()
                )

            return {target: list_arrivals_ms(target)[: self.threshold][-1] for target in self.region_names}

        received = {region: self.delays_ms[proposer_region, region] for region in self.region_names}
        prepared = compute_quorum_times_ms(received)
        final = compute_quorum_times_ms(prepared)
        floors_ms = dict.fromkeys(["proposal", "received", "prepare_sent"], received)
        return (
            floors_ms
            | dict.fromkeys(["prepared", "commit_sent"], prepared)
            | dict.fromkeys(["preliminary", "full", "store_sent"], final)
        )

    def sum_counters(self, host, slot, start_ms, end_ms):
        """Returns the increase of each counter of `host` between two times after `slot`."""

        def interpolate_total(totals, time_ms):
            position = ((slot - self.first_slot) * self.interval_ms + time_ms) / self.hosts[host]["sample_interval_ms"]
            position = min(max(position, 0), len(totals) - 1)
            index = min(int(position), len(totals) - 2)
            return totals[index] + (position - index) * (totals[index + 1] - totals[index])

        totals = self.hosts[host]["totals"].items()
        sums = {
            name: interpolate_total(values, end_ms) - interpolate_total(values, start_ms) for name, values in totals
        }
        return sums | {
            "span_ms": end_ms - start_ms,
            "core_ms": (end_ms - start_ms) * self.hosts[host]["hardware"]["core_count"],
        }

    def get_roles(self, slot):
        """Returns the roles in the sample that is nearest to the middle of `slot`."""
        index = bisect.bisect(self.roles, slot + 0.5, key=lambda sample: sample[0])
        return min(self.roles[max(index - 1, 0) : index + 1], key=lambda sample: abs(sample[0] - slot - 0.5))[1]


def print_stages(run):
    floors_ms = {region: run.compute_floors_ms(region) for region in run.region_names}
    rows = []
    for stage in run.stages:
        rounds = [(slot, times) for slot, traces in run.rounds.items() if (times := list_times(traces, stage))]
        columns = [[compute_percentile(times, fraction) for _, times in rounds] for fraction in (0.5, 0.9, 1)]
        floors = [floors_ms[run.regions[run.proposers[slot]]].get(stage) for slot, _ in rounds]
        floor_ms = median(max(floor.values()) for floor in floors) if floors[0] else ""
        counts = round(median(len(times) for _, times in rounds))
        rows.append(
            [stage, counts, floor_ms, *map(median, columns), *(compute_percentile(column, 0.99) for column in columns)]
        )
    header = ["Stage", "Validators", "Floor of the last", "Half", "90%", "Last", "Half, p99", "90%, p99", "Last, p99"]
    print_table("When the validators reached each stage: the median round, and the slowest 1%", header, rows)
    rows = []
    for source, target in itertools.product(run.region_names, repeat=2):
        traces = [
            trace
            for slot, traces in run.rounds.items()
            if run.regions[run.proposers[slot]] == source
            for trace in traces
        ]
        cells = []
        for stage in run.stages:
            times, floor = list_times(traces, stage, target), floors_ms[source].get(stage)
            cells.append((f"{median(times):.0f}" if times else "") + (f" ({floor[target]:.0f})" if floor else ""))
        rows.append([source, target, *cells])
    print_table("The median by region, with the network floor", ["Proposer", "Region", *run.stages], rows)


def trace_critical_path(run, slot):
    """Follows the full certificate of the slowest region back to the slot. Returns that region and the duration of each
    step, or None if a quorum of the votes has no trace."""
    traces, steps = run.rounds[slot], {}

    def get_first_ms(stage, region):
        return min(list_times(traces, stage, region))

    def add_vote_steps(vote, vote_stage, cause_stage, certificate_stage, region):
        """Adds the steps from the last vote that the quorum in `region` needed, and returns that vote's trace."""
        votes = [trace for trace in traces if vote_stage in trace.times_ms and cause_stage in trace.times_ms]
        votes.sort(key=lambda trace: trace.times_ms[vote_stage] + run.delays_ms[trace.region, region])
        voter = votes[run.threshold - 1]
        sent_ms, delay_ms = voter.times_ms[vote_stage], run.delays_ms[voter.region, region]
        steps[f"{vote} votes: aggregation"] = get_first_ms(certificate_stage, region) - delay_ms - sent_ms
        steps[f"{vote} votes: network floor"] = delay_ms
        steps[f"{vote} vote: sync"] = sent_ms - voter.times_ms[cause_stage]
        return voter

    try:
        end_ms, region = max((median(list_times(traces, "full", region)), region) for region in run.region_names)
        steps["full certificate: to half of the region"] = end_ms - get_first_ms("full", region)
        steps["shares: check and merge"] = get_first_ms("full", region) - get_first_ms("preliminary", region)
        voter = add_vote_steps("commit", "commit_sent", "prepared", "preliminary", region)
        steps["prepare proof: within the region"] = voter.times_ms["prepared"] - get_first_ms("prepared", voter.region)
        voter = add_vote_steps("prepare", "prepare_sent", "received", "prepared", voter.region)
        first_stage, proposer_region = run.stages[0], run.regions[run.proposers[slot]]
        steps["body: completion and validation"] = voter.times_ms["received"] - voter.times_ms[first_stage]
        steps["proposal: within the region"] = voter.times_ms[first_stage] - get_first_ms(first_stage, voter.region)
        delay_ms, start_ms = run.delays_ms[proposer_region, voter.region], get_first_ms(first_stage, proposer_region)
        steps["proposal: sealing, upload and transit"] = get_first_ms(first_stage, voter.region) - delay_ms - start_ms
        steps["proposal: network floor"] = delay_ms
        steps["proposer: start after the slot"] = start_ms
    except (IndexError, KeyError, ValueError):
        return None
    return region, dict(reversed(steps.items())) | {"total": end_ms}


def print_critical_path(run):
    paths = {slot: path for slot in run.rounds if (path := trace_critical_path(run, slot))}
    if not paths:
        return
    slow_slots = sorted(paths, key=lambda slot: -paths[slot][1]["total"])[:SLOW_ROUND_COUNT]
    rows = []
    for name in paths[slow_slots[0]][1]:
        durations = [steps[name] for _, steps in paths.values()]
        statistics = [fmean(durations), median(durations), compute_percentile(durations, 0.9)]
        rows.append([name, *statistics, *(paths[slot][1][name] for slot in slow_slots)])
    labels = [
        f"Round {slot - run.first_slot}, {run.regions[run.proposers[slot]]} to {paths[slot][0]}" for slot in slow_slots
    ]
    print_table(
        f"The critical path in {len(paths)} rounds, and in the slowest",
        ["Step", "Mean", "Median", "p90", *labels],
        rows,
    )


def split_tail(traces, fraction):
    """Returns the traces up to `fraction` of those at level full, and the later ones."""
    ordered = sorted((trace for trace in traces if "full" in trace.times_ms), key=lambda trace: trace.times_ms["full"])
    count = math.ceil(len(ordered) * fraction)
    return ordered[:count], ordered[count:]


def print_thread_times(run, title, traces):
    names = next(iter(run.hosts.values()))["thread_counters"]
    rows = []
    for start, end in [*itertools.pairwise([None, *run.stages]), (None, "full")]:
        selected = [trace for trace in traces if end in trace.times_ms and (start is None or start in trace.times_ms)]
        if not selected:
            continue
        duration_ms = fmean(trace.times_ms[end] - trace.times_ms.get(start, 0) for trace in selected)
        zeros = [0] * len(names)
        counters_ms = [
            fmean(trace.counters_ms[end][index] - trace.counters_ms.get(start, zeros)[index] for trace in selected)
            for index in range(len(names))
        ]
        rows.append([f"{start or 'slot'} to {end}", duration_ms, *counters_ms, duration_ms - sum(counters_ms[:2])])
    labels = [name.removesuffix("_us").replace("_", " ") for name in names]
    print_table(title, ["Interval", "Mean", *labels, "protocol thread blocked"], rows)


USAGE_HEADER = [
    *(f"{state.removesuffix('_ms')} %" for state in CPU_STATES),
    "harness %",
    "Threads in run queues",
    "CPU pressure %",
    "I/O pressure %",
    "Sent Mbit/s",
    "Retransmitted %",
]


def summarize_usage(samples):
    """Returns the cells below USAGE_HEADER."""
    totals = Counter()
    for sample in samples:
        totals.update(sample)
    state_ms, span_ms = sum(totals[state] for state in CPU_STATES) or 1, totals["span_ms"] or 1
    return [
        *(100 * totals[state] / state_ms for state in CPU_STATES),
        100 * totals["harness_cpu_ms"] / (totals["core_ms"] or 1),
        sum(value for name, value in totals.items() if name.endswith("run_queue_ms")) / span_ms,
        100 * totals["cpu_pressure_ms"] / span_ms,
        100 * totals["io_pressure_ms"] / span_ms,
        8 * totals["sent_kb"] / span_ms,
        f"{100 * totals['tcp_retransmissions'] / (totals['tcp_segments'] or 1):.2f}",
    ]


def group_traces(traces, field):
    groups = defaultdict(list)
    for trace in traces:
        groups[getattr(trace, field)].append(trace)
    return groups


def print_host_usage(run):
    samples, stages = defaultdict(list), [stage for stage in ORDERED_STAGES if stage in run.stages]
    for slot, traces in run.rounds.items():
        full_ms = compute_percentile(list_times(traces, "full"), 0.9)
        for host, local_traces in group_traces(traces, "host").items():
            medians_ms = {stage: median(times) for stage in stages if (times := list_times(local_traces, stage))}
            medians_ms["slot"] = 0
            for start, end in itertools.pairwise(["slot", *stages]):
                if start in medians_ms and end in medians_ms:
                    start_ms, end_ms = medians_ms[start], max(medians_ms[start], medians_ms[end])
                    samples[f"{start} to {end}"].append(run.sum_counters(host, slot, start_ms, end_ms))
            samples["slot to 90% full"].append(run.sum_counters(host, slot, 0, full_ms))
    rows = [
        [name, fmean(sample["span_ms"] for sample in group), *summarize_usage(group)] for name, group in samples.items()
    ]
    print_table("A host's time, between the median stages of its validators", ["Interval", "Mean", *USAGE_HEADER], rows)


def print_tail(run):
    """Region decides the order at first, so the other causes are counted among the last tenth of each region."""
    totals, in_tail, lasts, lateness_ms, usages = Counter(), Counter(), Counter(), defaultdict(list), defaultdict(list)
    tail_traces, host_rounds = [], []
    for slot, traces in run.rounds.items():
        assignment = run.get_roles(slot)
        roles = {role: set(assignment[role]) for role in ROLES}
        head, tail = split_tail(traces, 0.9)
        totals.update(f"region {trace.region}" for trace in head + tail)
        in_tail.update(f"region {trace.region}" for trace in tail)
        for regional_traces in group_traces(head + tail, "region").values():
            median_ms, (head, tail) = median(list_times(regional_traces, "full")), split_tail(regional_traces, 0.9)
            tail_traces += tail
            for position, trace in enumerate(head + tail):
                keys = [trace.host, *([role for role in ROLES if trace.validator in roles[role]] or ["no role"])]
                totals.update(keys)
                in_tail.update(keys if position >= len(head) else [])
                lasts.update(keys if position == len(regional_traces) - 1 else [])
                for key in keys:
                    lateness_ms[key].append(trace.times_ms["full"] - median_ms)
            for host, local_traces in group_traces(regional_traces, "host").items():
                usage = run.sum_counters(host, slot, 0, run.interval_ms)
                usages[host].append(usage)
                host_rounds.append((max(list_times(local_traces, "full")) - median_ms, usage))

    def describe_lateness(key):
        values = lateness_ms.get(key)
        details = [lasts[key], median(values), compute_percentile(values, 0.99)] if values else ["", "", ""]
        return [100 * in_tail[key] / totals[key], *details]

    header = ["In the last 10%, %", "Times last", "Median after the region's", "p99 after it"]
    keys = [key for key in [*(f"region {name}" for name in run.region_names), *ROLES, "no role"] if totals[key]]
    print_table(
        "The last at level full, by region and by role",
        ["Group", *header],
        [[key, *describe_lateness(key)] for key in keys],
    )
    rows = []
    for index in sorted(usages, key=lambda index: -in_tail[index] / totals[index]):
        host = run.hosts[index]
        pause_ms = max((duration_ms for _, duration_ms in host["pauses"]), default=0)
        rows.append(
            [
                index,
                host["validators"][0]["region"],
                *describe_lateness(index),
                *summarize_usage(usages[index]),
                pause_ms,
            ]
        )
    print_table("The same by host", ["Host", "Region", *header, *USAGE_HEADER, "Longest pause"], rows)
    host_rounds.sort(key=lambda entry: entry[0])
    rows = []
    for start, end in itertools.pairwise([0, 50, 90, 99, 100]):
        if group := host_rounds[len(host_rounds) * start // 100 : len(host_rounds) * end // 100]:
            rows.append(
                [f"{start} to {end}", fmean(entry[0] for entry in group), *summarize_usage(entry[1] for entry in group)]
            )
    title = "Each host in each slot, by how long after its region's median its last validator was full"
    print_table(title, ["Percentiles", "Mean", *USAGE_HEADER], rows)
    print_thread_times(run, "A validator's threads, in the last 10% of its region", tail_traces)


def main():
    if len(sys.argv) < 2 or sys.argv[1].startswith("-"):
        sys.exit(__doc__)
    hosts = [json.loads(lzma.decompress(Path(path).read_bytes())) for path in sys.argv[1:]]
    run = Run(hosts)
    if not run.rounds:
        sys.exit("error: the files have no full block")
    print(
        f"{len(hosts)} hosts, {len(run.regions)} of {run.scenario['validators']} validators,",
        f"full blocks in {len(run.rounds)} of {len(hosts[0]['slots'])} slots.",
        f"The recorder used up to {max(host['recorder_cores'] for host in hosts):.2f} cores on a host.",
    )
    print_stages(run)
    print_critical_path(run)
    head_traces = [trace for traces in run.rounds.values() for trace in split_tail(traces, 0.9)[0]]
    print_thread_times(run, "A validator's threads, in the first 90% at level full", head_traces)
    print_host_usage(run)
    print_tail(run)


if __name__ == "__main__":
    main()

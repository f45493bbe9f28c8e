#!/usr/bin/env python3
"""Runs one host's `tiercert bench run`, and records where each round's time goes on that host.

    record.py OUTPUT_FILE tiercert bench run SCENARIO --out DIRECTORY [OPTIONS]

It fetches the block traces of all local validators, and samples the kernel's counters of the host and of the
validators' threads. `report.py` prints the tables from the files of all hosts. The exit status is the command's.
Validators that start after the warm-up has begun are not sampled, and the validator set must not change.
"""

import bisect
import contextlib
import http.client
import itertools
import json
import lzma
import os
import subprocess
import sys
import threading
import time
import urllib.request
import zlib
from array import array
from pathlib import Path

SAMPLE_INTERVAL_US = 10_000
# A validator keeps the traces of 64 heights.
TRACE_INTERVAL_SLOTS = 40
# The traces are fetched for the last time before the harness stops the validators, so the last rounds are incomplete.
EXCLUDED_TAIL_US = 3_000_000
STAGES = [
    "proposal",
    "received",
    "prepare_sent",
    "prepared",
    "commit_sent",
    "preliminary",
    "full",
    "store_sent",
    "saved",
]
THREAD_GROUPS = ["protocol", "log", "combine", "http"]
THREAD_COUNTERS = [f"{group}_{counter}_us" for group in THREAD_GROUPS for counter in ("cpu", "run_queue")]
HOST_FILES = ["/proc/stat", "/proc/net/dev", "/proc/net/snmp", "/proc/pressure/cpu", "/proc/pressure/io"]
TICK_US = 1_000_000 // os.sysconf("SC_CLK_TCK")


def read_time_us():
    return time.time_ns() // 1000


def read_history_lines(path):
    """Returns the complete lines of a history, which the harness may still be writing."""
    return zlib.decompressobj(wbits=31).decompress(path.read_bytes()).split(b"\n")[:-1]


def wait_for_header(path, harness):
    """Returns the header of the history at `path` and the clock offset, or None if `harness` exits first."""
    while harness.poll() is None:
        lines = read_history_lines(path) if path.exists() else []
        if lines:
            header, offsets_us = json.loads(lines[0]), list_clock_offsets_us(lines)
            if offsets_us or header["host"] == 0:
                return header, offsets_us[-1] if offsets_us else 0
        time.sleep(0.2)
    return None


def list_clock_offsets_us(lines):
    return [json.loads(line)["clock"]["offset_us"] for line in lines if line.startswith(b'{"clock"')]


def list_running_validators(header):
    data_directory = Path(next(iter(header["data_directories"].values())))
    paths = (directory / "cluster.json" for directory in data_directory.parents)
    manifest = json.loads(next(path for path in paths if path.exists()).read_text())
    return [validator for validator in manifest["validators"] if validator["pid"]]


def parse_host_counters(stat, devices, snmp, cpu_pressure, io_pressure, harness_stat):
    user, nice, system, idle, iowait, irq, softirq, steal = (int(field) * TICK_US for field in stat.split(None, 9)[1:9])
    interfaces = [
        line.split(b":")[1].split() for line in devices.splitlines()[2:] if line.split(b":")[0].strip() != b"lo"
    ]
    tcp = dict(zip(*(line.split() for line in snmp.splitlines() if line.startswith(b"Tcp:")), strict=True))

    def parse_pressure_us(text):
        return int(text.split(b"total=")[1].split()[0]) if text else 0

    return {
        "user_us": user + nice,
        "system_us": system,
        "interrupt_us": irq + softirq,
        "idle_us": idle,
        "iowait_us": iowait,
        "steal_us": steal,
        "harness_cpu_us": sum(map(int, harness_stat.rsplit(b")", 1)[1].split()[11:13])) * TICK_US,
        "cpu_pressure_us": parse_pressure_us(cpu_pressure),
        "io_pressure_us": parse_pressure_us(io_pressure),
        "received_bytes": sum(int(fields[0]) for fields in interfaces),
        "sent_bytes": sum(int(fields[8]) for fields in interfaces),
        "tcp_segments": int(tcp.get(b"OutSegs", 0)),
        "tcp_retransmissions": int(tcp.get(b"RetransSegs", 0)),
    }


def open_counter_file(path):
    """Returns a descriptor of `path`, or of an empty file if the kernel lacks it."""
    try:
        return os.open(path, os.O_RDONLY)
    except OSError:
        return os.open(os.devnull, os.O_RDONLY)


def read_counter_file(descriptor, max_bytes, default):
    try:
        return os.pread(descriptor, max_bytes, 0)
    except OSError:
        return default


class Sampler:
    """Keeps the counters' text and parses it after the run, so that a sample takes little CPU time."""

    def __init__(self, validators, harness_pid):
        self.threads, self.thread_descriptors = [], []
        for validator in validators:
            for task in Path(f"/proc/{validator['pid']}/task").glob("*"):
                is_main = task.name == str(validator["pid"])
                name = read_counter_file(descriptor := open_counter_file(task / "comm"), 64, b"").decode()
                os.close(descriptor)
                group = "protocol" if is_main else name.strip().split("-")[0]
                if group in THREAD_GROUPS:
                    self.threads.append((validator["index"], THREAD_GROUPS.index(group)))
                    self.thread_descriptors.append(open_counter_file(task / "schedstat"))
        self.host_descriptors = [open_counter_file(path) for path in [*HOST_FILES, f"/proc/{harness_pid}/stat"]]
        self.times_us, self.thread_samples, self.host_samples = [], [], []

    def take_sample(self):
        start_us = read_time_us()
        texts = [read_counter_file(descriptor, 64, b"0 0 0\n") for descriptor in self.thread_descriptors]
        self.times_us.append((start_us + read_time_us()) // 2)
        self.thread_samples.append(b"".join(texts))
        self.host_samples.append([read_counter_file(descriptor, 4096, b"") for descriptor in self.host_descriptors])

    def parse_thread_counters(self):
        """Returns for each validator the series of each of THREAD_COUNTERS. That of an ended thread stays constant."""
        values = array("q")
        for sample in self.thread_samples:
            values.extend(map(int, sample.split()))
        series = {index: [[0] * len(self.times_us) for _ in THREAD_COUNTERS] for index, _ in self.threads}
        for position, (index, group) in enumerate(self.threads):
            for counter in range(2):
                totals, maximum_ns = series[index][2 * group + counter], 0
                for sample, value_ns in enumerate(values[3 * position + counter :: 3 * len(self.threads)]):
                    if value_ns > maximum_ns:
                        maximum_ns = value_ns
                    totals[sample] += maximum_ns // 1000
        return series

    def interpolate_series(self, series_list, time_us):
        """Returns the value of each cumulative series at `time_us`, which is limited to the sampled time."""
        index = min(max(bisect.bisect(self.times_us, time_us), 1), len(self.times_us) - 1)
        start_us, end_us = self.times_us[index - 1 : index + 1]
        weight = min(max((time_us - start_us) / max(end_us - start_us, 1), 0), 1)
        return [series[index - 1] + weight * (series[index] - series[index - 1]) for series in series_list]


def fetch_diagnostics(validator):
    """Returns the time and the unparsed response, which is None if the validator does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(validator["api_url"].rstrip("/") + "/v1/development/diagnostics", timeout=2) as response:
            return read_time_us(), response.read()
    except (OSError, http.client.HTTPException):
        return read_time_us(), None


def collect_diagnostics(validators, start_us, end_us, period_us, responses):
    """Asks each validator once in `period_us`, evenly spread, and all of them at `end_us`."""
    step_us = period_us // len(validators) + 1
    schedule = [
        (time_us, validators[step % len(validators)]) for step, time_us in enumerate(range(start_us, end_us, step_us))
    ]
    for time_us, validator in schedule + [(end_us, validator) for validator in validators]:
        time.sleep(max(time_us - read_time_us(), 0) / 1e6)
        responses.append((validator["index"], *fetch_diagnostics(validator)))


def reduce_validator(sampler, series, traces, get_slot_time_us):
    """Returns a row for each trace: its slot, its proposer, and for each stage None or the time from the slot and the
    increase of THREAD_COUNTERS since the slot. The unit is 0.1 ms."""
    rows = []
    for slot, trace in sorted(traces.items()):
        start_values, stages = sampler.interpolate_series(series, get_slot_time_us(slot)), []
        for time_us in (trace.get(f"{stage}_us") for stage in STAGES):
            if time_us is None:
                stages.append(None)
                continue
            values = sampler.interpolate_series(series, get_slot_time_us(slot) + time_us)
            stages.append(
                [
                    round(value / 100)
                    for value in [time_us, *(end - start for start, end in zip(start_values, values, strict=True))]
                ]
            )
        rows.append([slot, trace["proposer"], stages])
    return rows


def reduce_host(sampler, thread_series, start_us, end_us):
    """Returns each counter's increase in each SAMPLE_INTERVAL_US from `start_us` on. The units are ms and kB."""
    samples = [parse_host_counters(*sample) for sample in sampler.host_samples]
    series = {name: [sample[name] for sample in samples] for name in samples[0]}
    for counter, name in enumerate(THREAD_COUNTERS):
        series[name] = [
            sum(values) for values in zip(*(validator[counter] for validator in thread_series.values()), strict=True)
        ]
    times_us = range(start_us, end_us + 1, SAMPLE_INTERVAL_US)
    columns = zip(*(sampler.interpolate_series(series.values(), time_us) for time_us in times_us), strict=True)
    result = {}
    for name, column in zip(series, columns, strict=True):
        unit_name = name.replace("_us", "_ms").replace("_bytes", "_kb")
        totals = [round(value if unit_name == name else value / 1000) for value in column]
        result[unit_name] = [end - start for start, end in itertools.pairwise(totals)]
    return result


def record_run(harness, history_path):
    """Samples until the measured window ends, and returns the host's record after `harness` has exited."""
    header, offset_us = wait_for_header(history_path, harness) or (None, 0)
    if header is None or not header["data_directories"]:
        return None
    validators, genesis, first_slot = list_running_validators(header), header["genesis"], header["first_slot"]
    if not validators:
        return None
    interval_us = genesis["block_interval_ms"] * 1000

    def get_slot_time_us(slot):
        return genesis["genesis_time_ms"] * 1000 + slot * interval_us - offset_us

    duration_us = round(header["scenario"]["duration_s"] * 1e6)
    start_us, responses = get_slot_time_us(first_slot), []
    end_us = start_us + duration_us - interval_us
    arguments = (validators, start_us, end_us, TRACE_INTERVAL_SLOTS * interval_us, responses)
    collector = threading.Thread(target=collect_diagnostics, args=arguments, daemon=True)
    collector.start()
    time.sleep(max(start_us - interval_us - read_time_us(), 0) / 1e6)
    sampler, start_cpu_s = Sampler(validators, harness.pid), time.process_time()
    while harness.poll() is None and (not sampler.times_us or sampler.times_us[-1] < end_us):
        sampler.take_sample()
        time.sleep((SAMPLE_INTERVAL_US - (read_time_us() - start_us) % SAMPLE_INTERVAL_US) / 1e6)
    cpu_s = time.process_time() - start_cpu_s
    harness.wait()
    if len(sampler.times_us) < 2 or sampler.times_us[-1] < end_us:
        return None
    collector.join()
    offsets_us = sorted(list_clock_offsets_us(read_history_lines(history_path))) or [0]
    offset_us = offsets_us[len(offsets_us) // 2]
    slots = range(first_slot, first_slot + max(duration_us - EXCLUDED_TAIL_US, 0) // interval_us)
    traces, roles = {validator["index"]: {} for validator in validators}, []
    for index, time_us, text in responses:
        if text:
            diagnostics = json.loads(text)
            traces[index].update((trace["slot"], trace) for trace in diagnostics["traces"] if trace["slot"] in slots)
            roles.append([first_slot + (time_us - get_slot_time_us(first_slot)) / interval_us, diagnostics["roles"]])
    thread_series = sampler.parse_thread_counters()
    gaps_us = itertools.pairwise(sampler.times_us)
    return {
        "host": header["host"],
        "hardware": header["hardware"],
        "scenario": header["scenario"],
        "slots": list(slots),
        "stages": STAGES,
        "thread_counters": THREAD_COUNTERS,
        "sample_interval_ms": SAMPLE_INTERVAL_US // 1000,
        "clock_offsets_us": offsets_us,
        "recorder_cores": cpu_s * 1e6 / (sampler.times_us[-1] - sampler.times_us[0]),
        # The time from the first slot and the duration in ms of each interval in which no sample could be taken.
        "pauses": [
            [(start - get_slot_time_us(first_slot)) // 1000, (end - start) // 1000]
            for start, end in gaps_us
            if end - start > 2 * SAMPLE_INTERVAL_US
        ],
        "roles": roles,
        "counters": reduce_host(sampler, thread_series, get_slot_time_us(first_slot), sampler.times_us[-1]),
        "validators": [
            {
                "index": validator["index"],
                "region": validator["region"],
                "rows": reduce_validator(
                    sampler, thread_series[validator["index"]], traces[validator["index"]], get_slot_time_us
                ),
            }
            for validator in validators
            if validator["index"] in thread_series
        ],
    }


def main():
    if len(sys.argv) < 3 or "--out" not in sys.argv[2:-1]:
        sys.exit(__doc__)
    output_path, command = Path(sys.argv[1]), sys.argv[2:]
    host = command[command.index("--host") + 1] if "--host" in command else 0
    history_path = Path(command[command.index("--out") + 1]) / f"history-{host}-0.jsonl.gz"
    if history_path.exists():
        sys.exit(f"error: {history_path} exists: --out must name a new directory")
    with subprocess.Popen(command) as harness:
        # The harness keeps its priority. Without this, samples are late on a saturated host.
        with contextlib.suppress(PermissionError):
            os.nice(-15)
        record = record_run(harness, history_path)
    if record is None:
        print(
            f"warning: {output_path} was not written: no validator ran for the whole measured window", file=sys.stderr
        )
    else:
        output_path.write_bytes(lzma.compress(json.dumps(record, separators=(",", ":")).encode(), preset=3))
    sys.exit(harness.returncode)


if __name__ == "__main__":
    main()

"""Availability: the chain advances, procedures succeed, and nodes neither crash nor blame each other."""

from collections.abc import Iterator
from itertools import pairwise

from history.checks.analysis import Analysis
from history.checks.timeline import find_impaired_nodes

MAX_HALT_S = 12
# No fault of a run damages synced data, and no validator is Byzantine.
FORBIDDEN_LOG_TEXTS = (
    "panicked",
    "is damaged",
    "are damaged",
    "corrupt",
    "passed on invalid",
    "invalid threshold share",
)
DOCUMENTED_STATUSES = frozenset({0, 200, 404, 410, 429, 503, 504})


def check_steps(analysis: Analysis) -> Iterator[str]:
    for step in analysis.record.steps:
        if step.error is not None:
            yield f"{step.name} at {step.start:.1f}: {step.error}"


def check_halts(analysis: Analysis) -> Iterator[str]:
    """A block is saved within MAX_HALT_S while t validators have no fault."""
    for previous_time, next_time in pairwise([*analysis.first_times["saved"].times[1:], analysis.exchanges[-1].end]):
        for start in range(int(previous_time) + 1, int(next_time) - MAX_HALT_S + 1):
            impaired = find_impaired_nodes(analysis, start, start + MAX_HALT_S)
            epochs = analysis.list_epochs(start, start + MAX_HALT_S)
            if all(len(analysis.get_members(epoch) - impaired) >= epoch.threshold for epoch in epochs):
                yield f"no block was saved from {previous_time:.1f} to {next_time:.1f}; impaired: {sorted(impaired)}"
                break


def check_statuses(analysis: Analysis) -> Iterator[str]:
    """A valid request is rejected only by the application, by its expiry, or by a node whose clock is wrong."""
    clock_faults = [fault for fault in analysis.record.faults if fault.kind == "clock"]
    for exchange in analysis.exchanges:
        if exchange.status in DOCUMENTED_STATUSES or exchange.error_code == "expired":
            continue
        has_wrong_clock = any(
            fault.node == exchange.node and fault.start < exchange.end and exchange.start < fault.end + 1
            for fault in clock_faults
        )
        if exchange.status != 400 or not ("check" in exchange.body["error"] or has_wrong_clock):
            yield f"{str(exchange.body)[:200]}: {exchange}"


def check_logs(analysis: Analysis) -> Iterator[str]:
    for node, lines in analysis.record.log_lines.items():
        for line in lines:
            if any(text in line for text in FORBIDDEN_LOG_TEXTS):
                yield f"{node}: {line[:300]}"

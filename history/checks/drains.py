"""What exit status 0 of `drain` promises."""

from collections.abc import Iterator
from itertools import pairwise

from history.checks.analysis import Analysis
from history.checks.progress import MAX_HALT_S
from history.checks.transactions import had_validator_role
from history.record import Fault

# The clients may see a saved block this much later than the drained node.
OBSERVATION_MARGIN_S = 2


def list_faults(analysis: Analysis, kind: str) -> list[Fault]:
    return [fault for fault in analysis.record.faults if fault.kind == kind]


def check_drained_nodes(analysis: Analysis) -> Iterator[str]:
    """Until its stop, a drained node neither votes nor accepts a batch."""
    for fault in list_faults(analysis, "drained"):
        for exchange in analysis.select_exchanges("status", "batch"):
            if exchange.node == fault.node and fault.start < exchange.start and exchange.end < fault.end:
                is_status = exchange.operation == "status"
                if exchange.body["voting"] if is_status else any("id" in entry for entry in exchange.body):
                    yield f"it was drained at {fault.start:.3f}, but votes or accepts: {exchange}"


def check_drained_transactions(analysis: Analysis) -> Iterator[str]:
    """All that a drained validator's process had accepted is saved or expired."""
    for fault in list_faults(analysis, "drained"):
        own_exchanges = [item for item in analysis.exchanges if item.node == fault.node and item.end < fault.start]
        deadline = fault.start + OBSERVATION_MARGIN_S
        saved_height = analysis.first_times["saved"].get_height(deadline)
        for batch in own_exchanges:
            if (batch.operation, batch.status, batch.generation) != ("batch", 200, own_exchanges[-1].generation):
                continue
            unsaved_count = sum(
                analysis.positions.get(entry["id"], (saved_height + 1,))[0] > saved_height
                for entry, transaction in zip(batch.body, batch.parameters["request"], strict=False)
                if "id" in entry and transaction["expires_at_ms"] / 1000 > deadline
            )
            if unsaved_count and had_validator_role(analysis, batch):
                yield f"{unsaved_count} transactions were not saved when it was drained at {fault.start:.3f}: {batch}"


def is_part_of_drain(fault: Fault) -> bool:
    return fault.kind in ("drain_trial", "drained", "drained_stop") or fault.detail == "drained_stop"


def check_drained_stops(analysis: Analysis) -> Iterator[str]:
    """The chain runs without the drained validators, unless another validator has a fault."""
    other_faults = [
        fault
        for fault in analysis.record.faults
        if fault.node in analysis.record.vote_keys and not is_part_of_drain(fault)
    ]
    for stop in list_faults(analysis, "drained_stop"):
        for previous_time, next_time in pairwise([*analysis.first_times["saved"].times, analysis.exchanges[-1].end]):
            start, end = max(previous_time, stop.start), min(next_time, stop.end)
            fault_ends = (fault.end for fault in other_faults if fault.start < end)
            if end - max([start, *fault_ends]) > MAX_HALT_S + 1:
                yield f"no block was saved from {start:.1f} to {end:.1f}, after the drain of {stop.node}"

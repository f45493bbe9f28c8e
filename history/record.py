"""The record of one run. All times are Unix seconds on the recorder's clock, which no fault changes."""

import gzip
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = Any
LEVELS = ("preliminary", "full", "saved")
NO_RESPONSE = 0


@dataclass(frozen=True, slots=True)
class Exchange:
    """One HTTP request and its response, or one event of a stream."""

    operation: str
    node: str
    # The number of times that the node's process had started. None if it changed during the exchange.
    generation: int | None
    parameters: dict[str, Json]
    start: float
    end: float
    status: int
    body: Json

    @property
    def error_code(self) -> str | None:
        return str(self.body["error"]["code"]) if self.status >= 400 else None

    def __str__(self) -> str:
        return f"{self.operation} on {self.node} at {self.start:.3f}: {self.status} {str(self.parameters)[:200]}"


@dataclass(frozen=True, slots=True)
class Fault:
    """A fault that was certainly in effect from `start` to `end`."""

    kind: str
    node: str
    start: float
    end: float
    # For `cut_links`, the nodes that received nothing from `node`.
    peers: list[str] = field(default_factory=list)
    detail: str = ""


@dataclass(frozen=True, slots=True)
class Step:
    """An operator's action or a process exit. `error` is None if it went as documented."""

    name: str
    start: float
    end: float
    error: str | None


@dataclass(slots=True)
class Record:
    options: dict[str, Json]
    genesis: Json = None
    balances: dict[str, int] = field(default_factory=dict)
    # The vote key of each node that has one.
    vote_keys: dict[str, str] = field(default_factory=dict)
    exchanges: list[Exchange] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    steps: list[Step] = field(default_factory=list)
    # Each node's lines of any level but INFO.
    log_lines: dict[str, list[str]] = field(default_factory=dict)


def write_record(record: Record, path: Path) -> None:
    with gzip.open(path, "wt", compresslevel=1) as file:
        file.write(json.dumps(record, default=lambda value: {name: getattr(value, name) for name in value.__slots__}))


def read_record(path: Path) -> Record:
    with gzip.open(path, "rt") as file:
        fields = json.load(file)
    for name, item_type in (("exchanges", Exchange), ("faults", Fault), ("steps", Step)):
        fields[name] = [item_type(**item) for item in fields[name]]
    return Record(**fields)

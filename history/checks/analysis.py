"""The facts that several checks derive from a record."""

import bisect
import contextlib
import math
from collections import defaultdict
from collections.abc import Hashable, Iterator
from functools import cached_property

from history.proofs.hashes import compute_transaction_id
from history.proofs.verifier import Epoch, InvalidProofError, Verifier
from history.record import LEVELS, Exchange, Json, Record


def get_execution(exchange: Exchange) -> Json:
    """Returns the execution proof in a response, or None."""
    if exchange.status != 200 or not isinstance(exchange.body, dict):
        return None
    return exchange.body if exchange.operation == "execution" else exchange.body.get("execution")


def get_finality(exchange: Exchange) -> Json:
    """Returns the finality object in a response, or None."""
    if exchange.status != 200 or not isinstance(exchange.body, dict):
        return None
    body = get_execution(exchange) or exchange.body
    return body if "header" in body else body.get("finality")


def get_level(exchange: Exchange) -> str:
    """Returns the level that the request asked for, or the route's default."""
    default = "preliminary" if exchange.operation == "blocks" else "full"
    return str(exchange.parameters.get("level") or exchange.parameters.get("wait") or default)


def get_transaction_id(exchange: Exchange) -> str | None:
    """Returns the id of the one transaction that the request is about."""
    if exchange.operation == "submit":
        return compute_transaction_id(exchange.parameters["request"])
    return exchange.parameters.get("id")


def get_shown_heights(exchange: Exchange) -> dict[str, int]:
    """Returns the height that the response shows the node to have at each level."""
    if exchange.status == 200 and exchange.operation == "status":
        return {level: exchange.body[f"{level}_height"] for level in LEVELS}
    finality = get_finality(exchange) or {}
    # A certificate for a higher height does not show that the node has reached that height.
    return {level: finality["header"]["height"] for level in LEVELS if finality.get(level)}


class HeightTimes:
    """When a client first saw each height or a higher one."""

    def __init__(self) -> None:
        self.times = [-math.inf]

    def add_height(self, height: int, time: float) -> None:
        self.times += [time] * (height + 1 - len(self.times))

    def get_time(self, height: float) -> float:
        return self.times[int(height)] if height < len(self.times) else math.inf

    def get_height(self, time: float) -> int:
        return bisect.bisect_left(self.times, time) - 1


class Analysis:
    def __init__(self, record: Record) -> None:
        self.record, self.genesis = record, record.genesis
        self.exchanges = sorted(record.exchanges, key=lambda exchange: exchange.end)
        self.interval_s: float = self.genesis["block_interval_ms"] / 1000

    def select_exchanges(self, *operations: str, status: int = 200) -> Iterator[Exchange]:
        return (item for item in self.exchanges if item.operation in operations and item.status == status)

    def get_slot_time_ms(self, header: Json) -> int:
        return int(self.genesis["genesis_time_ms"] + header["slot"] * self.genesis["block_interval_ms"])

    def get_staleness_bound_s(self, level: str, *, is_validator: bool) -> float:
        """Returns the bound of P5."""
        max_delay_s: float = self.genesis["parameters"]["max_delay_ms"] / 1000
        grace_s = max(self.interval_s, 0.5) + max(2.5, 8 * max_delay_s + 1.3)
        return grace_s if is_validator and level == "preliminary" else grace_s + 8 * max_delay_s

    @cached_property
    def verifier(self) -> Verifier:
        """Has every epoch that valid handovers lead to."""
        verifier = Verifier(self.genesis)
        for exchange in sorted(self.select_exchanges("epoch"), key=lambda exchange: exchange.body["epoch"]):
            if exchange.body["epoch"] == len(verifier.epochs):
                with contextlib.suppress(InvalidProofError):
                    verifier.verify_handover(exchange.body)
        return verifier

    @cached_property
    def blocks(self) -> dict[int, Json]:
        """The first block that any client received at each height, in the order of heights."""
        blocks: dict[int, Json] = {}
        for exchange in self.select_exchanges("blocks"):
            for block in exchange.body:
                blocks.setdefault(block["header"]["height"], block)
        return dict(sorted(blocks.items()))

    @cached_property
    def positions(self) -> dict[str, tuple[int, int]]:
        """The height and the index of each final transaction."""
        return {
            compute_transaction_id(transaction): (height, index)
            for height, block in self.blocks.items()
            for index, transaction in enumerate(block["transactions"])
        }

    @cached_property
    def executions(self) -> dict[int, Json]:
        """An execution proof for each executed height that a client asked about."""
        return {execution["height"]: execution for execution in map(get_execution, self.exchanges) if execution}

    @cached_property
    def first_times(self) -> dict[str, HeightTimes]:
        """For each level, over all nodes."""
        times = {level: HeightTimes() for level in LEVELS}
        for exchange in self.exchanges:
            for level, height in get_shown_heights(exchange).items():
                times[level].add_height(height, exchange.end)
        return times

    @cached_property
    def node_times(self) -> dict[Hashable, HeightTimes]:
        times: dict[Hashable, HeightTimes] = defaultdict(HeightTimes)
        for exchange in self.exchanges:
            for level, height in get_shown_heights(exchange).items():
                times[self.get_lifetime_key(exchange, level)].add_height(height, exchange.end)
        return times

    def get_lifetime_key(self, exchange: Exchange, level: str) -> Hashable:
        """A saved height lasts as long as the node's disk, and the others as long as its process."""
        if exchange.generation is None:
            return id(exchange)
        if level != "saved":
            return exchange.node, level, exchange.generation
        return exchange.node, level, bisect.bisect(self.disk_loss_times[exchange.node], exchange.start)

    def get_earlier_height(self, exchange: Exchange, level: str) -> int:
        """Returns the height that the node had shown before the request, and must still have."""
        return self.node_times[self.get_lifetime_key(exchange, level)].get_height(exchange.start)

    @cached_property
    def disk_loss_times(self) -> dict[str, list[float]]:
        times = defaultdict(list)
        for fault in sorted(self.record.faults, key=lambda fault: fault.end):
            if fault.kind == "disk_loss":
                # A late response of the old process can follow the fault's start.
                times[fault.node].append((fault.start + fault.end) / 2)
        return times

    def get_members(self, epoch: Epoch) -> set[str]:
        return {node for node, key in self.record.vote_keys.items() if key in epoch.vote_keys}

    def list_epochs(self, start: float, end: float) -> list[Epoch]:
        """Returns the epochs that a node may have been in between those times."""
        times, margin_s = self.first_times["preliminary"], 5
        return [
            epoch
            for epoch in self.verifier.epochs
            if times.get_time(epoch.previous_last_height) - margin_s < end
            and start < times.get_time(epoch.last_height) + margin_s
        ]

    def is_validator(self, exchange: Exchange) -> bool:
        """Returns whether the node was certainly a validator during the exchange."""
        return all(exchange.node in self.get_members(epoch) for epoch in self.list_epochs(exchange.start, exchange.end))

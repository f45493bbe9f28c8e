"""The clients that read: subscribers, an indexer, and lookups of recent and old data."""

import asyncio
import random
from collections.abc import Sequence
from typing import TypeVar

from history.cluster.node import Node
from history.proofs.hashes import compute_transaction_id
from history.record import LEVELS, Json
from history.workload.api import Api

Item = TypeVar("Item")
STATUS_INTERVAL_S = 0.25
READ_INTERVAL_S = 0.15


async def poll_status(api: Api, node: Node) -> None:
    while True:
        await api.send_request("status", node)
        await asyncio.sleep(STATUS_INTERVAL_S)


async def follow_stream(api: Api, node: Node, level: str) -> None:
    next_height = api.cluster.top_height + 1
    while True:
        next_height = await api.read_stream(node, level, max(next_height, api.cluster.top_height - 100))
        await asyncio.sleep(0.2)


def choose_any_age(generator: random.Random, items: Sequence[Item]) -> Item:
    """Prefers the last items, whose answers are about to change."""
    return items[-generator.randint(1, min(len(items), generator.choice((3, 20, 300, len(items), len(items)))))]


class Indexer:
    """Copies the chain and its handovers, and asks the nodes about what it has copied."""

    def __init__(self, api: Api) -> None:
        self.api = api
        self.blocks: list[Json] = []
        self.epoch_count = 1

    async def fetch_blocks(self, node: Node) -> None:
        blocks = await self.api.send_request("blocks", node, from_height=len(self.blocks) + 1, limit=20)
        if blocks.status == 200:
            self.blocks += blocks.body
        while (await self.api.send_request("epoch", node, epoch=self.epoch_count)).status == 200:
            self.epoch_count += 1

    async def follow_chain(self, generator: random.Random) -> None:
        while True:
            await asyncio.sleep(0.2)
            if nodes := [node for node in self.api.cluster.nodes if node.status and not node.is_reserved]:
                await self.fetch_blocks(generator.choice(nodes))

    async def send_reads(self, node: Node, generator: random.Random) -> None:
        while True:
            await asyncio.sleep(READ_INTERVAL_S)
            if self.blocks:
                operation, parameters = generator.choice(self.list_reads(generator))
                await self.api.send_request(operation, node, **parameters)

    def list_reads(self, generator: random.Random) -> list[tuple[str, Json]]:
        block, level = choose_any_age(generator, self.blocks), generator.choice(LEVELS)
        height, result_level = block["header"]["height"], generator.choice(LEVELS[1:])
        reads: list[tuple[str, Json]] = [
            ("latest", {"level": level}),
            ("latest", {"level": level}),
            ("finality", {"height": height + generator.choice((0, 0, 1, 2)), "level": level}),
            ("execution", {"app_height": generator.choice((height, "latest")), "level": result_level}),
            ("epoch", {"epoch": generator.randint(1, self.epoch_count)}),
        ]
        # These responses are large.
        if generator.random() < 0.2:
            reads.append(("blocks", {"from_height": height, "limit": generator.randint(1, 3), "level": level}))
            reads.append(("results", {"height": height, "level": result_level}))
        if block["transactions"]:
            transaction = generator.choice(block["transactions"])
            target = {"id": compute_transaction_id(transaction), "level": level}
            reads += [
                ("lookup", target),
                ("lookup", {**target, "expires_at_ms": transaction["expires_at_ms"]}),
                ("lookup_in_block", {**target, "height": height}),
                ("result", {**target, "height": height, "level": result_level}),
                ("submit", {"request": transaction, "wait": level, "timeout_ms": 3000}),
            ]
        return reads

"""Changes of the validator set, as docs/changes.md describes them."""

import asyncio
import json
import random
import time
from contextlib import suppress
from pathlib import Path

from history.cluster.cluster import Cluster, StepError, wait_for_nodes
from history.cluster.commands import CommandError, run_command
from history.cluster.node import Node
from history.record import Json

MIN_VALIDATOR_COUNT = 4
APPROVAL_CHECK_INTERVAL_S = 5
# The joiners, the leavers and the further options of each kind of change.
CHANGES = (
    (1, 0, ()),
    (2, 2, ()),
    (0, 1, ()),
    (1, 1, ("--new-group-key",)),
    (0, 0, ("--refresh-shares",)),
    (0, 0, ()),
)
# The lowest is below the workload's rate, so its epoch is overloaded.
MAX_TRANSACTION_RATES = (100, 64_000, 64_000)


async def create_joiner(cluster: Cluster) -> Node:
    node = await cluster.create_node_with_keys()
    await cluster.initialize_follower(node, [upstream.url for upstream in (*cluster.validators, *cluster.archives)])
    await cluster.launch_node(node, from_snapshot=True)
    return node


async def change_validators(cluster: Cluster, generator: random.Random) -> None:
    joiner_count, leaver_count, options = generator.choice(CHANGES)
    joiner_count = max(joiner_count, MIN_VALIDATOR_COUNT + leaver_count - len(cluster.validators))
    joiners = [await create_joiner(cluster) for _ in range(joiner_count)]
    roster = generator.sample(cluster.validators, len(cluster.validators) - leaver_count) + joiners
    await run_change(cluster, generator, roster, generator.choice(MAX_TRANSACTION_RATES), *options)


async def run_change(
    cluster: Cluster, generator: random.Random, roster: list[Node], max_transaction_rate: int, *options: str
) -> None:
    """Returns once every node of `roster` votes in the next epoch."""
    epoch = max(node.status["epoch"] for node in cluster.nodes if node.status)
    change_path = cluster.scratch_directory / f"change-{epoch}.json"
    entry_paths = [cluster.get_roster_entry_path(node) for node in roster]
    endpoints = ",".join(node.url for node in cluster.validators)
    await cluster.run_until_success(
        cluster.archives[0],
        *("epoch", "propose", "--roster", *entry_paths, "--out", change_path),
        *("--genesis", cluster.genesis_path, "--endpoint", endpoints),
        *("--set", f"max_transactions_per_second={max_transaction_rate}", *options),
    )
    approvers = generator.sample(cluster.validators, len(cluster.validators) - cluster.fault_bound)
    start = time.time()
    for node in approvers:
        await cluster.run_until_success(node, "epoch", "approve", change_path, "--config", node.config_path)
    repetition = asyncio.create_task(repeat_lost_approvals(cluster, approvers, change_path, epoch, start))
    try:
        await wait_for_nodes(
            f"epoch {epoch + 1}",
            roster,
            lambda node: bool(node.status and node.status["epoch"] > epoch and node.status["voting"]),
        )
    except StepError as error:
        raise StepError(f"the change is at {await fetch_change_status(cluster)}: {error}") from None
    finally:
        repetition.cancel()
    cluster.validators = roster


async def fetch_change_status(cluster: Cluster) -> Json:
    endpoints = ",".join(node.url for node in cluster.validators)
    arguments = ("epoch", "status", "--json", "--genesis", cluster.genesis_path, "--endpoint", endpoints)
    return json.loads(await run_command(cluster.options.executable, *arguments))


async def repeat_lost_approvals(cluster: Cluster, approvers: list[Node], path: Path, epoch: int, start: float) -> None:
    """Repeats only an approval that no block has, and whose validator has lost its disk."""
    while True:
        await asyncio.sleep(APPROVAL_CHECK_INTERVAL_S)
        lost_names = {fault.node for fault in cluster.record.faults if fault.kind == "disk_loss" and fault.end > start}
        for node in approvers:
            if node.name not in lost_names or not node.status:
                continue
            index = node.status["index"]
            with suppress(CommandError):
                status = await fetch_change_status(cluster)
                is_published = any(index in proposal["approvers"] for proposal in status["proposals"])
                if status["epoch"] == epoch and not status["change"] and not is_published:
                    await node.run_tiercert("epoch", "approve", path, "--config", node.config_path)
                    cluster.record_step(f"repeated_approval {node.name} at {status['proposals']}", time.time())

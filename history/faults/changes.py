"""Changes of the validator set, as docs/changes.md describes them."""

import random

from history.cluster.cluster import Cluster, wait_for_nodes
from history.cluster.node import Node

MIN_VALIDATOR_COUNT = 4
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
    epoch = max(node.status["epoch"] for node in cluster.nodes if node.status)
    change_path = cluster.scratch_directory / f"change-{epoch}.json"
    entry_paths = [cluster.get_roster_entry_path(node) for node in roster]
    endpoints = ",".join(node.url for node in cluster.validators)
    await cluster.run_until_success(
        cluster.archives[0],
        *("epoch", "propose", "--roster", *entry_paths, "--out", change_path),
        *("--genesis", cluster.genesis_path, "--endpoint", endpoints),
        *("--set", f"max_transactions_per_second={generator.choice(MAX_TRANSACTION_RATES)}", *options),
    )
    for node in generator.sample(cluster.validators, len(cluster.validators) - cluster.fault_bound):
        await cluster.run_until_success(node, "epoch", "approve", change_path, "--config", node.config_path)
    await wait_for_nodes(
        f"epoch {epoch + 1}",
        roster,
        lambda node: bool(node.status and node.status["epoch"] > epoch and node.status["voting"]),
    )
    cluster.validators = roster

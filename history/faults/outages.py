"""Faults beyond the fault bound."""

import asyncio
import itertools
import random
from contextlib import ExitStack
from pathlib import Path
from signal import SIGKILL

from history.cluster.cluster import Cluster, wait_for_nodes
from history.cluster.commands import CommandError
from history.cluster.node import Node
from history.faults.episodes import cut_links, cut_power, power_off, record_fault, restore_empty_disk
from history.record import Json
from history.workload.api import Api

# Well above the 4.2 s for which a follower may stay ready.
PARTITION_DURATION_S = 9
# A validator reports only after 15 s without a prepared block.
HALT_BEFORE_REPORT_S = 20


async def partition_validators(api: Api, generator: random.Random) -> None:
    """Leaves no side with a quorum. The followers keep all their links."""
    cluster = api.cluster
    minority = generator.sample(cluster.validators, cluster.fault_bound + 1)
    links = [(source, target) for source in minority for target in cluster.validators if target not in minority]
    if generator.random() < 0.5:
        links += [(target, source) for source, target in links]
    async with cut_links(cluster, links):
        await asyncio.sleep(PARTITION_DURATION_S)


async def cut_all_power(api: Api, generator: random.Random) -> None:
    """The nodes return at different times."""
    cluster = api.cluster
    await asyncio.gather(*(cut_power(cluster, node, random.Random(generator.random())) for node in cluster.nodes))


def find_last_saved_finality(cluster: Cluster) -> Json:
    events = (item for item in cluster.record.exchanges if item.operation == "stream" and item.body.get("saved"))
    return max((event.body for event in events), key=lambda finality: finality["saved"]["height"])


async def audit_disks(api: Api, _generator: random.Random) -> None:
    """Cuts all power, starts each node without links, and asks it for the highest block that anyone saw as saved."""
    cluster, nodes = api.cluster, list(api.cluster.nodes)
    await asyncio.gather(*map(power_off, nodes))
    async with cut_links(cluster, list(itertools.permutations(nodes, 2))):
        with ExitStack() as faults:
            for node in nodes:
                faults.enter_context(record_fault(cluster, "power_cut", node))
            await asyncio.gather(*(node.disk.remount_file_system() for node in nodes))
        finality = find_last_saved_finality(cluster)
        for node in nodes:
            node.start_process()
        await wait_for_nodes("status", nodes, lambda node: node.status is not None)
        for node in nodes:
            height = finality["saved"]["height"]
            await api.send_request("audit", node, height=height, level="full", saved_finality=finality)


async def force_handover(api: Api, generator: random.Random) -> None:
    """Destroys the disks of f + 1 validators, and follows the manual's procedure."""
    cluster = api.cluster
    victims = generator.sample(cluster.validators, cluster.fault_bound + 1)
    await asyncio.gather(*(node.stop_process(SIGKILL) for node in victims))

    async def restore_victim(node: Node) -> None:
        with record_fault(cluster, "disk_loss", node):
            await restore_empty_disk(cluster, node)
        node.start_process()

    with ExitStack() as faults:
        for node in cluster.validators:
            faults.enter_context(record_fault(cluster, "forced_handover", node))
        await asyncio.gather(*map(restore_victim, victims))
        await asyncio.sleep(HALT_BEFORE_REPORT_S)
        statement_paths = await propose_statements(cluster, victims[0])
        # The operators disagree at first, and then all turn to one statement.
        await asyncio.gather(
            *(approve_statement(node, generator.choice(statement_paths)) for node in cluster.validators)
        )
        await asyncio.sleep(generator.choice((0, 2)))
        approvals = await asyncio.gather(*(approve_statement(node, statement_paths[0]) for node in cluster.validators))
        # If more than f have voted for the other statement, only that one can still get t votes.
        if approvals.count(False) > cluster.fault_bound:
            await asyncio.gather(*(approve_statement(node, statement_paths[1]) for node in cluster.validators))


async def propose_statements(cluster: Cluster, omitted_node: Node) -> list[Path]:
    """Returns one statement with every report, and one without that of `omitted_node`."""
    directory = cluster.scratch_directory / f"forced-{cluster.top_height}"
    directory.mkdir()
    for node in cluster.validators:
        await node.run_tiercert(
            "epoch", "force", "report", "--config", node.config_path, "--out", directory / node.name
        )
    paths = [directory / "complete.json", directory / "partial.json"]
    for path, excluded_node in zip(paths, (None, omitted_node), strict=True):
        reports = [directory / node.name for node in cluster.validators if node is not excluded_node]
        await omitted_node.run_tiercert(
            "epoch", "force", "propose", *reports, "--config", omitted_node.config_path, "--out", path
        )
    return paths


async def approve_statement(node: Node, path: Path) -> bool:
    """Returns False if the validator refuses, as it does once it has seen t approvals of another statement."""
    try:
        await node.run_tiercert("epoch", "force", "approve", path, "--config", node.config_path)
    except CommandError:
        return False
    return True

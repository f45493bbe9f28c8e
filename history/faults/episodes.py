"""Faults of one node. Each function injects one, waits, undoes it and records it."""

import asyncio
import itertools
import random
import shutil
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from history.cluster.cluster import Cluster, StepError
from history.cluster.commands import CommandError
from history.cluster.network import edit_cut_links
from history.cluster.node import Node
from history.record import Fault

Episode = Callable[[Cluster, Node, random.Random], Awaitable[None]]
DURATIONS_S = (0.1, 0.5, 2, 5, 5, 8, 12)
CLOCK_OFFSETS_S = (-3600, -30, -3, -0.9, -0.3, 0.3, 0.9, 2.4, 10, 3600)
# The manual's 10 s, and some time to observe the exit.
MAX_SHUTDOWN_S = 12
# Overlapping cuts of one link need distinct rules.
RULE_PRIORITIES = itertools.count(1)


@contextmanager
def record_fault(cluster: Cluster, kind: str, node: Node, detail: object = "") -> Iterator[None]:
    start = time.time()
    try:
        yield
    finally:
        cluster.record.faults.append(Fault(kind, node.name, start, time.time(), detail=str(detail)))


@asynccontextmanager
async def cut_links(cluster: Cluster, links: list[tuple[Node, Node]]) -> AsyncIterator[None]:
    """Drops the packets from the first node of each link to the second."""
    addresses, priority = [(source.address, target.address) for source, target in links], next(RULE_PRIORITIES)
    await edit_cut_links("add", addresses, priority)
    start = time.time()
    try:
        yield
    finally:
        for node in {source for source, _ in links}:
            peers = [target.name for source, target in links if source is node]
            cluster.record.faults.append(Fault("cut_links", node.name, start, time.time(), peers))
        await edit_cut_links("delete", addresses, priority)


async def wait_for_duration(generator: random.Random) -> None:
    await asyncio.sleep(generator.choice(DURATIONS_S))


async def kill_node(cluster: Cluster, node: Node, generator: random.Random) -> None:
    """May kill the node again during its start or its recovery."""
    for _ in range(generator.choice((1, 1, 3))):
        await node.stop_process(SIGKILL)
        with record_fault(cluster, "kill", node):
            await asyncio.sleep(generator.choice(DURATIONS_S) / 2)
        node.start_process()
        await asyncio.sleep(generator.uniform(0, 1.5))


async def terminate_node(cluster: Cluster, node: Node, generator: random.Random, kind: str = "terminate") -> None:
    async with stop_node(cluster, node, kind):
        await wait_for_duration(generator)


@asynccontextmanager
async def stop_node(cluster: Cluster, node: Node, kind: str) -> AsyncIterator[None]:
    """Sends SIGTERM, and starts the node again afterwards."""
    start = time.time()
    with record_fault(cluster, "shutdown", node, kind):
        exit_status = await node.stop_process(SIGTERM)
    duration_s = time.time() - start
    with record_fault(cluster, kind, node):
        yield
    node.start_process()
    if exit_status != 0 or duration_s > MAX_SHUTDOWN_S:
        raise StepError(f"SIGTERM ended {node.name} with status {exit_status} after {duration_s:.1f} s")


async def drain_node(cluster: Cluster, node: Node, generator: random.Random) -> None:
    if await run_drain(cluster, node):
        await terminate_node(cluster, node, generator, "drained_stop")


async def run_drain(cluster: Cluster, node: Node, stop_delay_s: float = 0) -> bool:
    """Returns whether `drain` has exited with 0, and then after `stop_delay_s`."""
    try:
        with record_fault(cluster, "drain_trial", node):
            await node.run_tiercert("drain", "--config", node.config_path)
    except CommandError as error:
        # Other faults may rightly fail the trial.
        cluster.record_step(f"refused drain: {error}", time.time())
        return False
    with record_fault(cluster, "drained", node):
        await asyncio.sleep(stop_delay_s)
    return True


async def pause_node(cluster: Cluster, node: Node, generator: random.Random) -> None:
    node.signal_process(SIGSTOP)
    with record_fault(cluster, "pause", node):
        await wait_for_duration(generator)
    node.signal_process(SIGCONT)


async def cut_power(cluster: Cluster, node: Node, generator: random.Random) -> None:
    await power_off(node)
    with record_fault(cluster, "power_cut", node):
        await node.disk.remount_file_system()
        await wait_for_duration(generator)
    node.start_process()


async def power_off(node: Node) -> None:
    # A process that still ran would report the failed disk to its clients.
    await node.freeze_process()
    node.disk.stop_writes()
    await node.stop_process(SIGKILL)


async def replace_disk(cluster: Cluster, node: Node, generator: random.Random) -> None:
    """Keeps the keys and the configuration, and runs `sync-state`."""
    await node.stop_process(SIGKILL)
    with record_fault(cluster, "disk_loss", node):
        await wait_for_duration(generator)
        await restore_empty_disk(cluster, node)
    node.start_process()


async def restore_empty_disk(cluster: Cluster, node: Node) -> None:
    await erase_disk(node)
    await cluster.sync_state(node)


async def erase_disk(node: Node) -> None:
    await node.disk.remount_file_system()
    for name in ("data", "application", "results"):
        shutil.rmtree(node.directory / name)


async def kill_application(cluster: Cluster, node: Node, _generator: random.Random) -> None:
    with record_fault(cluster, "application", node, "SIGKILL"):
        node.signal_application(SIGKILL)


async def pause_application(cluster: Cluster, node: Node, generator: random.Random) -> None:
    with record_fault(cluster, "application", node, "SIGSTOP"):
        node.signal_application(SIGSTOP)
        await wait_for_duration(generator)
    node.signal_application(SIGCONT)


async def shift_clock(cluster: Cluster, node: Node, generator: random.Random) -> None:
    offset_s = generator.choice(CLOCK_OFFSETS_S)
    with record_fault(cluster, "clock", node, offset_s):
        node.write_shim_settings(clock_offset_s=offset_s)
        await asyncio.sleep(2 * generator.choice(DURATIONS_S))
        node.write_shim_settings()


async def delay_syncs(cluster: Cluster, node: Node, generator: random.Random) -> None:
    delay_s = generator.choice((0.1, 0.4, 1, 3))
    with record_fault(cluster, "slow_disk", node, delay_s):
        node.write_shim_settings(sync_delay_s=delay_s)
        await wait_for_duration(generator)
        node.write_shim_settings()


async def cut_node_links(cluster: Cluster, node: Node, generator: random.Random) -> None:
    """Cuts the links to all or some peers, in one direction or both."""
    others = [other for other in cluster.nodes if other is not node]
    peers = generator.sample(others, generator.choice((len(others), generator.randint(1, len(others)))))
    outbound, inbound = [(node, peer) for peer in peers], [(peer, node) for peer in peers]
    async with cut_links(cluster, generator.choice((outbound, inbound, outbound + inbound))):
        await wait_for_duration(generator)


EPISODES: tuple[Episode, ...] = (
    kill_node,
    terminate_node,
    drain_node,
    pause_node,
    cut_power,
    cut_power,
    replace_disk,
    replace_disk,
    kill_application,
    pause_application,
    shift_clock,
    shift_clock,
    delay_syncs,
    cut_node_links,
    cut_node_links,
)

"""Faults that need a certain load or a certain moment, which the random cycles rarely meet."""

import asyncio
import random
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import ExitStack, asynccontextmanager
from signal import SIGCONT, SIGKILL, SIGSTOP

from history.cluster.cluster import REGIONS, Cluster, get_region, wait_for_nodes
from history.cluster.node import Node
from history.faults.changes import create_joiner, run_change
from history.faults.episodes import cut_links, record_fault, run_drain, stop_node
from history.workload.api import Api
from history.workload.wallets import Signers, create_transfers, send_ordered_batches

Scenario = Callable[[Api, Signers, random.Random], Awaitable[None]]
SCENARIO_VALIDATOR_COUNT = 7
# Nodes drop unused batches after 30 s.
OUTAGE_S = 38
# The chain's limit during the outages. The senders' batches exceed it together, so each outage begins with full queues.
ORDERED_RATE, ORDERED_BATCH_SIZE = 4000, 1000
# For the queued transfers to become final after an outage.
BACKLOG_S = 10
# At this limit, most of a large batch waits for admission.
OVERLOADED_RATE, LARGE_BATCH_SIZE = 500, 2500
# Longer than the halt that `check_drained_stops` permits.
DRAINED_STOP_S = 16
# Between the exit of `drain` and SIGTERM.
STOP_DELAY_S = 3
# For all members but one to attest.
ATTESTATION_S = 10


@asynccontextmanager
async def apply_ordered_load(api: Api, signers: Signers, nodes: list[Node]) -> AsyncIterator[None]:
    """Runs four senders."""
    senders = (send_ordered_batches(api, signers, node, ORDERED_BATCH_SIZE, 0) for node in (4 * nodes)[:4])
    tasks = list(map(asyncio.create_task, senders))
    try:
        await asyncio.sleep(3)
        yield
        await asyncio.sleep(BACKLOG_S)
    finally:
        for task in tasks:
            task.cancel()


async def drain_and_stop(cluster: Cluster, node: Node, trial_end: asyncio.Barrier) -> None:
    is_drained = await run_drain(cluster, node, STOP_DELAY_S)
    await trial_end.wait()
    if is_drained:
        async with stop_node(cluster, node, "drained_stop"):
            await asyncio.sleep(DRAINED_STOP_S)


async def prepare_validators(api: Api, _signers: Signers, generator: random.Random) -> None:
    """Afterwards the set can do without two validators."""
    cluster = api.cluster
    joiners = [await create_joiner(cluster) for _ in range(SCENARIO_VALIDATOR_COUNT - len(cluster.validators))]
    await run_change(cluster, generator, cluster.validators + joiners, ORDERED_RATE)


async def drain_during_stalled_change(api: Api, _signers: Signers, generator: random.Random) -> None:
    """Drains f validators that stay, while a change to a set with a lower f waits for its joiner's application."""
    cluster = api.cluster
    joiner = await create_joiner(cluster)
    await cluster.wait_until_ready([joiner])
    stayers = generator.sample(cluster.validators, 3 * cluster.fault_bound - 1)
    drained_nodes, trial_end = stayers[: cluster.fault_bound], asyncio.Barrier(cluster.fault_bound + 1)
    async with asyncio.TaskGroup() as tasks:
        with record_fault(cluster, "application", joiner, "SIGSTOP"):
            joiner.signal_application(SIGSTOP)
            await wait_for_nodes("lag", [joiner], lambda node: node.status["application"]["state"] != "ready")
            tasks.create_task(run_change(cluster, generator, [*stayers, joiner], ORDERED_RATE))
            await asyncio.sleep(ATTESTATION_S)
            for node in drained_nodes:
                tasks.create_task(drain_and_stop(cluster, node, trial_end))
            await trial_end.wait()
        joiner.signal_application(SIGCONT)


async def cut_region_under_load(api: Api, signers: Signers, _generator: random.Random) -> None:
    """Cuts off a region of up to f validators, or else f of its validators, while the others continue."""
    cluster = api.cluster
    regions = ([node for node in cluster.validators if get_region(node) == region] for region in REGIONS)
    minority = min(filter(None, regions), key=lambda nodes: abs(len(nodes) - cluster.fault_bound))[
        : cluster.fault_bound
    ]
    links = [(source, target) for source in minority for target in cluster.nodes if target not in minority]
    async with (
        apply_ordered_load(api, signers, minority),
        cut_links(cluster, links + [(target, source) for source, target in links]),
    ):
        await asyncio.sleep(OUTAGE_S)


async def pause_applications_under_load(api: Api, signers: Signers, generator: random.Random) -> None:
    """Fewer than t applications run, so the blocks become empty."""
    cluster = api.cluster
    victims = generator.sample(cluster.validators, cluster.fault_bound + 1)
    async with apply_ordered_load(api, signers, [node for node in cluster.validators if node not in victims][:2]):
        with ExitStack() as faults:
            for node in victims:
                faults.enter_context(record_fault(cluster, "application", node, "SIGSTOP"))
                node.signal_application(SIGSTOP)
                faults.callback(node.signal_application, SIGCONT)
            await asyncio.sleep(OUTAGE_S)


async def drain_leaver_under_load(api: Api, signers: Signers, generator: random.Random) -> None:
    """The epoch ends during the trial."""
    cluster = api.cluster
    leaver, joiner = generator.choice(cluster.validators), await create_joiner(cluster)
    await cluster.wait_until_ready([joiner])
    roster = [joiner if node is leaver else node for node in cluster.validators]
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(send_ordered_load(api, signers, leaver))
        tasks.create_task(run_change(cluster, generator, roster, OVERLOADED_RATE))
        await asyncio.sleep(1)
        await drain_and_stop(cluster, leaver, asyncio.Barrier(1))


async def send_ordered_load(api: Api, signers: Signers, node: Node) -> None:
    """Stays within OVERLOADED_RATE, and ends after a trial of `drain` would."""
    task = asyncio.create_task(send_ordered_batches(api, signers, node, OVERLOADED_RATE // 20, 0.1))
    await asyncio.wait([task], timeout=OUTAGE_S)
    task.cancel()


async def stop_nodes_during_admission(api: Api, signers: Signers, generator: random.Random) -> None:
    """Stops a validator, and then a follower's upstream, while the rest of a large batch waits there."""
    cluster = api.cluster
    validator, archive = generator.choice(cluster.validators), cluster.archives[0]
    follower = next(node for node in cluster.nodes if node.name.startswith("follower"))

    async def start_batch(tasks: asyncio.TaskGroup, node: Node) -> None:
        batch = create_transfers(api, signers, signers.ordered_senders.pop(), range(LARGE_BATCH_SIZE))
        tasks.create_task(api.send_request("batch", node, request=batch))
        await asyncio.sleep(1)

    async with asyncio.TaskGroup() as tasks:
        await start_batch(tasks, validator)
        async with stop_node(cluster, validator, "terminate"):
            await asyncio.sleep(LARGE_BATCH_SIZE / OVERLOADED_RATE)
        await start_batch(tasks, follower)
        await archive.stop_process(SIGKILL)
        with record_fault(cluster, "kill", archive):
            await asyncio.sleep(LARGE_BATCH_SIZE / OVERLOADED_RATE)
        archive.start_process()


async def wait_for_blocks(_api: Api, _signers: Signers, _generator: random.Random) -> None:
    await asyncio.sleep(5)


# Each change sets the limit that the later scenarios need.
SCENARIOS: tuple[Scenario, ...] = (
    prepare_validators,
    cut_region_under_load,
    pause_applications_under_load,
    drain_during_stalled_change,
    drain_leaver_under_load,
    stop_nodes_during_admission,
)

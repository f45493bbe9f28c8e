"""Runs the cluster, the workload and the faults together, and returns their record."""

import asyncio
import contextlib
import dataclasses
from signal import SIGKILL

import aiohttp

from history.cluster.cluster import Cluster, StepError
from history.cluster.commands import CommandError
from history.cluster.node import Node
from history.faults import liar
from history.faults.schedule import Schedule
from history.options import Options
from history.record import LEVELS, Record
from history.workload.api import Api
from history.workload.readers import Indexer, follow_stream, poll_status
from history.workload.wallets import Signers, create_signers, run_wallet, send_batches

SETTLING_TIME_S = 5


async def record_history(options: Options) -> Record:
    signers = create_signers(options)
    settings = {name: str(value) for name, value in dataclasses.asdict(options).items()}
    cluster = Cluster(options, Record(settings, balances=signers.get_balances()))
    await cluster.create_chain()
    # Waits and streams hold many connections for long.
    connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout()
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
        await run_cluster(Api(cluster, session), signers)
        # The lying upstream needs the session while a follower runs.
        await asyncio.gather(*(node.stop_process(SIGKILL) for node in cluster.nodes if node.process))
    for node in cluster.nodes:
        lines = node.log_path.read_text(errors="replace").splitlines()
        cluster.record.log_lines[node.name] = [line for line in lines if " INFO " not in line]
    return cluster.record


async def launch_follower(cluster: Cluster, role: str, upstream_urls: list[str]) -> Node:
    node = await cluster.create_node(role)
    await cluster.initialize_follower(node, upstream_urls)
    await cluster.launch_node(node)
    return node


async def run_cluster(api: Api, signers: Signers) -> None:
    cluster, create_random = api.cluster, api.cluster.options.create_random
    proxy, indexer = liar.Liar(cluster, api.session, create_random("liar")), Indexer(api)
    await proxy.start_server()
    # One follower has only the liar, and the other can leave it.
    deceived = await launch_follower(cluster, "deceived", [liar.URL])
    follower = await launch_follower(cluster, "follower", [liar.URL, cluster.archives[1].url])
    recipients = [signer.account for signer in signers.wallets]
    async with asyncio.TaskGroup() as tasks:
        watcher = tasks.create_task(watch_nodes(api, indexer))
        clients = [
            tasks.create_task(indexer.follow_chain(create_random("indexer"))),
            tasks.create_task(send_batches(api, signers, create_random("batches"))),
            *(
                tasks.create_task(run_wallet(api, key, recipients, create_random(key.account)))
                for key in signers.wallets
            ),
        ]
        try:
            await Schedule(api, signers, proxy, [deceived, follower]).run_faults()
        except* (CommandError, StepError):
            print("the run ends early, after a failed step")
        for task in clients:
            task.cancel()
        await asyncio.sleep(SETTLING_TIME_S)
        watcher.cancel()
    await fetch_remaining_blocks(indexer)


async def watch_nodes(api: Api, indexer: Indexer) -> None:
    """Starts the readers of each new node."""
    cluster, watched_count = api.cluster, 0
    async with asyncio.TaskGroup() as tasks:
        while True:
            for node in cluster.nodes[watched_count:]:
                tasks.create_task(poll_status(api, node))
                tasks.create_task(indexer.send_reads(node, cluster.options.create_random(node.name)))
                for level in LEVELS:
                    tasks.create_task(follow_stream(api, node, level))
            watched_count = len(cluster.nodes)
            await asyncio.sleep(0.1)


async def fetch_remaining_blocks(indexer: Indexer) -> None:
    """Completes the record's chain beyond every height that an earlier response can have named."""
    cluster = indexer.api.cluster
    last_height = cluster.top_height + 10
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(SETTLING_TIME_S + 20 * cluster.options.block_interval_ms / 1000):
            while len(indexer.blocks) < last_height:
                for node in cluster.archives:
                    await indexer.fetch_blocks(node)
                await asyncio.sleep(0.1)

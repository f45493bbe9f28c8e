"""`sync-state` while the archives lack blocks that are older than the retention."""

import asyncio
import random
import re
import time
from signal import SIGKILL

from history.cluster.cluster import Cluster
from history.cluster.commands import CommandError
from history.cluster.node import Node
from history.faults.episodes import erase_disk, record_fault, replace_disk, stop_node
from history.workload.api import Api
from history.workload.wallets import Signers

# Longer than the margin of `check_archived_blocks`.
OBSERVATION_S = 7
# The discard port of the node's own namespace, where nothing listens.
CLOSED_URL = "http://127.0.0.1:9"


async def replace_disk_without_archives(api: Api, _signers: Signers, generator: random.Random) -> None:
    """One archive is stopped already. `sync-state` may fail without both, and must succeed with one."""
    cluster = api.cluster
    node = generator.choice(cluster.validators)
    await node.stop_process(SIGKILL)
    with record_fault(cluster, "disk_loss", node):
        await erase_disk(node)
        async with stop_node(cluster, cluster.archives[0], "terminate"):
            try:
                await node.run_tiercert(*cluster.get_sync_arguments(node))
            except CommandError as error:
                cluster.record_step(f"refused sync-state: {error}", time.time())
        await cluster.sync_state(node)
    node.start_process()
    await asyncio.sleep(OBSERVATION_S)


async def replace_disk_behind_archive(cluster: Cluster, archive: Node, generator: random.Random) -> None:
    """Starts the stopped `archive` without an upstream at first, so that it answers with its old height."""
    config_text, node = archive.config_path.read_text(), generator.choice(cluster.validators)
    with record_fault(cluster, "lag", archive):
        archive.config_path.write_text(re.sub(r"upstreams = \[[^]]*]", f'upstreams = ["{CLOSED_URL}"]', config_text))
        archive.start_process()
        await replace_disk(cluster, node, generator)
        await cluster.wait_until_ready([node])
        await asyncio.sleep(OBSERVATION_S)
        async with stop_node(cluster, archive, "terminate"):
            # Its first upstreams may all have left the set and pruned.
            upstreams = f'upstreams = ["{cluster.archives[0].url}", '
            archive.config_path.write_text(config_text.replace("upstreams = [", upstreams))

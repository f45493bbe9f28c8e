"""Decides which faults and procedures overlap."""

import asyncio
import itertools
import random
import time
from collections.abc import Awaitable
from signal import SIGKILL

from history.cluster.cluster import StepError
from history.cluster.commands import CommandError
from history.cluster.node import Node
from history.faults.archives import replace_disk_behind_archive, replace_disk_without_archives
from history.faults.changes import change_validators
from history.faults.episodes import EPISODES, Episode, record_fault, replace_disk
from history.faults.liar import Liar
from history.faults.outages import audit_disks, cut_all_power, force_handover, partition_validators
from history.faults.scenarios import SCENARIOS, Scenario, wait_for_blocks
from history.workload.api import Api
from history.workload.wallets import Signers

OUTAGES = (audit_disks, partition_validators, audit_disks, force_handover)
# Long enough that the checks of progress and of accepted transactions apply to every node.
QUIET_PERIOD_S = 8
# Of a power cut of all nodes during a change.
BLACKOUT_PROBABILITY = 0.4


class Schedule:
    def __init__(self, api: Api, signers: Signers, liar: Liar, deceived_followers: list[Node]) -> None:
        self.api, self.cluster, self.signers, self.liar = api, api.cluster, signers, liar
        self.deceived_names = [node.name for node in deceived_followers]

    async def run_step(self, name: str, action: Awaitable[None]) -> None:
        """Records the step. A failure ends the run, because the cluster's state is then unknown."""
        start = time.time()
        try:
            await action
        except (CommandError, StepError) as error:
            self.cluster.record_step(name, start, str(error))
            raise
        self.cluster.record_step(name, start)

    async def wait_for_recovery(self) -> None:
        await self.run_step("recovery", self.cluster.wait_until_ready(self.cluster.nodes))

    async def run_faults(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            supervision = tasks.create_task(self.run_step("supervision", self.fail_on_exit()))
            await self.run_cycles()
            await self.run_scenarios()
            supervision.cancel()

    async def fail_on_exit(self) -> None:
        """Raises once a process ends that no fault has stopped."""
        while True:
            for node in self.cluster.nodes:
                if node.process and node.process.poll() is not None:
                    raise StepError(f"{node.name} exited with status {node.process.returncode}")
            await asyncio.sleep(0.1)

    async def run_cycles(self) -> None:
        """Each cycle has a change under faults, more faults, and an outage."""
        options = self.cluster.options
        deadline = time.time() + options.duration_s
        await self.wait_for_recovery()
        for index in itertools.count():
            generator = options.create_random(f"cycle {index}")
            async with asyncio.TaskGroup() as tasks:
                change = change_validators(self.cluster, options.create_random(f"change {index}"))
                tasks.create_task(self.run_step("change", change))
                if generator.random() < BLACKOUT_PROBABILITY:
                    await asyncio.sleep(generator.uniform(0, 8))
                    await self.run_step("cut_all_power", cut_all_power(self.api, generator))
                    await self.wait_for_recovery()
                for _ in range(2):
                    await self.run_overlapping_faults(generator)
            await self.wait_for_recovery()
            await asyncio.sleep(QUIET_PERIOD_S)
            outage = OUTAGES[index % len(OUTAGES)]
            await self.run_step(outage.__name__, outage(self.api, generator))
            await self.wait_for_recovery()
            if time.time() > deadline:
                return

    async def run_scenarios(self) -> None:
        """One archive is stopped meanwhile, until it lacks blocks that are older than the retention."""
        cluster, generator = self.cluster, self.cluster.options.create_random("scenarios")
        archive = cluster.archives[1]
        await archive.stop_process(SIGKILL)
        with record_fault(cluster, "kill", archive):
            last_height = cluster.top_height + cluster.record.genesis["retain_blocks"] * 5 // 4
            for scenario in SCENARIOS:
                await self.run_scenario(scenario, generator)
            while cluster.top_height < last_height:
                await self.run_scenario(wait_for_blocks, generator)
            await self.run_scenario(replace_disk_without_archives, generator)
        await self.run_step("replace_disk_behind_archive", replace_disk_behind_archive(cluster, archive, generator))
        await self.wait_for_recovery()

    async def run_scenario(self, scenario: Scenario, generator: random.Random) -> None:
        await self.run_step(scenario.__name__, scenario(self.api, self.signers, generator))
        running_nodes = [node for node in self.cluster.nodes if node.process]
        await self.run_step("recovery", self.cluster.wait_until_ready(running_nodes))

    async def run_overlapping_faults(self, generator: random.Random) -> None:
        """May stop more than f validators, but replaces at most one disk."""
        cluster = self.cluster
        followers = [node for node in cluster.nodes if node not in cluster.validators]
        validators = generator.sample(cluster.validators, generator.randint(1, cluster.fault_bound + 1))
        has_disk_loss = False
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.liar.tell_lie(self.deceived_names, random.Random(generator.random())))
            for node in validators + generator.sample(followers, 2):
                episode = generator.choice(EPISODES)
                is_unsuited = episode.__name__ == "drain_node" and node in followers
                if is_unsuited or (episode is replace_disk and has_disk_loss):
                    episode = EPISODES[0]
                has_disk_loss |= episode is replace_disk
                tasks.create_task(self.run_episode(episode, node, random.Random(generator.random())))
        await self.wait_for_recovery()

    async def run_episode(self, episode: Episode, node: Node, generator: random.Random) -> None:
        await asyncio.sleep(generator.uniform(0, 5))
        node.is_reserved = True
        await self.run_step(f"{episode.__name__} {node.name}", episode(self.cluster, node, generator))
        node.is_reserved = False

"""Faults of the processes, links and processors of a plain cluster."""

import asyncio
import contextlib
import os
import subprocess
from collections.abc import AsyncIterator
from functools import partial

from ..faults import CONTROLLER_LEASE_S
from ..local_cluster import Topology
from ..processes import ServerProcess, stop_processes
from .base import Faults, Scenario

BUSY_LOOP_COUNT = 6


class ProcessScenario(Scenario):
    """Each fault of `faults.py` once. Kafka's consumers would keep the logs from becoming idle."""

    topology = Topology()
    is_secure = True

    def list_faults(self) -> Faults:
        faults = list(self.injector.scenarios.items())
        self.generator.shuffle(faults)
        return faults


class NetworkScenario(Scenario):
    is_secure = True

    def list_faults(self) -> Faults:
        cluster = self.cluster
        faults: Faults = [
            ("cut_from_servers", partial(self.isolate_head, cluster.processes)),
            ("cut_from_nodes", partial(self.isolate_head, cluster.nodes)),
            ("cut_from_controllers", partial(self.isolate_head, cluster.controllers)),
            ("drop_sent_packets", partial(self.isolate_head, cluster.processes, True)),
            ("flap_links", self.flap_links),
            ("cut_one_link", self._cut_one_link),
            ("drop_responses_and_kill", self._drop_responses_and_kill),
            ("split_nodes", self._split_nodes),
            ("cut_all_from_controllers", self._cut_all_from_controllers),
            *self.select_faults("kill_head", "pause_processes"),
        ] * 2
        self.generator.shuffle(faults)
        return faults

    async def _cut_one_link(self) -> None:
        await self.isolate_head(self.generator.sample(self.cluster.nodes, 1))

    async def _drop_responses_and_kill(self) -> None:
        """The clients must repeat committed appends at another head."""
        head = self.injector.choose_head()
        async with self.cut_links([head.host], [self.client_host], is_one_way=True):
            await asyncio.sleep(2)
            await stop_processes([head])

    async def _split_nodes(self) -> None:
        """Each half keeps the controllers, and could form a chain."""
        hosts = [node.host for node in self.generator.sample(self.cluster.nodes, 4)]
        async with self.cut_links(hosts[:2], hosts[2:]):
            await asyncio.sleep(5)

    async def _cut_all_from_controllers(self) -> None:
        nodes, controllers = self.cluster.nodes, self.cluster.controllers
        async with self.cut_links([n.host for n in nodes], [c.host for c in controllers]):
            await asyncio.sleep(CONTROLLER_LEASE_S)
            await self.injector.record_outage(1, "no link to the controllers")


class StarvationScenario(Scenario):
    """Servers share one processor with busy loops, so that their timers and threads are late."""

    def list_faults(self) -> Faults:
        cluster = self.cluster
        return [
            ("starve_head", self._starve_head),
            ("starve_nodes", partial(self._starve_and_kill, cluster.nodes)),
            ("starve_controllers", partial(self._starve_and_kill, cluster.controllers)),
            ("starve_head", self._starve_head),
            ("starve_servers", partial(self._starve_and_kill, cluster.processes)),
        ]

    @contextlib.asynccontextmanager
    async def _starve_processes(self, processes: list[ServerProcess]) -> AsyncIterator[None]:
        processors = os.sched_getaffinity(0)
        processor = self.generator.choice(sorted(processors))
        command = ["taskset", "-c", str(processor), "sh", "-c", "while :; do :; done"]
        with contextlib.ExitStack() as cleanup:
            for _ in range(BUSY_LOOP_COUNT):
                cleanup.callback(cleanup.enter_context(subprocess.Popen(command)).kill)
            for process in processes:
                process.set_processors({processor})
                cleanup.callback(process.set_processors, processors)
            yield

    async def _starve_head(self) -> None:
        async with self._starve_processes([self.injector.choose_head()]):
            await asyncio.sleep(6)
            await self.wait_for_new_append("cli-600s", 20)

    async def _starve_and_kill(self, processes: list[ServerProcess]) -> None:
        async with self._starve_processes(processes):
            await asyncio.sleep(6)
            await stop_processes([self.injector.choose_head()])
            await asyncio.sleep(6)

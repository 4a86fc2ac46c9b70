"""Three sites that fail in turn, each with three controllers and two nodes."""

import asyncio
import time
from functools import partial

from ..faults import RECOVERY_TIMEOUT_S
from ..local_cluster import Topology
from ..network import Host
from ..processes import ServerProcess, stop_processes, suspend_processes
from ..session import JsonObject
from ..workload import Client
from .base import Faults, Scenario

SITES = ("east", "west", "north")
SPREAD_TIMEOUT_S = 60
RESUMPTION_TIMEOUT_S = 30


class SiteScenario(Scenario):
    topology = Topology(controller_count=9, node_count=6, sites=SITES, has_kafka=True)
    _outage_count = 0

    async def prepare_clients(self) -> list[Client]:
        return [*await super().prepare_clients(), self._record_epochs()]

    def list_faults(self) -> Faults:
        faults: Faults = []
        for action in (self._cut_site, self._kill_site, self._pause_site):
            for site in self.generator.sample(SITES, len(SITES)):
                faults.append((f"{action.__name__.lstrip('_')} {site}", partial(action, site)))
            faults.append(("wait_until_spread", self._wait_until_spread))
        return [
            *faults,
            ("cut_all_sites", self._cut_all_sites),
            ("cut_sites_without_recovery", self._cut_sites_without_recovery),
            ("wait_until_spread", self._wait_until_spread),
            ("wipe_site", partial(self._wipe_site, self.generator.choice(SITES))),
            ("wait_until_spread", self._wait_until_spread),
        ]

    def count_evidence(self) -> dict[str, int]:
        return super().count_evidence() | {
            "outages with appends": self._outage_count,
            "epochs with known sites": len(self.history.epoch_sites),
        }

    async def _record_epochs(self) -> None:
        while not self.session.is_stopping:
            status = await self.session.fetch_status(has_changes=True)
            for change in status["changes"] if status else []:
                if change["topic"] == self.session.topic:
                    sites = [self.cluster.sites[node] for node in change["members"]]
                    self.history.epoch_sites[change["log"], change["epoch"]] = sites
            await asyncio.sleep(1)

    def _list_processes(self, site: str) -> list[ServerProcess]:
        return [p for p in self.cluster.processes if self.cluster.sites[p.name] == site]

    def _list_hosts(self, *sites: str) -> list[Host]:
        return [self._list_processes(site)[0].host for site in sites]

    async def _wait_for_resumption(self) -> None:
        """Every log must accept appends during the outage, without an operator."""
        for log in self.session.routes:
            await self.wait_for_new_append(f"writer-{log}-0", RESUMPTION_TIMEOUT_S)
        self._outage_count += 1
        await self.injector.sleep_up_to(4)

    async def _wait_for_controllers(self) -> None:
        """A second outage while restarted controllers still lack their votes may stop the logs."""
        await self.injector.wait_until_started()
        await self.session.wait_for_status(
            lambda status: all(controller["up"] for controller in status["controllers"])
        )

    async def _cut_site(self, site: str) -> None:
        async with self.cut_links(self._list_hosts(site), self._list_hosts(*SITES)):
            await self._wait_for_resumption()

    async def _kill_site(self, site: str) -> None:
        await self._wait_for_controllers()
        await stop_processes(self._list_processes(site))
        await self._wait_for_resumption()

    async def _pause_site(self, site: str) -> None:
        await self._wait_for_controllers()
        with suspend_processes(self._list_processes(site)):
            await self._wait_for_resumption()

    async def _wipe_site(self, site: str) -> None:
        await self._kill_site(site)
        for process in self._list_processes(site):
            process.wipe_directory()

    async def _cut_all_sites(self) -> None:
        """Two nodes of one site could form a chain of the minimum length."""
        async with self.cut_links(self._list_hosts(*SITES), self._list_hosts(*SITES)):
            await self.injector.record_outage(5, "every site is alone")

    async def _cut_sites_without_recovery(self) -> None:
        for site in SITES * 2:
            async with self.cut_links(self._list_hosts(site), self._list_hosts(*SITES)):
                await asyncio.sleep(self.generator.uniform(1, 4))
        await self.session.wait_until_whole(RECOVERY_TIMEOUT_S, "outages in turn")

    async def _wait_until_spread(self) -> None:
        def is_spread(status: JsonObject) -> bool:
            return all(
                {self.cluster.sites[member["node"]] for member in log["members"]} == set(SITES)
                for log in status["logs"]
            )

        start = time.monotonic()
        spread = self.session.wait_for_status(is_spread)
        await self.wait_for_result(spread, SPREAD_TIMEOUT_S, "a member of each log in each site")
        self.injector.record_fault(f"  spread after {time.monotonic() - start:.1f} s")

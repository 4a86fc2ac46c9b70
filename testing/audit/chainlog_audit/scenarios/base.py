"""What all scenarios share: a host for each server or site, the clients, and network faults."""

import asyncio
import contextlib
import functools
import itertools
import json
import random
from collections.abc import AsyncIterator, Awaitable, Iterable
from pathlib import Path
from typing import NamedTuple, TypeVar

from ..faults import RECOVERY_TIMEOUT_S, Fault, FaultInjector
from ..history import History
from ..http_client import fetch_http_lines
from ..java_drivers import JavaDrivers
from ..kafka_clients import KafkaClients
from ..local_cluster import LocalCluster, Topology
from ..network import Host, create_bridge, create_host
from ..processes import ServerProcess, run_command, stop_processes, suspend_processes
from ..security import ClientSecurity, create_local_security
from ..session import Session
from ..workload import Client, WorkloadOptions, record_history

MAX_HOST_COUNT = 16
FAULT_TIMEOUT_S = 240

T = TypeVar("T")
Faults = list[tuple[str, Fault]]


class ScenarioOptions(NamedTuple):
    executable: Path
    previous_executable: Path | None
    directory: Path
    seed: int


class ScenarioError(Exception):
    """The cluster did not do what a step of the scenario expects."""


class Scenario:
    """A subclass lists its faults, and counts the evidence that its mechanisms occurred."""

    topology = Topology(has_kafka=True)
    is_secure = False
    has_fencing = True

    def __init__(self, options: ScenarioOptions, cleanup: contextlib.ExitStack) -> None:
        self.options = options
        self.cleanup = cleanup
        self.generator = random.Random(options.seed)
        self.client_host = create_bridge()
        indexes = itertools.count(1)
        locate_host = functools.cache(
            lambda _: create_host(self.client_host, next(indexes), cleanup)
        )
        self.host_addresses = [Host(index, ()).address for index in range(1, MAX_HOST_COUNT)]
        security, server_options = ClientSecurity(), ["--insecure"]
        if self.is_secure:
            member_directory = options.directory / "member"
            security = create_local_security(
                options.executable, member_directory, self.host_addresses
            )
            server_options = ["--security-dir", str(member_directory)]
        role_options = {
            role: ["--skip-warm-up", *self.select_options(role, server_options)]
            for role in ("controller", "node", "gateway")
        }
        self.cluster = LocalCluster(
            options.executable, options.directory, self.topology, role_options, locate_host
        )
        self.session = Session([node.address for node in self.cluster.nodes], "audit", security)
        self.session.gateway_addresses = [gateway.address for gateway in self.cluster.gateways]
        self.history: History = self.session.history
        self.injector = FaultInjector(self.session, self.cluster, self.generator)
        self.drivers = JavaDrivers(options.executable, options.directory, security)
        self._positive_sample_counts: dict[str, int] = {}
        self.kafka = KafkaClients(self.session, self.drivers, self.cluster.kafka_addresses)

    def select_options(self, role: str, security_options: list[str]) -> list[str]:
        return security_options

    async def prepare_clients(self) -> list[Client]:
        """Runs once the topics exist, and returns the clients beyond the usual ones."""
        has_kafka = self.topology.has_kafka
        return [self.kafka.run_clients(self.create_generator())] if has_kafka else []

    def list_faults(self) -> Faults:
        raise NotImplementedError

    async def finish_history(self) -> None:
        """Runs after the clients have ended and the replicas were read."""

    def count_evidence(self) -> dict[str, int]:
        """The scenario fails if a count is 0."""
        evidence = {"changes of a head": self.count_head_changes()} | self._positive_sample_counts
        if self.topology.has_kafka:
            records = [record for read in self.history.kafka_reads for record in read.records]
            evidence["Kafka records read"] = len(records)
            evidence["Kafka records with request ids"] = sum(bool(r.request) for r in records)
        return evidence

    def count_head_changes(self) -> int:
        pairs = itertools.pairwise(sorted(self.history.heads))
        return sum(first[0] == second[0] and first[2] != second[2] for first, second in pairs)

    async def run_scenario(self) -> None:
        options = WorkloadOptions(
            self.options.seed, self.drivers, 0, self.has_fencing, self.prepare_clients
        )
        try:
            self.cluster.start_processes()
            await record_history(self.session, options, RECOVERY_TIMEOUT_S, self._inject_faults)
            if not self.history.failures:
                await self._run_step("the final step", self.finish_history())
        finally:
            await stop_processes(self.cluster.processes)

    async def _inject_faults(self) -> None:
        for name, fault in self.list_faults():
            if not await self._run_step(name, self.injector.inject_fault(name, fault)):
                await self.save_status()
                # The final read needs the processes that the interrupted fault has killed.
                self.cluster.start_processes()
                return
        await self.injector.wait_until_started()

    async def _run_step(self, name: str, step: Awaitable[bool | None]) -> bool | None:
        try:
            return await self.wait_for_result(step, FAULT_TIMEOUT_S, "its end")
        except ScenarioError as error:
            self.session.record_failure("scenario", f"{name}: {error}")
            return False

    async def save_status(self) -> None:
        status = await self.session.fetch_status(has_changes=True)
        (self.options.directory / "status.json").write_text(json.dumps(status, indent=1))

    @staticmethod
    async def wait_for_result(step: Awaitable[T], timeout_s: float, description: str) -> T:
        try:
            return await asyncio.wait_for(step, timeout_s)
        except TimeoutError:
            raise ScenarioError(f"waited {timeout_s} s for {description}") from None

    async def wait_for_new_append(self, client_id: str, timeout_s: float) -> None:
        """Waits for the acknowledgement of an append that `client_id` first sends from now on."""

        async def poll_acknowledgements() -> None:
            appends = self.history.appends
            index = len(appends)
            earlier_entries = {a.entry for a in appends if a.entry.client_id == client_id}
            while not any(
                append.entry.client_id == client_id
                and append.offset >= 0
                and append.entry not in earlier_entries
                for append in appends[index:]
            ):
                await asyncio.sleep(0.2)

        await self.wait_for_result(poll_acknowledgements(), timeout_s, f"an append of {client_id}")

    def create_generator(self) -> random.Random:
        return random.Random(self.generator.random())

    def select_faults(self, *names: str) -> Faults:
        return [(name, self.injector.scenarios[name]) for name in names]

    async def run_chainlog(self, *arguments: str, uses_cluster: bool = True) -> str:
        """Returns the standard output of a command that must succeed."""
        bootstrap = ["--bootstrap", ",".join(self.session.addresses)] if uses_cluster else []
        command = [str(self.options.executable), *arguments, *bootstrap]
        status, output, errors = await run_command(command, self.session.security)
        if status:
            raise ScenarioError(f"chainlog {' '.join(arguments)}: {status=}, {errors[-500:]}")
        return output

    @contextlib.asynccontextmanager
    async def cut_links(
        self, sources: Iterable[Host], destinations: Iterable[Host], is_one_way: bool = False
    ) -> AsyncIterator[None]:
        """Drops the packets between the two groups during the block."""
        links = {(a, b) for a, b in itertools.product(sources, destinations) if a != b}
        if not is_one_way:
            links |= {(destination, source) for source, destination in links}

        async def set_links(is_up: bool) -> None:
            await asyncio.gather(*(asyncio.to_thread(a.set_link, b, is_up) for a, b in links))

        await set_links(False)
        try:
            yield
        finally:
            await set_links(True)

    @staticmethod
    async def pause_processes(processes: list[ServerProcess], duration_s: float) -> None:
        with suspend_processes(processes):
            await asyncio.sleep(duration_s)

    async def flap_links(self) -> None:
        """Each short cut loses a few packets, which TCP then repeats."""
        for _ in range(20):
            servers = self.generator.sample(self.cluster.nodes + self.cluster.gateways, 2)
            async with self.cut_links([servers[0].host], [servers[1].host], is_one_way=True):
                await self.injector.sleep_up_to(0.2)
            await self.injector.sleep_up_to(0.1)

    async def sample_metric(self, processes: list[ServerProcess], name: str) -> None:
        """A client that counts, as evidence, how often the gauge `name` is above 0."""
        self._positive_sample_counts[name], generator = 0, self.create_generator()
        while not self.session.is_stopping:
            await asyncio.sleep(2)
            host, port = generator.choice(processes).address.split(":")
            arguments = (self.session.security, f"{host}:{int(port) + 2}", "/metrics", None)
            for line in await asyncio.to_thread(fetch_http_lines, *arguments):
                if line.startswith(name.encode()) and float(line.split()[-1]) > 0:
                    self._positive_sample_counts[name] += 1

    async def isolate_head(self, peers: list[ServerProcess], is_one_way: bool = False) -> None:
        """The head still reaches the clients, which can therefore see a stale answer."""
        head = self.injector.choose_head()
        async with self.cut_links([head.host], (peer.host for peer in peers), is_one_way):
            await asyncio.sleep(self.generator.uniform(3, 6))

"""Native, HTTP and Kafka clients behind three gateways with a limited certificate."""

import asyncio
import signal
from functools import partial

from ..faults import CONTROLLER_LEASE_S
from ..http_client import send_http_request
from ..local_cluster import Topology
from ..processes import run_command, stop_processes, suspend_processes
from ..security import create_certificate
from ..session import CHECKPOINT_TOPIC
from ..workload import Client
from .base import Faults, Scenario, ScenarioError

EXCLUDED_TOPIC = "excluded"
# So low that the gateways space their writes at the load of the audit.
COALESCING_RATE = 50
WRITE_INTERVAL_METRIC = "chainlog_gateway_write_interval_seconds"
# The documented takeover needs at most 1.3 s. The rest allows for a loaded machine.
TAKEOVER_TIMEOUT_S = 10
# After this time without a head, a gateway fails the appends that it holds.
GATEWAY_HOLD_TIMEOUT_S = 5


class GatewayScenario(Scenario):
    topology = Topology(gateway_count=3, has_kafka=True)
    is_secure = True
    _refusal_count = 0

    def select_options(self, role: str, security_options: list[str]) -> list[str]:
        if role != "gateway":
            return security_options
        directory = self.options.directory / "gateway-security"
        limit = ["--gateway", "--allow", "append,read", "--topics", f"audit,{CHECKPOINT_TOPIC}"]
        create_certificate(self.options.executable, directory, self.host_addresses, *limit)
        return ["--security-dir", str(directory), "--coalescing-rate", str(COALESCING_RATE)]

    async def prepare_clients(self) -> list[Client]:
        await self.run_chainlog("topic", "create", EXCLUDED_TOPIC, "--logs", "1")
        sampler = self.sample_metric(self.cluster.gateways, WRITE_INTERVAL_METRIC)
        return [*await super().prepare_clients(), sampler]

    def list_faults(self) -> Faults:
        faults: Faults = [
            *(
                (f"{action.__name__.lstrip('_')} {index}", partial(action, index))
                for action in (self._kill_gateway, self._pause_gateway, self._cut_gateway)
                for index in range(self.topology.gateway_count)
            ),
            ("terminate_gateways_in_turn", self._terminate_gateways_in_turn),
            ("pause_gateways_and_kill_head", self._pause_gateways_and_kill_head),
            ("kill_all_gateways", partial(stop_processes, self.cluster.gateways)),
            (
                "pause_nodes",
                partial(self.pause_processes, self.cluster.nodes, GATEWAY_HOLD_TIMEOUT_S + 2),
            ),
            ("flap_links", self.flap_links),
            ("cut_head_from_gateways", partial(self.isolate_head, self.cluster.gateways)),
            ("cut_head_from_nodes", partial(self.isolate_head, self.cluster.nodes)),
            ("use_excluded_topic", self._use_excluded_topic),
            *self.select_faults("kill_head", "pause_processes", "overlap_faults", "wipe_head"),
            *self.select_faults("lose_controller_majority", "leave_one_node", "kill_all_processes"),
        ]
        self.generator.shuffle(faults)
        return [*faults, ("use_excluded_topic", self._use_excluded_topic)]

    def count_evidence(self) -> dict[str, int]:
        appends = [append for append, _ in self.session.acknowledged]
        return super().count_evidence() | {
            "forwarded appends": sum(a.entry.client_id.startswith("forwarded") for a in appends),
            "refusals of the excluded topic": self._refusal_count,
        }

    async def _wait_for_takeover(self) -> None:
        await self.wait_for_new_append("cli-600s", TAKEOVER_TIMEOUT_S)

    async def _wait_until_registered(self) -> None:
        await self.injector.wait_until_started()
        count = self.topology.gateway_count
        await self.session.wait_for_status(lambda status: len(status["gateways"]) == count)
        await self.wait_for_new_append("cli-600s", 45)

    async def _kill_gateway(self, index: int) -> None:
        await self._wait_until_registered()
        await stop_processes([self.cluster.gateways[index]])
        await self._wait_for_takeover()

    async def _pause_gateway(self, index: int) -> None:
        """The gateway then forwards appends that its clients have sent elsewhere or abandoned."""
        await self._wait_until_registered()
        with suspend_processes([self.cluster.gateways[index]]):
            await self._wait_for_takeover()
            await self.injector.sleep_up_to(4)

    async def _cut_gateway(self, index: int) -> None:
        """Its clients still reach it, and its connections to the nodes deliver late."""
        await self._wait_until_registered()
        servers = [server.host for server in self.cluster.processes]
        async with self.cut_links([self.cluster.gateways[index].host], servers):
            await self._wait_for_takeover()
            await self.injector.sleep_up_to(CONTROLLER_LEASE_S)

    async def _terminate_gateways_in_turn(self) -> None:
        for gateway in self.cluster.gateways:
            await self._wait_until_registered()
            await stop_processes([gateway], signal.SIGTERM)
            gateway.start_process()

    async def _pause_gateways_and_kill_head(self) -> None:
        pauses = (self.injector.pause_process(gateway, 3) for gateway in self.cluster.gateways)
        await asyncio.gather(*pauses, stop_processes([self.injector.choose_head()]))

    async def _use_excluded_topic(self) -> None:
        """The credential covers the topic, and the gateways' certificate does not."""
        await self._wait_until_registered()
        session, topic_path = self.session, f"/v1/topics/{EXCLUDED_TOPIC}"
        requests = {
            f"{topic_path}/append?log=0&client_id=device&request_id=1": b"event",
            f"{topic_path}/logs/0/entries": None,
        }
        for address in session.http_addresses:
            for path, body in requests.items():
                arguments = (session.security, address, path, body)
                rows = await asyncio.to_thread(send_http_request, *arguments)
                if [row.get("error") for row in rows] != ["PERMISSION_DENIED"]:
                    raise ScenarioError(f"{address} answered {path} with {rows}")
                self._refusal_count += 1
        latest = ["latest", "--topic", EXCLUDED_TOPIC, "--log", "0"]
        command = [str(self.options.executable), *latest, "--bootstrap", session.format_bootstrap()]
        status, output, errors = await run_command(command, session.security)
        if "PERMISSION_DENIED" not in errors:
            raise ScenarioError(f"latest through a gateway: {status=}, {output=}, {errors=}")
        if (end_offset := int(await self.run_chainlog(*latest))) != 0:
            raise ScenarioError(f"the topic {EXCLUDED_TOPIC} has {end_offset=}")

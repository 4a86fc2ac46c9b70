"""So many Java clients append to one node that it seals the batches of its logs in rounds."""

import asyncio
import itertools
from collections import defaultdict
from functools import partial

from ..history import ACKNOWLEDGED, Event, EventSequence, create_event
from ..local_cluster import Topology
from ..processes import stop_processes
from ..session import LOG_COUNT
from ..workload import Client
from .base import Faults, Scenario
from .gateways import GATEWAY_HOLD_TIMEOUT_S

# Rounds need two logs with the same head, and 128 connections that append within 100 ms.
DEVICE_COUNT = 150
INTERVAL_S = 0.06
MAX_UNFINISHED_COUNT = 100 * DEVICE_COUNT


class DeviceScenario(Scenario):
    """With fewer nodes than logs, one node always has two heads."""

    topology = Topology(node_count=LOG_COUNT - 1)
    _result_count = 0

    async def prepare_clients(self) -> list[Client]:
        self._events: list[Event] = []
        return [self._run_devices()]

    def list_faults(self) -> Faults:
        faults: Faults = [
            ("no_fault", partial(asyncio.sleep, 5)),
            ("flap_links", self.flap_links),
            ("cut_from_servers", partial(self.isolate_head, self.cluster.processes)),
            *self.select_faults("kill_head", "terminate_head", "pause_processes", "wipe_head"),
        ] * 2
        self.generator.shuffle(faults)
        return faults

    def count_evidence(self) -> dict[str, int]:
        return super().count_evidence() | {"appends of devices": self._result_count}

    async def _run_devices(self) -> None:
        session = self.session
        arguments = ("devices", session.format_bootstrap(), session.topic, "")
        async with self.drivers.start_driver("LibraryDriver", *arguments) as process:
            assert process.stdin and process.stdout
            session.start_task(self._send_events(process.stdin))
            async for line in process.stdout:
                index, offset, _, outcome = line.decode().split()
                event = self._events[int(index)]
                event.outcome, event.offset = outcome, int(offset)
                self._result_count += outcome == ACKNOWLEDGED
        if self._result_count != len(self._events):
            message = f"{self._result_count} of {len(self._events)} appends were acknowledged"
            session.record_failure("recovery", message)

    async def _send_events(self, stream: asyncio.StreamWriter) -> None:
        sequences = {
            (device, log): EventSequence(log, f"device-{device}", True, [])
            for device, log in itertools.product(range(DEVICE_COUNT), range(LOG_COUNT))
        }
        self.history.sequences += sequences.values()
        generator = self.create_generator()
        while not self.session.is_stopping:
            await asyncio.sleep(INTERVAL_S)
            if len(self._events) - self._result_count > MAX_UNFINISHED_COUNT:
                continue
            logs, lines = self._list_logs_of_busiest_head(), []
            for device in range(DEVICE_COUNT):
                sequence = sequences[device, generator.choice(logs)]
                event, payload = create_event(len(self._events))
                self._events.append(event)
                sequence.events.append(event)
                lines.append(b"%s %d %s\n" % (sequence.client_id.encode(), sequence.log, payload))
            stream.write(b"".join(lines))
        stream.close()

    def _list_logs_of_busiest_head(self) -> list[int]:
        logs_by_head = defaultdict(list)
        for log in range(LOG_COUNT):
            logs_by_head[self.session.get_head(log)].append(log)
        return max(logs_by_head.values(), key=len)


class ForwardedDeviceScenario(DeviceScenario):
    """The gateways hold the appends of many streams while their logs stall."""

    topology = DeviceScenario.topology._replace(gateway_count=2)

    def list_faults(self) -> Faults:
        nodes, gateways = self.cluster.nodes, self.cluster.gateways
        faults: Faults = [
            ("flap_links", self.flap_links),
            ("pause_nodes", partial(self.pause_processes, nodes, GATEWAY_HOLD_TIMEOUT_S + 2)),
            ("pause_two_nodes", partial(self.pause_processes, nodes[:2], 3)),
            ("cut_from_gateways", partial(self.isolate_head, gateways)),
            *(("pause_gateway", partial(self.pause_processes, [g], 3)) for g in gateways),
            *(("kill_gateway", partial(stop_processes, [g])) for g in gateways),
            *self.select_faults("kill_head", "slow_down_node", "pause_processes", "wipe_head"),
        ]
        self.generator.shuffle(faults)
        return faults

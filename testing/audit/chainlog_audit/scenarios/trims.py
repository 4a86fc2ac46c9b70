"""Trims inside a batch, each during a fault. No interface may serve the earlier entries again."""

import asyncio
import struct
import time
from functools import partial

from ..faults import RECOVERY_TIMEOUT_S, Fault
from ..history import Trim
from ..http_client import read_page
from ..readers import read_entries
from ..session import LOG_COUNT, TRIMMED_LOG
from ..wire import OK, RequestType
from ..workload import Client
from .base import Faults, Scenario

TRIMMED_LOGS = range(1, LOG_COUNT)


class TrimScenario(Scenario):
    async def prepare_clients(self) -> list[Client]:
        return [*await super().prepare_clients(), self._read_near_trims()]

    def list_faults(self) -> Faults:
        faults: Faults = [
            ("cut_from_controllers", partial(self.isolate_head, self.cluster.controllers)),
            ("cut_from_nodes", partial(self.isolate_head, self.cluster.nodes)),
            *[("no_fault", partial(asyncio.sleep, 0))] * 4,
            *self.select_faults("kill_head", "pause_processes", "wipe_head", "roll_back_head"),
            *self.select_faults("kill_all_controllers", "kill_all_processes", "drain_node"),
        ]
        self.generator.shuffle(faults)
        return [(f"trim_and_{name}", partial(self._trim_logs, fault)) for name, fault in faults]

    def count_evidence(self) -> dict[str, int]:
        return super().count_evidence() | {
            "trims inside a batch": len(self.history.trims),
            "trims that Kafka consumers saw": sum(
                query.node == "Kafka" and query.kind == "start" and query.value > 0
                for query in self.history.queries
            ),
        }

    async def _trim_logs(self, fault: Fault) -> None:
        async def run_fault() -> None:
            await fault()
            self.cluster.start_processes()

        await asyncio.sleep(3)
        trims = asyncio.gather(run_fault(), *map(self._trim_log, TRIMMED_LOGS))
        await self.wait_for_result(trims, 2 * RECOVERY_TIMEOUT_S, "the trims")

    async def _trim_log(self, log: int) -> None:
        await self.injector.sleep_up_to(0.5)
        batches = (batch for batch in self.history.batches if batch[0] == log)
        offset = max(first + 1 for _, _, first, end in batches if end - first > 1)
        self.history.trim_offsets[log] = offset
        await self.session.apply_change(
            type="TrimLog", topic=self.session.topic, log=log, offset=offset, preview=False
        )
        for address in self.session.addresses:
            while not await self._has_trimmed(address, log, offset):
                await asyncio.sleep(0.02)
        self.history.trims.append(Trim(log, time.monotonic(), offset))

    async def _has_trimmed(self, address: str, log: int, offset: int) -> bool:
        """A node that does not serve the log has to poll the controllers before it does."""
        body = struct.pack(">i", self.session.routes[log].log_id)
        connection = self.session.get_connection(address)
        response = await connection.send_request(RequestType.GET_OFFSET_RANGE, body)
        is_trimmed = response.outcome == OK and response.values[0] >= offset
        return is_trimmed or response.outcome == "NOT_SERVING"

    async def _read_near_trims(self) -> None:
        session, generator = self.session, self.create_generator()

        async def read_offset(log: int, offset: int) -> None:
            await read_entries(session, log, generator.choice(session.addresses), offset, 1)
            if log == TRIMMED_LOG:
                await read_page(session, generator.choice(session.http_addresses), log, offset)

        while not session.is_stopping:
            await asyncio.sleep(0.2)
            for log, offset in self.history.trim_offsets.items():
                session.start_task(read_offset(log, offset - generator.randrange(2)))

"""More client ids than a node's cache holds, and retries of those that it has evicted."""

import asyncio
import random
import time

from ..history import create_entry
from ..local_cluster import Topology
from ..session import LOG_COUNT
from ..workload import Client
from .base import Faults, Scenario

# A heap of 512 MiB has a cache of 16 MiB, which these ids exceed by their length alone.
CLIENT_ID_BYTES = 250
CLIENT_COUNT = 80_000
BURST_COUNT = 200


class ClientIdScenario(Scenario):
    """With three nodes, each has every id. Only one that never restarted has a complete filter."""

    topology = Topology(node_count=3)
    _client_count = 0
    _eviction_time = float("inf")

    async def prepare_clients(self) -> list[Client]:
        return [self._append_with_new_ids(self.create_generator())]

    def list_faults(self) -> Faults:
        return [
            *self.select_faults("pause_processes"),
            ("wait_for_evictions", self._wait_for_evictions),
            *self.select_faults("pause_processes", "kill_head", "wipe_head", "slow_down_node"),
            *self.select_faults("roll_back_head", "kill_all_processes", "pause_processes"),
        ]

    def count_evidence(self) -> dict[str, int]:
        evicted_count = sum(
            append.start > self._eviction_time
            and append.entry.client_id < _format_client_id(CLIENT_COUNT // 10)
            and len(append.entry.client_id) == CLIENT_ID_BYTES
            for append, _ in self.session.acknowledged
        )
        return super().count_evidence() | {"late retries of the oldest ids": evicted_count}

    async def _wait_for_evictions(self) -> None:
        while self._client_count < CLIENT_COUNT:
            await asyncio.sleep(0.2)
        self._eviction_time = time.monotonic()
        await asyncio.sleep(5)

    async def _append_with_new_ids(self, generator: random.Random) -> None:
        """Each client has one request. A fifth of the appends repeat that of an earlier client."""
        session = self.session
        while not session.is_stopping:
            responses = []
            for _ in range(BURST_COUNT):
                index = self._client_count
                if generator.randrange(5) == 0:
                    index = generator.randint(0, index)
                self._client_count = max(self._client_count, index + 1)
                if head := session.get_head(index % LOG_COUNT):
                    entry = create_entry(_format_client_id(index), index, b"event")
                    connection = session.get_connection(head, "client-ids")
                    responses.append(
                        session.send_append(connection, index % LOG_COUNT, entry, b"event")
                    )
            is_filling = self._client_count < CLIENT_COUNT
            await asyncio.gather(*responses, asyncio.sleep(0.05 if is_filling else 0.3))


def _format_client_id(index: int) -> str:
    return f"{index:08}".ljust(CLIENT_ID_BYTES, "x")

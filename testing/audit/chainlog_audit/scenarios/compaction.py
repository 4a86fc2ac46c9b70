"""A compacted topic whose keys get a few values and then mostly a tombstone, under faults."""

import asyncio
import itertools
import random
import time
from functools import partial

from ..compaction_checker import DELETE_RETENTION_S, MIN_COMPACTION_LAG_S
from ..history import (
    ACKNOWLEDGED,
    EXPIRED,
    RETRYABLE_OUTCOMES,
    TOMBSTONE_DIGEST,
    Entry,
    KeyedRow,
    KeyedScan,
    KeyedWrite,
    create_entry,
)
from ..http_client import parse_entry, send_http_request
from ..session import LOG_COUNT, JsonObject, Session
from ..wire import RequestType, encode_append, encode_key_extension
from ..workload import Client
from .base import Faults, Scenario

TOPIC = "compacted"
TOPIC_CONFIG = {
    "cleanup.policy": "compact",
    "min.compaction.lag.ms": MIN_COMPACTION_LAG_S * 1000,
    "max.compaction.lag.ms": 3000,
    "segment.ms": 1000,
    "delete.retention.ms": DELETE_RETENTION_S * 1000,
}
# Both are for each log, and the latter for each writer.
WRITER_COUNT = 6
OPEN_KEY_COUNT = 10


class CompactionScenario(Scenario):
    async def prepare_clients(self) -> list[Client]:
        self._keyed_session = Session(self.session.addresses, TOPIC, self.session.security)
        self._keyed_session.history.failures = self.history.failures
        assignments = [{"key": key, "value": str(value)} for key, value in TOPIC_CONFIG.items()]
        await self._keyed_session.create_topics(config={"assignments": assignments})
        clients = [self.kafka.run_scanner(TOPIC)]
        for log in range(LOG_COUNT):
            for index in range(WRITER_COUNT):
                clients.append(self._write_keys(log, f"keyed-{index}", self.create_generator()))
            clients.append(self._scan_repeatedly(log, self.create_generator()))
        return clients

    def list_faults(self) -> Faults:
        faults: Faults = [
            *[("cut_from_controllers", self._cut_beyond_retention)] * 2,
            *[("wait_for_compactions", partial(asyncio.sleep, 2 * DELETE_RETENTION_S))] * 2,
            ("cut_from_nodes", partial(self.isolate_head, self.cluster.nodes)),
            *self.select_faults("kill_head", "pause_processes", "wipe_head", "roll_back_head"),
            *self.select_faults("kill_all_controllers", "kill_all_processes", "overlap_faults"),
        ]
        self.generator.shuffle(faults)
        return [*faults, ("wait_for_compactions", partial(asyncio.sleep, 3 * DELETE_RETENTION_S))]

    def count_evidence(self) -> dict[str, int]:
        scans = self.history.keyed_scans
        last_scans = {scan.log: scan for scan in scans}
        kept_offsets = {(log, row.offset) for log, scan in last_scans.items() for row in scan.rows}
        removals = [
            write.payload_digest == TOMBSTONE_DIGEST
            for write in self.history.keyed_writes
            if write.log in last_scans
            and 0 <= write.offset < last_scans[write.log].end_offset
            and (write.log, write.offset) not in kept_offsets
        ]
        short_scans = [scan.reader for scan in scans if scan.end - scan.start < DELETE_RETENTION_S]
        return {
            "changes of a head": self.count_head_changes(),
            "removed values": removals.count(False),
            "removed tombstones": removals.count(True),
            "Kafka scans within the retention": short_scans.count("Kafka"),
            "HTTP scans within the retention": short_scans.count("HTTP"),
        }

    async def _cut_beyond_retention(self) -> None:
        """The node misses the trims, and may keep serving the values that were replaced."""
        node = self.generator.choice(self.cluster.nodes)
        async with self.cut_links([node.host], [c.host for c in self.cluster.controllers]):
            await asyncio.sleep(2.5 * DELETE_RETENTION_S)

    async def _write_keys(self, log: int, client_id: str, generator: random.Random) -> None:
        names = (f"{client_id}-{index}" for index in itertools.count())
        keys = list(itertools.islice(names, OPEN_KEY_COUNT))
        for request_id in itertools.count():
            if self.session.is_stopping:
                return
            await asyncio.sleep(0.05)
            index = generator.randrange(OPEN_KEY_COUNT)
            key, is_last = keys[index], generator.randrange(4) == 0
            if is_last:
                keys[index] = next(names)
            payload = b"" if is_last and generator.randrange(4) else generator.randbytes(100)
            await self._write_key(log, create_entry(client_id, request_id, payload), key, payload)

    async def _write_key(self, log: int, entry: Entry, key: str, payload: bytes) -> None:
        """An empty `payload` is a tombstone."""
        session = self._keyed_session
        digest = entry.payload_digest if payload else TOMBSTONE_DIGEST
        write = KeyedWrite(log, key, digest, time.monotonic())
        self.history.keyed_writes.append(write)
        extension = encode_key_extension(key, is_tombstone=not payload)
        body = encode_append(session.routes[log].log_id, -1, entry, payload, extension)
        while True:
            if head := session.get_head(log):
                connection = session.get_connection(head, f"keyed-{log}")
                response = await connection.send_request(RequestType.APPEND, body)
                if response.outcome == ACKNOWLEDGED:
                    write.offset = response.values[1]
                elif response.outcome not in (EXPIRED, *RETRYABLE_OUTCOMES):
                    session.record_failure("P9", f"{write} got {response.outcome}")
                if response.outcome not in RETRYABLE_OUTCOMES:
                    return
            await asyncio.sleep(0.05)

    async def _scan_repeatedly(self, log: int, generator: random.Random) -> None:
        while not self.session.is_stopping:
            start = time.monotonic()
            end_offset = (await self._fetch_page(log, "latest", generator))["latest_offset"]
            offset, rows = 0, []
            while offset < end_offset:
                query = f"entries?from={offset}&count={generator.choice([20, 300])}"
                page = await self._fetch_page(log, query, generator)
                for row in page["entries"]:
                    digest = TOMBSTONE_DIGEST if row.get("null_value") else parse_entry(row)[2]
                    rows.append(KeyedRow(row["offset"], row["key"], digest))
                offset = page["next_offset"]
                await asyncio.sleep(generator.uniform(0, 0.4))
            scan = KeyedScan(log, "HTTP", start, time.monotonic(), end_offset, rows)
            self.history.keyed_scans.append(scan)
            await asyncio.sleep(0.2)

    async def _fetch_page(self, log: int, query: str, generator: random.Random) -> JsonObject:
        path = f"/v1/topics/{TOPIC}/logs/{log}/{query}"
        while True:
            arguments = (self.session.security, generator.choice(self.session.http_addresses))
            for page in await asyncio.to_thread(send_http_request, *arguments, path, None):
                if "error" not in page:
                    return page
                if not page["retryable"]:
                    self.session.record_failure("P9", f"{path} got {page}")
            await asyncio.sleep(0.1)

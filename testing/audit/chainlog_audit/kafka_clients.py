"""Kafka's Java producer and consumers, through `java/KafkaDriver.java`."""

import asyncio
import itertools
import random
import time

from .history import (
    ACKNOWLEDGED,
    UNKNOWN,
    Event,
    EventSequence,
    KafkaRead,
    KafkaRecord,
    KeyedRow,
    KeyedScan,
    Query,
    create_event,
)
from .java_drivers import JavaDrivers
from .session import LOG_COUNT, Session

# Every Kafka producer has this name on a cluster without security.
USER_NAME = "kafka"
PAYLOAD_BYTES = 300
NANOSECONDS_PER_SECOND = 1e9


class KafkaClients:
    def __init__(self, session: Session, drivers: JavaDrivers, addresses: list[str]) -> None:
        self._session = session
        self._drivers = drivers
        self._bootstrap = ",".join(addresses)
        self._events: list[Event] = []
        self._result_count = 0
        self._tail_offsets = [0] * LOG_COUNT

    async def run_clients(self, generator: random.Random) -> None:
        """Returns once each record has a result, and the tailing consumer is at the end."""
        arguments = ("kafka", self._bootstrap, self._session.topic)
        async with self._drivers.start_driver("KafkaDriver", *arguments) as process:
            receiver = self._session.start_task(self._receive_lines(process))
            await self._send_events(process, generator)
            while self._result_count < len(self._events) or any(
                map(int.__lt__, self._tail_offsets, self._session.end_offsets)
            ):
                await asyncio.sleep(0.1)
            receiver.cancel()

    async def run_scanner(self, topic: str) -> None:
        """Reads the compacted `topic` from its start, repeatedly."""
        arguments = ("kafka-scanner", self._bootstrap, topic)
        async with self._drivers.start_driver("KafkaDriver", *arguments) as process:
            receiver = self._session.start_task(self._receive_lines(process))
            await self._session.sleep_until_stop(float("inf"))
            receiver.cancel()

    async def _send_events(
        self, process: asyncio.subprocess.Process, generator: random.Random
    ) -> None:
        assert process.stdin
        sequences = [EventSequence(log, USER_NAME, True, []) for log in range(LOG_COUNT)]
        self._session.history.sequences += sequences
        for index in itertools.count():
            if self._session.is_stopping:
                return
            if generator.randrange(3) == 0:
                await asyncio.sleep(0.01)
            event, payload = create_event(index, PAYLOAD_BYTES)
            sequence = generator.choice(sequences)
            self._events.append(event)
            sequence.events.append(event)
            process.stdin.write(b"%d %s\n" % (sequence.log, payload))

    async def _receive_lines(self, process: asyncio.subprocess.Process) -> None:
        assert process.stdout
        async for line in process.stdout:
            kind, *fields = line.decode().split()
            if kind == "result":
                self._record_result(int(fields[0]), int(fields[1]), fields[2])
            else:
                self._record_response(kind, fields)
        raise EOFError("the Kafka driver has exited; see its log")

    def _record_result(self, index: int, offset: int, outcome: str) -> None:
        event = self._events[index]
        self._result_count += 1
        event.offset, event.outcome = offset, outcome if outcome == ACKNOWLEDGED else UNKNOWN
        if outcome != ACKNOWLEDGED:
            self._session.record_failure("kafka", f"the producer got {outcome} for {event}")

    def _record_response(self, kind: str, fields: list[str]) -> None:
        history, end = self._session.history, time.monotonic()
        log, start, offset = int(fields[0]), int(fields[1]) / NANOSECONDS_PER_SECOND, int(fields[2])
        rows = [KeyedRow(int(a), key, int(b)) for a, key, b in (f.split(":") for f in fields[3:])]
        match kind:
            case "latest" | "start":
                history.queries.append(Query(log, "Kafka", start, end, kind, offset))
            case "scan":
                history.keyed_scans.append(KeyedScan(log, "Kafka", start, end, offset, rows))
            case "tail" | "replay":
                records = [KafkaRecord(*row) for row in rows]
                history.kafka_reads.append(KafkaRead(log, start, offset, records))
                if kind == "tail":
                    self._tail_offsets[log] = rows[-1].offset + 1
            case "out_of_range":
                self._session.record_trimmed_offset(log, "Kafka", offset)
            case _:
                raise ValueError(f"unknown {kind=} from the Kafka driver")

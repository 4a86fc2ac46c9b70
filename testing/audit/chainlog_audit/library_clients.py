"""The disk queue, automatic request ids and checkpoints, through `java/LibraryDriver.java`."""

import asyncio
import contextlib
import itertools
import random
import shutil

from .history import ACKNOWLEDGED, CheckpointCall, Event, EventSequence, create_event
from .java_drivers import JavaDrivers
from .session import LOG_COUNT, Session


class LibraryClients:
    def __init__(self, session: Session, drivers: JavaDrivers) -> None:
        self._session = session
        self._drivers = drivers
        self._output_directory = drivers.output_directory
        self._event_numbers = itertools.count()

    def _start_driver(
        self, mode: str, *arguments: str
    ) -> contextlib.AbstractAsyncContextManager[asyncio.subprocess.Process]:
        session = self._session
        return self._drivers.start_driver(
            "LibraryDriver", mode, session.format_bootstrap(), session.topic, *arguments
        )

    def _send_event(self, process: asyncio.subprocess.Process, log: int) -> Event:
        assert process.stdin
        event, payload = create_event(next(self._event_numbers))
        process.stdin.write(b"%d %s\n" % (log, payload))
        return event

    async def _close_driver(self, process: asyncio.subprocess.Process) -> None:
        assert process.stdin
        process.stdin.close()
        if status := await process.wait():
            self._session.record_failure("recovery", f"a library driver exited with {status=}")

    async def run_queue(self, generator: random.Random) -> None:
        """Kills the queue's process, or drains it and then restores or deletes its directory."""
        sequences = [EventSequence(log, "queue", False, []) for log in range(LOG_COUNT)]
        self._session.history.sequences += sequences
        directory = self._output_directory / "queue"
        backup_directory = self._output_directory / "queue-backup"
        is_drained = False
        while not (self._session.is_stopping and is_drained):
            async with self._start_driver("queue", "queue", str(directory)) as process:
                await self._enqueue_events(process, generator, sequences)
                is_drained = self._session.is_stopping or generator.randrange(3) == 0
                if is_drained:
                    await self._close_driver(process)
                else:
                    sequences[0].events.append(self._send_event(process, 0))
                    await asyncio.sleep(generator.uniform(0, 0.002))
            if is_drained and not self._session.is_stopping:
                shutil.rmtree(directory)
                if backup_directory.exists():
                    backup_directory.rename(directory)
            elif not backup_directory.exists():
                shutil.copytree(directory, backup_directory)

    async def _enqueue_events(
        self,
        process: asyncio.subprocess.Process,
        generator: random.Random,
        sequences: list[EventSequence],
    ) -> None:
        assert process.stdout
        for _ in range(generator.randrange(1, 1500)):
            sequence = generator.choice(sequences)
            sequence.events.append(self._send_event(process, sequence.log))
            if not await process.stdout.readline():
                raise EOFError("the queue's process has exited; see queue.log")
            sequence.events[-1].outcome = ACKNOWLEDGED
            if self._session.is_stopping:
                return
            await asyncio.sleep(0.002)

    async def run_producer(self, generator: random.Random, log: int, has_fencing: bool) -> None:
        """Abandons each failed append. All producers share one client id.

        Without `has_fencing`, as on release 1.1.0, an abandoned append may commit after later ones.
        """
        events: list[Event] = []
        if has_fencing:
            self._session.history.event_orders.append(
                EventSequence(log, "automatic", False, events)
            )
        # The index of the first event that was submitted after each visible failure.
        boundaries = [0]

        async def send_events(process: asyncio.subprocess.Process) -> None:
            while not self._session.is_stopping:
                events.extend(self._send_event(process, log) for _ in range(generator.randrange(4)))
                await asyncio.sleep(0.01)
            await self._close_driver(process)

        try:
            async with self._start_driver("producer", "automatic") as process:
                assert process.stdout
                sender = self._session.start_task(send_events(process))
                result_count = 0
                async for line in process.stdout:
                    *numbers, outcome = line.decode().split()
                    index, offset, submitted_count = map(int, numbers)
                    events[index].outcome, events[index].offset = outcome, offset
                    result_count += 1
                    if outcome != ACKNOWLEDGED and index >= boundaries[-1]:
                        boundaries.append(submitted_count)
                await sender
                if result_count != len(events):
                    message = f"{len(events)} appends had {result_count} results at close"
                    self._session.record_failure("silence", message)
        finally:
            for start, end in itertools.pairwise([*boundaries, len(events)]):
                sequence = EventSequence(log, "automatic", True, events[start:end])
                self._session.history.sequences.append(sequence)

    async def run_checkpoints(self, generator: random.Random) -> None:
        """Two stores take turns. Most names are rarely saved, so compaction has to copy them."""
        async with self._start_driver("checkpoints", "reader") as process:
            assert process.stdin and process.stdout
            while not self._session.is_stopping:
                store = generator.choices([0, 1], [9, 1])[0]
                operation = generator.choices(["load", "save", "reset"], [3, 6, 1])[0]
                is_rare = generator.random() < (0.3 if operation == "load" else 0.005)
                name = f"rare-{generator.randrange(20)}" if is_rare else "frequent"
                offset = max(0, self._session.end_offsets[0] - generator.randrange(100))
                process.stdin.write(f"{store} {operation} {name} {offset}\n".encode())
                outcome, result = (await process.stdout.readline()).decode().split()
                call = CheckpointCall(store, operation, name, int(result), outcome)
                self._session.history.checkpoint_calls.append(call)
            await self._close_driver(process)

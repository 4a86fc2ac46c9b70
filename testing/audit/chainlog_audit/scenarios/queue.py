"""Threads that share the syncs of one disk queue, whose process is traced and killed."""

import asyncio
import itertools
import os
import random
import signal
import time

from ..history import ACKNOWLEDGED, Event, EventSequence, create_entry
from ..local_cluster import Topology
from ..session import LOG_COUNT
from ..sync_checker import SYNC_CALLS, TRACE_OPTIONS, parse_trace
from ..workload import Client
from .base import Faults, Scenario

CLIENT_ID = "shared-queue"
THREAD_COUNT = 8
MIN_KILL_COUNT = 20


class QueueScenario(Scenario):
    topology = Topology()
    _kill_count = 0

    async def prepare_clients(self) -> list[Client]:
        return [self._run_queue(self.create_generator())]

    def list_faults(self) -> Faults:
        names = ("kill_head", "pause_processes", "leave_one_node", "kill_all_processes")
        return [*self.select_faults(*names * 2), ("wait_for_kills", self._wait_for_kills)]

    def count_evidence(self) -> dict[str, int]:
        calls = [call for trace in self.history.queue_traces for call in trace]
        return super().count_evidence() | {
            "kills of the queue": self._kill_count,
            "traced syncs": sum(call.name in SYNC_CALLS for call in calls),
            "traced confirmations": sum(len(call.payloads) for call in calls if call.is_output),
            "writes of several events": sum(len(call.payloads) > 1 for call in calls),
        }

    async def _wait_for_kills(self) -> None:
        while self._kill_count < MIN_KILL_COUNT:
            await asyncio.sleep(0.2)

    async def _run_queue(self, generator: random.Random) -> None:
        """Each thread has its own order in each log. The last process drains the queue."""
        self._sequences = {
            (thread, log): EventSequence(log, CLIENT_ID, False, [])
            for thread, log in itertools.product(range(THREAD_COUNT), range(LOG_COUNT))
        }
        self._events: dict[bytes, Event] = {}
        self.history.sequences += self._sequences.values()
        session, directory = self.session, self.options.directory
        arguments = ["shared-queue", session.format_bootstrap(), session.topic, CLIENT_ID]
        arguments.append(str(directory / CLIENT_ID))
        trace_file = directory / "queue.trace"
        prefix = ("strace", *TRACE_OPTIONS, "-o", str(trace_file))
        is_last = False
        while not is_last:
            is_last = session.is_stopping
            async with self.drivers.start_driver("LibraryDriver", *arguments, prefix=prefix) as run:
                await self._enqueue_events(run, generator, is_last)
            self.history.queue_traces.append(parse_trace(trace_file.read_text()))

    async def _enqueue_events(
        self, process: asyncio.subprocess.Process, generator: random.Random, is_last: bool
    ) -> None:
        assert process.stdin and process.stdout
        process_id = int(await process.stdout.readline())
        count = generator.randrange(50, 600)
        for _ in range(count):
            thread, log = generator.choice(list(self._sequences))
            payload = b"event-%07d" % len(self._events)
            self._events[payload] = Event(create_entry("", -1, payload)[2], time.monotonic())
            self._sequences[thread, log].events.append(self._events[payload])
            process.stdin.write(b"%d %d %s\n" % (thread, log, payload))
        if is_last:
            process.stdin.close()
        remaining_count = generator.randrange(1, count)
        async for line in process.stdout:
            self._events[line.strip()].outcome = ACKNOWLEDGED
            remaining_count -= 1
            if remaining_count == 0 and not is_last:
                os.kill(process_id, signal.SIGKILL)
                self._kill_count += 1
        status = await process.wait()
        if status != (0 if is_last else -signal.SIGKILL):
            self.session.record_failure("recovery", f"the shared queue exited with {status=}")

"""Long-running `chainlog append` and `chainlog read --follow`, which use the Java client."""

import asyncio
import contextlib
import json
import random
import time
from pathlib import Path

from .history import ACKNOWLEDGED, EXPIRED, Append, SubmissionOrder, create_entry
from .http_client import record_rows
from .processes import start_client_process
from .session import CHECKPOINT_TOPIC, Session

MAX_UNFINISHED_LINES = 500
# More than the obsolete entries at which a node compacts a checkpoint log.
FILLER_SAVE_COUNT = 11_000


def _start_command(
    session: Session, executable: Path, log: int, *arguments: str
) -> contextlib.AbstractAsyncContextManager[asyncio.subprocess.Process]:
    command = [str(executable), *arguments, "--bootstrap", session.format_bootstrap()]
    command += ["--topic", session.topic, "--log", str(log), "--json"]
    return start_client_process(command, session.security, asyncio.subprocess.PIPE)


class CliWriter:
    """Repeats its input with the same ids after `timeout_s`. Any other exit is a failure."""

    def __init__(
        self, session: Session, generator: random.Random, executable: Path, timeout_s: int
    ) -> None:
        self._timeout_s = timeout_s
        self._session = session
        self._generator = generator
        self._executable = executable
        self._order = SubmissionOrder(0, f"cli-{timeout_s}s", [])
        # Both are by request id.
        self._payloads: list[bytes] = []
        self._attempts: dict[int, Append] = {}
        self._finished_count = 0
        session.history.orders.append(self._order)

    async def run_client(self) -> None:
        first_id = 0
        while not self._session.is_stopping or self._finished_count < len(self._payloads):
            start_time = time.monotonic()
            status, message = await self._run_command(first_id)
            duration_s = time.monotonic() - start_time
            if status == 0 and self._finished_count < len(self._payloads):
                self._session.record_failure("silence", "chainlog append omitted results")
            first_id = max(0, self._finished_count - self._generator.randrange(20))
            if "request " in message and EXPIRED in message:
                expired_id = int(message.split("request ")[1].split()[0])
                self._finish_line(expired_id, EXPIRED, -1)
                first_id = self._finished_count
            elif status != 0 and (duration_s < self._timeout_s or "timed out" not in message):
                failure = f"chainlog append exited with {status=} at {duration_s=:.1f}: {message}"
                self._session.record_failure("recovery", failure)

    async def _run_command(self, first_id: int) -> tuple[int, str]:
        """Returns the exit status and the last line of standard error."""
        arguments = ["append", "--client-id", self._order.client_id]
        arguments += ["--request-id", str(first_id), "--timeout", f"{self._timeout_s}s"]
        command = _start_command(self._session, self._executable, self._order.log, *arguments)
        async with command as process:
            assert process.stdin and process.stdout and process.stderr
            errors = asyncio.create_task(process.stderr.read())
            writer = self._session.start_task(self._write_lines(process.stdin, first_id))
            async for line in process.stdout:
                row = json.loads(line)
                self._finish_line(int(row["request_id_text"]), ACKNOWLEDGED, row["offset"])
            writer.cancel()
            return await process.wait(), (await errors).decode().strip().rpartition("\n")[2]

    async def _write_lines(self, stream: asyncio.StreamWriter, request_id: int) -> None:
        while not stream.is_closing():
            for unsent_id in range(request_id, len(self._payloads)):
                self._begin_attempt(unsent_id)
            stream.write(b"".join(payload + b"\n" for payload in self._payloads[request_id:]))
            request_id = len(self._payloads)
            if self._session.is_stopping:
                stream.close()
                return
            free_count = MAX_UNFINISHED_LINES - (request_id - self._finished_count)
            for _ in range(min(self._generator.randrange(10), free_count)):
                self._order.request_ids.append(len(self._payloads))
                self._payloads.append(self._generator.randbytes(12).hex().encode())
            await asyncio.sleep(0.02)

    def _begin_attempt(self, request_id: int) -> None:
        entry = create_entry(self._order.client_id, request_id, self._payloads[request_id])
        self._attempts[request_id] = self._session.begin_append(self._order.log, entry)

    def _finish_line(self, request_id: int, outcome: str, offset: int) -> None:
        if outcome == EXPIRED:
            # An earlier attempt of the same process may have stored the entry.
            self._begin_attempt(request_id)
        payload = self._payloads[request_id]
        self._session.finish_append(self._attempts[request_id], payload, outcome, offset)
        self._finished_count = max(self._finished_count, request_id + 1)


async def trigger_compactions(session: Session, executable: Path) -> None:
    """Appends many saves of one checkpoint every 20 s."""
    client_id = f"filler:{session.topic}:0:{session.routes[0].log_id}"
    command = [str(executable), "append", "--bootstrap", session.format_bootstrap()]
    command += ["--topic", CHECKPOINT_TOPIC, "--log", "1", "--client-id", client_id]
    while not session.is_stopping:
        status = await session.fetch_status()
        # Only in a topic of two logs does every checkpoint belong to log 1.
        if status and sum(log["topic"] == CHECKPOINT_TOPIC for log in status["logs"]) == 2:
            errors = asyncio.subprocess.DEVNULL
            async with start_client_process(command, session.security, errors) as process:
                await process.communicate(b"0\n" * FILLER_SAVE_COUNT)
        await session.sleep_until_stop(20)


async def run_cli_reader(session: Session, executable: Path, log: int) -> None:
    """Returns once the reader has printed every acknowledged offset after the writers stop."""
    arguments = ("read", "--follow", "--timeout", "10m")
    start = time.monotonic()
    async with _start_command(session, executable, log, *arguments) as process:
        assert process.stdout and process.stderr
        errors = asyncio.create_task(process.stderr.read())
        offset = 0
        while not session.is_stopping or offset < session.end_offsets[log]:
            try:
                line = await asyncio.wait_for(process.stdout.readline(), 1)
            except TimeoutError:
                continue
            if not line:
                message = (await errors).decode()
                if "OFFSET_TRIMMED" in message:
                    session.record_trimmed_offset(log, "chainlog read", offset)
                else:
                    session.record_failure("recovery", f"read ended at {offset=}: {message}")
                return
            record_rows(session, log, "chainlog read", start, offset, [json.loads(line)])
            offset += 1

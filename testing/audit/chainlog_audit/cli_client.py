"""Long-running `chainlog append` and `chainlog read --follow`, which use the Java client."""

import asyncio
import contextlib
import json
import random
from collections.abc import AsyncIterator
from pathlib import Path

from .history import ACKNOWLEDGED, Append, SubmissionOrder, create_entry
from .http_client import record_rows
from .session import Session


@contextlib.asynccontextmanager
async def _start_command(
    session: Session, executable: Path, log: int, *arguments: str
) -> AsyncIterator[asyncio.subprocess.Process]:
    options = ["--bootstrap", ",".join(session.addresses), "--topic", session.topic]
    options += ["--log", str(log), "--timeout", "10m", "--json"]
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        executable, *arguments, *options, stdin=pipe, stdout=pipe, limit=1 << 20
    )
    try:
        yield process
    finally:
        if process.returncode is None:
            process.kill()
        await process.wait()


async def run_cli_writer(
    session: Session, generator: random.Random, executable: Path, log: int
) -> None:
    order = SubmissionOrder(log, f"cli-{log}", [])
    session.history.orders.append(order)
    appends: list[tuple[Append, bytes]] = []

    async def write_lines(stream: asyncio.StreamWriter) -> None:
        while not session.is_stopping:
            for _ in range(generator.randrange(10)):
                payload = generator.randbytes(12).hex().encode()
                entry = create_entry(order.client_id, len(appends), payload)
                order.request_ids.append(entry.request_id)
                appends.append((session.begin_append(log, entry), payload))
                stream.write(payload + b"\n")
            await asyncio.sleep(0.02)
        stream.close()

    arguments = ("append", "--client-id", order.client_id, "--request-id", "0")
    async with _start_command(session, executable, log, *arguments) as process:
        assert process.stdin and process.stdout
        writer = session.start_task(write_lines(process.stdin))
        async for line in process.stdout:
            row = json.loads(line)
            append, payload = appends[row["request_id"]]
            session.finish_append(append, payload, ACKNOWLEDGED, row["offset"])
        writer.cancel()
        if await process.wait() or any(append.outcome != ACKNOWLEDGED for append, _ in appends):
            message = f"chainlog append ended incomplete, with status {process.returncode}"
            session.record_failure("recovery", message)


async def run_cli_reader(session: Session, executable: Path, log: int) -> None:
    """Returns once the reader has printed every acknowledged offset after the writers stop."""
    async with _start_command(session, executable, log, "read", "--follow") as process:
        assert process.stdout
        offset = 0
        while not session.is_stopping or offset < session.end_offsets[log]:
            try:
                line = await asyncio.wait_for(process.stdout.readline(), 1)
            except TimeoutError:
                continue
            if not line:
                session.record_failure("recovery", f"chainlog read ended at offset {offset}")
                return
            record_rows(session, log, "chainlog read", offset, [json.loads(line)])
            offset += 1

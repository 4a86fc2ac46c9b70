"""Runs all clients while faults happen, lets them finish, and reads every replica."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from pathlib import Path

from .cli_client import run_cli_reader, run_cli_writer
from .http_client import run_http_client, run_http_follower
from .readers import follow_log, read_replicas, send_queries
from .session import LOG_COUNT, TRIMMED_LOG, Session
from .writers import PipelinedWriter, generate_request_ids, repeat_appends, send_conflicting_appends

STARTUP_TIMEOUT_S = 90


def _start_clients(
    session: Session, seed: int, executable: Path | None
) -> list[asyncio.Task[None]]:
    seeds = random.Random(seed)

    def create_generator() -> random.Random:
        return random.Random(seeds.random())

    clients = [
        client(session, create_generator())
        for client in (repeat_appends, send_conflicting_appends, send_queries)
    ]
    for log in range(LOG_COUNT):
        for index in range(2):
            # After a trim, new ids below the highest trimmed one are refused as expired.
            request_ids = generate_request_ids(
                create_generator(), index == 1 and log != TRIMMED_LOG
            )
            writer = PipelinedWriter(session, log, f"writer-{log}-{index}")
            clients.append(writer.run_client(create_generator(), request_ids))
        clients.append(follow_log(session, create_generator(), log))
        if session.http_addresses and log != TRIMMED_LOG:
            clients.append(run_http_client(session, create_generator(), log))
            clients.append(run_http_follower(session, create_generator(), log))
    if executable:
        clients.append(run_cli_writer(session, create_generator(), executable, 0))
        clients.append(run_cli_reader(session, executable, 0))
    return [session.start_task(client) for client in clients]


async def record_history(
    session: Session,
    seed: int,
    executable: Path | None,
    recovery_timeout_s: float,
    run_faults: Callable[[], Awaitable[None]],
) -> None:
    try:
        await asyncio.wait_for(session.create_topic(len(session.addresses)), STARTUP_TIMEOUT_S)
    except TimeoutError:
        session.record_failure("recovery", f"no topic {STARTUP_TIMEOUT_S} s after the start")
        return
    clients = _start_clients(session, seed, executable)
    if await session.wait_until_whole(STARTUP_TIMEOUT_S, "the start"):
        print(f"recording topic {session.topic}", flush=True)
        await run_faults()
    session.is_stopping = True
    _, unfinished_clients = await asyncio.wait(clients, timeout=recovery_timeout_s)
    for client in unfinished_clients:
        session.record_failure("recovery", f"not finished after {recovery_timeout_s} s: {client}")
        client.cancel()
    await session.wait_until_whole(recovery_timeout_s, "the last fault")
    await session.wait_for_append_responses()
    try:
        async with asyncio.timeout(recovery_timeout_s):
            await asyncio.gather(*(read_replicas(session, log) for log in range(LOG_COUNT)))
    except TimeoutError:
        session.record_failure(
            "P8", f"only these replicas were readable: {session.history.replicas}"
        )
    session.cancel_tasks()

"""Runs all clients while faults happen, lets them finish, and reads every replica."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, NamedTuple

from .cli_client import CliWriter, run_cli_reader, trigger_compactions
from .http_client import run_http_client, run_http_follower
from .java_drivers import JavaDrivers
from .library_clients import LibraryClients
from .readers import follow_log, read_replicas, send_queries
from .session import LOG_COUNT, TRIMMED_LOG, Session
from .writers import (
    GatewayWriter,
    PipelinedWriter,
    generate_request_ids,
    repeat_appends,
    send_conflicting_appends,
)

STARTUP_TIMEOUT_S = 90


Client = Coroutine[Any, Any, None]


class WorkloadOptions(NamedTuple):
    """Without `drivers`, neither the command line nor the client library is used.

    `has_fencing` is false if a node may run release 1.1.0. `prepare_clients` runs once the topics
    exist, and returns further clients.
    """

    seed: int
    drivers: JavaDrivers | None
    retention_age_s: float = 0
    has_fencing: bool = True
    prepare_clients: Callable[[], Awaitable[list[Client]]] | None = None


async def _maintain_retention(session: Session, age_s: float) -> None:
    """An outage of the controllers suspends retention. The final read needs a fixed start."""
    while not session.is_stopping:
        await session.set_retention(age_s)
        await session.sleep_until_stop(10)
    await session.set_retention(0)


def _create_clients(session: Session, options: WorkloadOptions) -> list[Client]:
    seeds = random.Random(options.seed)

    def create_generator() -> random.Random:
        return random.Random(seeds.random())

    clients = [
        client(session, create_generator())
        for client in (repeat_appends, send_conflicting_appends, send_queries)
    ]
    for log in range(LOG_COUNT):
        for index in range(2):
            request_ids = generate_request_ids(create_generator(), is_shuffled=index == 1)
            writer = PipelinedWriter(session, log, f"writer-{log}-{index}")
            clients.append(writer.run_client(create_generator(), request_ids))
        if session.gateway_addresses:
            request_ids = generate_request_ids(create_generator(), is_shuffled=log % 2 == 1)
            writer = GatewayWriter(session, log, f"forwarded-{log}")
            clients.append(writer.run_client(create_generator(), request_ids))
        clients.append(follow_log(session, create_generator(), log))
        if session.http_addresses:
            clients.append(run_http_client(session, create_generator(), log))
            clients.append(run_http_follower(session, create_generator(), log))
    if options.retention_age_s:
        clients.append(_maintain_retention(session, options.retention_age_s))
    if options.drivers:
        executable = options.drivers.executable
        # Most faults exceed the first timeout, and none exceeds the second.
        for timeout_s in (2, 600):
            cli_writer = CliWriter(session, create_generator(), executable, timeout_s)
            clients.append(cli_writer.run_client())
        clients.append(run_cli_reader(session, executable, 0))
        clients.append(trigger_compactions(session, executable))
        library = LibraryClients(session, options.drivers)
        clients.append(library.run_queue(create_generator()))
        clients.append(library.run_checkpoints(create_generator()))
        for _ in range(2):
            clients.append(
                library.run_producer(create_generator(), TRIMMED_LOG, options.has_fencing)
            )
    return clients


async def record_history(
    session: Session,
    options: WorkloadOptions,
    recovery_timeout_s: float,
    run_faults: Callable[[], Awaitable[None]],
) -> None:
    try:
        async with asyncio.timeout(STARTUP_TIMEOUT_S):
            await session.create_topics()
            added_clients = await options.prepare_clients() if options.prepare_clients else []
    except TimeoutError:
        session.record_failure("recovery", f"no topic {STARTUP_TIMEOUT_S} s after the start")
        return
    clients = list(map(session.start_task, _create_clients(session, options) + added_clients))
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

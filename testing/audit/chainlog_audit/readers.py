"""Native reads, queries and subscriptions, on members and non-members."""

import asyncio
import random
import struct
import time

from .connection import Connection
from .history import Query, QueryKind, Read, Replica
from .session import LOG_COUNT, Session
from .wire import OK, RequestType, Response, encode_frame, encode_string

MAX_READ_BYTES = 1 << 20


def _record_query(
    session: Session, log: int, node: str, start: float, kind: QueryKind, value: int
) -> None:
    session.history.queries.append(Query(log, node, start, time.monotonic(), kind, value))


def _record_entries(
    session: Session, log: int, node: str, start: float, offset: int, response: Response
) -> int:
    """Records the response to a read or subscription at `offset`, and returns the next offset."""
    if response.outcome == "OFFSET_OUT_OF_RANGE":
        _record_query(session, log, node, start, "latest_at_most", offset - 1)
    elif response.outcome == "OFFSET_TRIMMED":
        _record_query(session, log, node, start, "start", offset + 1)
    elif response.outcome == OK and response.values[0] >= 0:
        _record_query(session, log, node, start, "latest", response.values[0])
    for index, batch in enumerate(response.batches):
        if index and batch.first_offset != offset:
            session.record_failure("P3", f"{node} sent offset {batch.first_offset} for {offset}")
        read = Read(log, node, time.monotonic(), offset, batch.first_offset, batch.entries, start)
        offset = batch.first_offset + len(batch.entries)
        session.history.reads.append(read)
        session.history.batches.add((log, batch.epoch, batch.first_offset, offset))
        times_ms = session.history.batch_times_ms
        if times_ms.setdefault((log, batch.first_offset), batch.time_ms) != batch.time_ms:
            session.record_failure("P3", f"{node} sent another time at offset {batch.first_offset}")
    return offset


async def read_entries(session: Session, log: int, node: str, offset: int, count: int) -> int:
    start = time.monotonic()
    body = struct.pack(">iqii", session.routes[log].log_id, offset, count, MAX_READ_BYTES)
    response = await session.get_connection(node).send_request(RequestType.READ, body)
    if response.outcome == OK and not response.batches:
        _record_query(session, log, node, start, "latest_at_most", offset)
    return _record_entries(session, log, node, start, offset, response)


async def fetch_offset_range(session: Session, log: int, node: str) -> tuple[int, ...]:
    start = time.monotonic()
    body = struct.pack(">i", session.routes[log].log_id)
    response = await session.get_connection(node).send_request(RequestType.GET_OFFSET_RANGE, body)
    if response.outcome == OK:
        _record_query(session, log, node, start, "start", response.values[0])
        _record_query(session, log, node, start, "latest", response.values[1])
    return response.values


async def _query_request(session: Session, node: str, generator: random.Random) -> None:
    appends = session.history.appends
    age = generator.randrange(min(len(appends), generator.choice([50, len(appends)])))
    log, (client_id, request_id, _) = appends[-1 - age].log, appends[-1 - age].entry
    kind: QueryKind = "highest"
    request_type = RequestType.GET_HIGHEST_REQUEST_ID
    body = struct.pack(">i", session.routes[log].log_id) + encode_string(client_id)
    if generator.randrange(2):
        kind, request_type = "find", RequestType.FIND_REQUEST
        body += struct.pack(">q", request_id)
    start = time.monotonic()
    response = await session.get_connection(node).send_request(request_type, body)
    if response.outcome == OK:
        value = response.values[0]
        query = Query(log, node, start, time.monotonic(), kind, value, client_id, request_id)
        session.history.queries.append(query)


async def _query_time(session: Session, node: str, generator: random.Random) -> None:
    read = generator.choice(session.history.reads)
    # A read over HTTP may start inside a batch, and then gives the present time.
    now_ms = time.time_ns() // 1_000_000
    time_ms = session.history.batch_times_ms.get((read.log, read.first_offset), now_ms)
    time_ms += generator.randint(-1, 1)
    body = struct.pack(">iq", session.routes[read.log].log_id, time_ms)
    start = time.monotonic()
    response = await session.get_connection(node).send_request(RequestType.FIND_TIMESTAMP, body)
    if response.outcome == OK:
        end, value = time.monotonic(), response.values[0]
        query = Query(read.log, node, start, end, "time", value, time_ms=time_ms)
        session.history.queries.append(query)


async def _send_query(session: Session, generator: random.Random) -> None:
    log = generator.randrange(LOG_COUNT)
    node = generator.choice(session.addresses + session.gateway_addresses)
    end_offset = session.end_offsets[log]
    match generator.randrange(6):
        case 0:
            await fetch_offset_range(session, log, node)
        case 1:
            await read_entries(session, log, node, generator.randint(0, end_offset), 20)
        case 2:
            offset = max(0, end_offset + generator.randint(-3, 3))
            await read_entries(session, log, node, offset, 20)
        case 3 if session.history.reads:
            await _query_time(session, node, generator)
        case _ if session.history.appends:
            await _query_request(session, node, generator)


async def send_queries(session: Session, generator: random.Random) -> None:
    """Open loop, so that a paused node finds requests that are newer than its state."""
    while not session.is_stopping:
        await asyncio.sleep(0.01)
        for _ in range(4):
            session.start_task(_send_query(session, generator))


async def follow_log(session: Session, generator: random.Random, log: int) -> None:
    offset = 0
    while not session.is_stopping:
        await asyncio.sleep(0.05)
        address = generator.choice(session.addresses + session.gateway_addresses)
        connection = Connection(address, session.history, session.security)
        responses: asyncio.Queue[Response] = asyncio.Queue()
        log_id, start = session.routes[log].log_id, time.monotonic()
        body = struct.pack(">iqi", log_id, offset, generator.choice([1, 4096, MAX_READ_BYTES]))
        correlation_id = connection.open_stream(RequestType.SUBSCRIBE, body, responses.put_nowait)
        timer = asyncio.get_running_loop().call_later(3, connection.close_connection)
        response, is_first_batch = Response(), True
        while response.outcome == OK:
            response = await responses.get()
            if response.batches:
                if not is_first_batch and response.batches[0].first_offset != offset:
                    message = f"a subscription to {connection.address} lost offset {offset}"
                    session.record_failure("P3", message)
                is_first_batch = False
                credit = struct.pack(">ii", log_id, sum(b.byte_count for b in response.batches))
                connection.send_frame(
                    encode_frame(RequestType.GRANT_CREDIT, correlation_id, credit)
                )
            offset = _record_entries(session, log, connection.address, start, offset, response)
        timer.cancel()
        connection.close_connection()
        if response.outcome == "OFFSET_TRIMMED":
            offset = max([offset, *(await fetch_offset_range(session, log, address))[:1]])


async def read_replicas(session: Session, log: int) -> None:
    """Reads the whole log from each of three members. The caller sets the timeout."""
    completed_nodes: set[str] = set()
    while len(completed_nodes) < 3:
        await asyncio.sleep(0.1)
        for node in set(session.routes[log].addresses) - completed_nodes:
            if offset_range := await fetch_offset_range(session, log, node):
                offset, end_offset = offset_range
                previous_offset = -1
                while previous_offset < offset < end_offset:
                    previous_offset = offset
                    offset = await read_entries(session, log, node, offset, 5000)
                if offset >= end_offset:
                    session.history.replicas.append(Replica(log, node, *offset_range))
                    completed_nodes.add(node)

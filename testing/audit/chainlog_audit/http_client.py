"""A client of the HTTP API, written from docs/http-api.md."""

import asyncio
import base64
import contextlib
import http.client
import itertools
import json
import random
import time

from .history import (
    ACKNOWLEDGED,
    EXPIRED,
    UNKNOWN,
    Entry,
    Query,
    Read,
    SubmissionOrder,
    create_entry,
)
from .security import ClientSecurity
from .session import JsonObject, Session
from .writers import create_payload

MAX_FOLLOWED_ROWS = 300
# Includes every kind of character that JSON escapes, and each length of UTF-8 sequence.
TEXT_CHARACTERS = 'abcdefghijklmnop "\\/\n\t\x00\x1f\x7fü包\U0001f4e6'


def parse_entry(row: JsonObject) -> Entry:
    """Parses an entry as the HTTP API and `chainlog read --json` print it."""
    is_text = "payload" in row
    payload = row["payload"].encode() if is_text else base64.b64decode(row["payload_base64"])
    return create_entry(row["client_id"], int(row["request_id"]), payload)


def record_rows(
    session: Session, log: int, node: str, start: float, offset: int, rows: list[JsonObject]
) -> None:
    end = time.monotonic()
    for index, row in enumerate(rows):
        read = Read(log, node, end, offset + index, row["offset"], [parse_entry(row)], start)
        session.history.reads.append(read)


def _create_connection(
    security: ClientSecurity, address: str, timeout_s: float
) -> http.client.HTTPConnection:
    if security.tls_context:
        return http.client.HTTPSConnection(address, timeout=timeout_s, context=security.tls_context)
    return http.client.HTTPConnection(address, timeout=timeout_s)


def _create_headers(security: ClientSecurity) -> dict[str, str]:
    return {"Authorization": f"Bearer {security.credential}"} if security.credential else {}


def fetch_http_lines(
    security: ClientSecurity, address: str, path: str, body: bytes | None
) -> list[bytes]:
    """Returns the lines of the response, or none after a transport failure."""
    connection = _create_connection(security, address, 12)
    try:
        connection.request("GET" if body is None else "POST", path, body, _create_headers(security))
        return connection.getresponse().read().splitlines()
    except (OSError, http.client.HTTPException):
        return []
    finally:
        connection.close()


def send_http_request(
    security: ClientSecurity, address: str, path: str, body: bytes | None
) -> list[JsonObject]:
    return [json.loads(line) for line in fetch_http_lines(security, address, path, body)]


def _read_stream(security: ClientSecurity, address: str, path: str) -> list[JsonObject]:
    """Returns the first entries of a `follow` stream, up to a failure or a second of silence."""
    rows: list[JsonObject] = []
    connection = _create_connection(security, address, 1)
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("GET", path, headers=_create_headers(security))
        for line in itertools.islice(connection.getresponse(), MAX_FOLLOWED_ROWS):
            if line.endswith(b"}\n"):
                rows.append(json.loads(line))
    return [row for row in rows if "error" not in row]


def _create_body(generator: random.Random) -> bytes:
    if generator.randrange(2):
        return create_payload(generator)
    return "".join(generator.choices(TEXT_CHARACTERS, k=generator.randrange(16, 200))).encode()


async def _append_payloads(
    session: Session, address: str, log: int, client_id: str, payloads: dict[int, bytes]
) -> bool:
    """Sends one request, removes expired `payloads`, and returns whether all were acknowledged."""
    if len(payloads) == 1:
        ((request_id, body),) = payloads.items()
        path = f"append?request_id={request_id}&"
    else:
        path = "append-batch?"
        body = "\n".join(
            json.dumps({"request_id": key, "payload_base64": base64.b64encode(value).decode()})
            for key, value in payloads.items()
        ).encode()
    path = f"/v1/topics/{session.topic}/{path}client_id={client_id}&log={log}"
    appends = [session.begin_append(log, create_entry(client_id, *row)) for row in payloads.items()]
    rows = await asyncio.to_thread(send_http_request, session.security, address, path, body)
    if len(rows) == len(appends):
        for append, payload, row in zip(appends, payloads.values(), rows, strict=True):
            outcomes = {"acknowledged": ACKNOWLEDGED, "unknown": UNKNOWN}
            outcome = outcomes.get(row["status"]) or row["error"]
            session.finish_append(append, payload, outcome, row.get("offset", -1))
    for append in appends:
        if append.outcome == EXPIRED:
            del payloads[append.entry.request_id]
    return all(append.outcome in (ACKNOWLEDGED, EXPIRED) for append in appends)


async def read_page(session: Session, address: str, log: int, offset: int) -> None:
    start = time.monotonic()
    path = f"/v1/topics/{session.topic}/logs/{log}/entries?from={offset}&count=50"
    for page in await asyncio.to_thread(send_http_request, session.security, address, path, None):
        record_rows(session, log, address, start, offset, page.get("entries", []))
        if page.get("error") == "OFFSET_OUT_OF_RANGE":
            query = Query(log, address, start, time.monotonic(), "latest_at_most", offset - 1)
            session.history.queries.append(query)
        elif "latest_offset" in page:
            query = Query(log, address, start, time.monotonic(), "latest", page["latest_offset"])
            session.history.queries.append(query)


async def run_http_client(session: Session, generator: random.Random, log: int) -> None:
    client_id, request_ids = f"http-{log}", itertools.count()
    submitted_ids: list[int] = []
    session.history.orders.append(SubmissionOrder(log, client_id, submitted_ids))
    while not session.is_stopping:
        count = generator.choice([1, 10])
        payloads = {next(request_ids): _create_body(generator) for _ in range(count)}
        order = list(payloads)
        generator.shuffle(order)
        payloads = {request_id: payloads[request_id] for request_id in order}
        submitted_ids += order
        while True:
            await asyncio.sleep(0.1)
            address = generator.choice(session.http_addresses)
            if await _append_payloads(session, address, log, client_id, payloads):
                break
        offset = max(0, session.end_offsets[log] - 5)
        await read_page(session, generator.choice(session.http_addresses), log, offset)


async def run_http_follower(session: Session, generator: random.Random, log: int) -> None:
    """Follows the log from random offsets, most of which a restarted node reads from disk."""
    while not session.is_stopping:
        await asyncio.sleep(0.5)
        address = generator.choice(session.http_addresses)
        offset = generator.randint(0, session.end_offsets[log])
        path = f"/v1/topics/{session.topic}/logs/{log}/follow?from={offset}"
        start = time.monotonic()
        rows = await asyncio.to_thread(_read_stream, session.security, address, path)
        record_rows(session, log, f"{address} follow", start, offset, rows)

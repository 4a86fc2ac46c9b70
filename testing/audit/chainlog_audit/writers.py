"""Clients that append through the native protocol."""

import asyncio
import itertools
import random
import time
from collections import deque
from collections.abc import Iterator

from .connection import Connection
from .history import ACKNOWLEDGED, EXPIRED, Entry, SubmissionOrder, create_entry
from .session import LOG_COUNT, Session
from .wire import Response

WINDOW_SIZE = 64
GATEWAY_TIMEOUT_S = 0.15


def create_payload(generator: random.Random) -> bytes:
    return generator.randbytes(generator.choices([0, 24, 100, 9000], [10, 700, 289, 1])[0])


def generate_request_ids(generator: random.Random, is_shuffled: bool) -> Iterator[int]:
    """Yields distinct ids: increasing with gaps, or scattered over all 63 bits."""
    for index in itertools.count():
        if is_shuffled:
            yield index * 0x9E3779B97F4A7C15 % (1 << 63)
        else:
            yield index * 3 + generator.randrange(2)


class PipelinedWriter:
    """Follows the section "Appending" of the protocol page, and never abandons an append.

    It also pipelines duplicates, which must not let their successors pass a dropped append.
    """

    def __init__(self, session: Session, log: int, client_id: str) -> None:
        self._session = session
        self._order = SubmissionOrder(log, client_id, [])
        self._pending: deque[tuple[Entry, bytes]] = deque()
        self._responses: deque[asyncio.Future[Response]] = deque()
        self._last_acknowledged: tuple[Entry, bytes] | None = None
        self._connection: Connection | None = None
        session.history.orders.append(self._order)

    async def run_client(self, generator: random.Random, request_ids: Iterator[int]) -> None:
        while self._pending or not self._session.is_stopping:
            await asyncio.sleep(generator.uniform(0, 0.04))
            self._remove_acknowledged()
            for _ in range(generator.randrange(6)):
                if len(self._pending) < WINDOW_SIZE and not self._session.is_stopping:
                    payload = create_payload(generator)
                    entry = create_entry(self._order.client_id, next(request_ids), payload)
                    self._pending.append((entry, payload))
                    self._order.request_ids.append(entry.request_id)
                    if self._last_acknowledged and generator.randrange(8) == 0:
                        self._pending.append(self._last_acknowledged)
            self._send_pending()

    def _remove_acknowledged(self) -> None:
        while self._responses and self._responses[0].done():
            outcome = self._responses.popleft().result().outcome
            if outcome == ACKNOWLEDGED:
                self._last_acknowledged = self._pending.popleft()
            else:
                if outcome == EXPIRED:
                    self._pending.popleft()
                self._responses.clear()

    def _select_address(self) -> str | None:
        return self._session.get_head(self._order.log)

    def _send_pending(self) -> None:
        log = self._order.log
        head = self._select_address()
        if head is None:
            return
        # The previous connection stays open, so that a former head's responses are recorded.
        connection = self._session.get_connection(head, self._order.client_id)
        if connection is not self._connection:
            self._connection = connection
            self._responses.clear()
        for index in range(len(self._responses), len(self._pending)):
            previous_id = self._pending[index - 1][0].request_id if index else -1
            self._responses.append(
                self._session.send_append(connection, log, *self._pending[index], previous_id)
            )


class GatewayWriter(PipelinedWriter):
    """Leaves a gateway whose answer is late, so that several forward the same appends."""

    _gateway_index = 0
    _progress_time = 0.0
    _oldest_append: tuple[Entry, bytes] | None = None

    def _select_address(self) -> str | None:
        oldest_append = self._pending[0] if self._pending else None
        is_late = time.monotonic() - self._progress_time > GATEWAY_TIMEOUT_S
        if oldest_append is not self._oldest_append or not oldest_append:
            self._oldest_append, self._progress_time = oldest_append, time.monotonic()
        elif is_late:
            self._gateway_index += 1
            self._progress_time = time.monotonic()
        addresses = self._session.gateway_addresses
        return addresses[self._gateway_index % len(addresses)]


def _choose_connection(session: Session, generator: random.Random, log: int) -> Connection:
    """Returns a connection to the head, or in one of four calls to any node."""
    head = session.get_head(log) if generator.randrange(4) else None
    address = head or generator.choice(session.addresses + session.gateway_addresses)
    return session.get_connection(address, f"probe-{generator.randrange(2)}")


async def repeat_appends(session: Session, generator: random.Random) -> None:
    """Resends acknowledged appends of any age, one in four with another payload."""
    while not session.is_stopping:
        await asyncio.sleep(0.01)
        if session.acknowledged:
            count = len(session.acknowledged)
            age = generator.randrange(min(count, generator.choice([20, 2000, count])))
            append, payload = session.acknowledged[-1 - age]
            if generator.randrange(4) == 0:
                payload += b"changed"
            entry = create_entry(append.entry.client_id, append.entry.request_id, payload)
            connection = _choose_connection(session, generator, append.log)
            session.send_append(connection, append.log, entry, payload)


async def send_conflicting_appends(session: Session, generator: random.Random) -> None:
    """Sends ids from a sliding window, concurrently and with two payloads, and never retries."""
    for index in itertools.count():
        if session.is_stopping:
            return
        await asyncio.sleep(0.01)
        log = generator.randrange(LOG_COUNT)
        request_id = max(0, index - generator.randrange(generator.choice([10, 3000])))
        client_id = f"conflict-é-{generator.randrange(3)}"
        for _ in range(2):
            payload = generator.choice([b"first", b"second"])
            entry = create_entry(client_id, request_id, payload)
            session.send_append(_choose_connection(session, generator, log), log, entry, payload)

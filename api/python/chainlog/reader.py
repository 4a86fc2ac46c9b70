import time
from collections import deque
from collections.abc import Generator, Sequence
from contextlib import closing
from dataclasses import dataclass
from http import HTTPStatus
from ssl import SSLCertVerificationError
from typing import Any

from .cluster import Cluster
from .connection import TRANSPORT_ERRORS, Connection, parse_line
from .errors import ChainlogError, parse_error
from .event import decode_event

# A server sends a line at least every 5 s.
SILENCE_TIMEOUT_S = 8


@dataclass(frozen=True)
class Entry:
    offset: int
    next_position: str
    client_id: str
    request_id: int
    timestamp_ms: int
    producer_timestamp_ms: int | None
    key: bytes | None
    headers: Sequence[tuple[str, bytes | None]]
    payload: bytes


def follow_log(
    cluster: Cluster,
    topic: str,
    log: int,
    *,
    position: str | None = None,
    offset: int | None = None,
    since_ms: int | None = None,
) -> Generator[Entry, None, None]:
    """Yields each entry of a log once and in order, and waits for new ones, also in an outage.

    It starts at one of position, offset and since_ms, or else at the oldest entry. It raises
    ChainlogError for a failure that a retry cannot end, and never skips an offset.
    """
    starts = {"position": position, "from": offset, "since": since_ms}
    start = {name: value for name, value in starts.items() if value is not None}
    # One element for each of the last failed URLs: its rejection, or None for another failure.
    rejections: deque[Exception | None] = deque(maxlen=len(cluster.urls))
    with closing(Connection(cluster, topic)) as connection:
        while True:
            is_accepted = False
            try:
                path = f"logs/{log:d}/follow"
                with connection.send_request(path, start, SILENCE_TIMEOUT_S) as response:
                    is_accepted = response.status == HTTPStatus.OK
                    if start_position := response.getheader("Chainlog-Start-Position"):
                        start = {"position": start_position}
                    is_stream = "ndjson" in response.getheader("Content-Type", "")
                    for line in response:
                        if not line.strip():
                            # An idle log sends only these. A proxy's page may have them too.
                            if is_stream:
                                connection.record_success()
                            continue
                        entry = parse_entry(parse_line(line))
                        start = {"position": entry.next_position}
                        connection.record_success()
                        yield entry
                raise ConnectionError("the stream ended")
            except (ChainlogError, *TRANSPORT_ERRORS) as error:
                is_unauthenticated = getattr(error, "code", None) == "UNAUTHENTICATED"
                if isinstance(error, ChainlogError) and not (error.retryable or is_unauthenticated):
                    raise
                # A stream ends when its credential expires, and the next request may have another.
                if is_accepted:
                    rejections.clear()
                else:
                    is_rejected = is_unauthenticated or isinstance(error, SSLCertVerificationError)
                    rejections.extend([None] * connection.skipped_url_count)
                    rejections.append(error if is_rejected else None)
                    raise_if_most_reject(rejections)
                time.sleep(connection.record_failure(error))


def raise_if_most_reject(rejections: deque[Exception | None]) -> None:
    """One server's certificate or keys can be outdated, so every URL is tried first."""
    errors = [error for error in rejections if error is not None]
    if len(rejections) == rejections.maxlen and 2 * len(errors) > len(rejections):
        raise errors[-1]


def parse_entry(fields: dict[str, Any]) -> Entry:
    if "error" in fields:
        raise parse_error(fields)
    event = decode_event(fields)
    return Entry(
        offset=fields["offset"],
        next_position=fields["next_position"],
        client_id=fields["client_id"],
        request_id=fields["request_id"],
        timestamp_ms=fields["timestamp"],
        producer_timestamp_ms=event.producer_timestamp_ms,
        key=event.key,
        headers=event.headers,
        payload=event.payload,
    )

"""What the clients sent and received. All times are seconds on one monotonic clock.

A start time is taken before the request is sent and an end time after the response is received, so
a slow recorder only widens an interval and cannot cause a false violation.
"""

import base64
import gzip
import json
import time
import zlib
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple

ACKNOWLEDGED = "ACKNOWLEDGED"
UNKNOWN = "UNKNOWN"
EXPIRED = "REQUEST_EXPIRED"
RETRYABLE_OUTCOMES = {
    *("NOT_HEAD", "NOT_SERVING", "PREDECESSOR_MISSING", "OVERLOADED", "DISK_FULL", "UNAVAILABLE"),
    *("TOO_MANY_CONNECTIONS", UNKNOWN),
}


class Entry(NamedTuple):
    client_id: str
    request_id: int
    payload_digest: int


def create_entry(client_id: str, request_id: int, payload: bytes) -> Entry:
    return Entry(client_id, request_id, len(payload) << 32 | zlib.crc32(payload))


@dataclass(slots=True)
class Append:
    """One attempt. `outcome` is ACKNOWLEDGED, UNKNOWN or the name of an error code."""

    log: int
    entry: Entry
    start: float
    node: str = ""
    end: float = float("inf")
    outcome: str = UNKNOWN
    offset: int = -1


@dataclass(slots=True)
class Read:
    """Consecutive entries. `expected_offset` is the offset that the reader asked for."""

    log: int
    node: str
    end: float
    expected_offset: int
    first_offset: int
    entries: list[Entry]
    start: float = float("-inf")


class KafkaRecord(NamedTuple):
    """`request` is the header `chainlog-request`, or empty."""

    offset: int
    request: str
    payload_digest: int


class KafkaRead(NamedTuple):
    """The records of one log from one poll."""

    log: int
    start: float
    expected_offset: int
    records: list[KafkaRecord]


QueryKind = Literal["latest", "latest_at_most", "start", "highest", "find", "time"]


@dataclass(slots=True)
class Query:
    log: int
    node: str
    start: float
    end: float
    kind: QueryKind
    value: int
    client_id: str = ""
    request_id: int = -1
    time_ms: int = -1


class SubmissionOrder(NamedTuple):
    log: int
    client_id: str
    request_ids: list[int]


@dataclass(slots=True)
class Event:
    """A unique payload whose request id the client library chooses.

    `outcome` is ACKNOWLEDGED, UNKNOWN or REFUSED. A disk queue acknowledges without an offset.
    """

    payload_digest: int
    start: float
    outcome: str = UNKNOWN
    offset: int = -1


def create_event(number: int, payload_bytes: int = 0) -> tuple[Event, bytes]:
    """The payloads of one length differ in only four adjacent bytes, so their digests differ."""
    payload = base64.b64encode(number.to_bytes(3)).ljust(payload_bytes, b"x")
    return Event(create_entry("", -1, payload).payload_digest, time.monotonic()), payload


class EventSequence(NamedTuple):
    """Events in submission order. With `requires_predecessors`, the stored ones are a prefix."""

    log: int
    client_id: str
    requires_predecessors: bool
    events: list[Event]


class CheckpointCall(NamedTuple):
    """`offset` is the argument of a save or reset, or the result of a load: -1 if there is none."""

    store: int
    operation: str
    name: str
    offset: int
    outcome: str


class Outage(NamedTuple):
    """An interval within which no append may be both first sent and acknowledged."""

    start: float
    end: float
    reason: str


class Replica(NamedTuple):
    """The range that one member returned after the faults ended. Its entries are in `reads`."""

    log: int
    node: str
    start_offset: int
    end_offset: int


class Trim(NamedTuple):
    """At `time`, every node had reported a start of at least `offset`, or was no member."""

    log: int
    time: float
    offset: int


class Restore(NamedTuple):
    """A log after a restore or an accepted loss, which must keep the entries below `kept_offset`.

    `entries`, by offset, and `kafka_offsets` were read after the `retries`.
    """

    log: int
    kept_offset: int
    retries: list[Append]
    entries: dict[int, Entry]
    kafka_offsets: list[int]


TOMBSTONE_DIGEST = -1


@dataclass(slots=True)
class KeyedWrite:
    """An append to the compacted topic. `offset` is -1 unless it was acknowledged."""

    log: int
    key: str
    payload_digest: int
    start: float
    offset: int = -1


class KeyedRow(NamedTuple):
    offset: int
    key: str
    payload_digest: int


class KeyedScan(NamedTuple):
    """A read of a compacted log from its start to at least `end_offset`."""

    log: int
    reader: str
    start: float
    end: float
    end_offset: int
    rows: list[KeyedRow]


@dataclass(slots=True)
class SystemCall:
    """The indexes are line numbers of a trace. `is_output` marks a write to standard output."""

    name: str
    path: str
    is_output: bool
    payloads: list[str]
    start_index: int
    end_index: float = float("inf")


class Violation(NamedTuple):
    promise: str
    message: str


@dataclass
class History:
    appends: list[Append] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    queries: list[Query] = field(default_factory=list)
    orders: list[SubmissionOrder] = field(default_factory=list)
    sequences: list[EventSequence] = field(default_factory=list)
    # Events that are also in `sequences`, and keep their order across failed appends.
    event_orders: list[EventSequence] = field(default_factory=list)
    kafka_reads: list[KafkaRead] = field(default_factory=list)
    trims: list[Trim] = field(default_factory=list)
    restores: list[Restore] = field(default_factory=list)
    keyed_writes: list[KeyedWrite] = field(default_factory=list)
    keyed_scans: list[KeyedScan] = field(default_factory=list)
    # The sites of the members, by log and epoch, if the nodes have sites.
    epoch_sites: dict[tuple[int, int], list[str]] = field(default_factory=dict)
    # One for each process of a disk queue.
    queue_traces: list[list[SystemCall]] = field(default_factory=list)
    checkpoint_calls: list[CheckpointCall] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    replicas: list[Replica] = field(default_factory=list)
    # The log, epoch and head address of each route.
    heads: set[tuple[int, int, str]] = field(default_factory=set)
    # The log, epoch, first offset and end offset of each batch.
    batches: set[tuple[int, int, int, int]] = field(default_factory=set)
    # By log and first offset of a batch.
    batch_times_ms: dict[tuple[int, int], int] = field(default_factory=dict)
    trim_offsets: dict[int, int] = field(default_factory=dict)
    # By log, if the topic has retention.
    retention_ages_s: dict[int, float] = field(default_factory=dict)
    faults: list[tuple[float, str]] = field(default_factory=list)
    # The sender of each `Stopping`.
    stop_notices: list[str] = field(default_factory=list)
    # Violations that need no analysis: bad checksums, unexpected exits, a missed recovery deadline.
    failures: list[Violation] = field(default_factory=list)

    def write_file(self, path: Path) -> None:
        """Writes one gzip-compressed JSON array a line: the field's name, then one record."""
        with gzip.open(path, "wt", compresslevel=1) as output:
            for name, records in vars(self).items():
                for record in records.items() if isinstance(records, dict) else records:
                    output.write(json.dumps([name, record], default=asdict) + "\n")

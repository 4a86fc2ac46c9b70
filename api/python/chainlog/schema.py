"""The tables of an outbox's file."""

import sqlite3
from typing import NamedTuple
from zlib import crc32

from .errors import ChainlogError

# Every release creates them in this order, which fixes their root pages.
SCHEMA = {
    "outbox": "TABLE outbox (topic TEXT, client_id TEXT, last_request_id INTEGER)",
    "events": "TABLE events ("
    "request_id INTEGER PRIMARY KEY, line BLOB, checksum INTEGER, error_code TEXT, message TEXT)",
    "events_by_error": "INDEX events_by_error ON events (error_code)",
}
OUTBOX_ROOT_PAGE, EVENTS_ROOT_PAGE, INDEX_ROOT_PAGE = 2, 3, 4

CORRUPTION = ChainlogError("CHECKSUM_MISMATCH", "the file is corrupt")
RECOVERED_MESSAGE = "it was recovered, and may already have been sent, resent or discarded"


class Owner(NamedTuple):
    topic: str
    client_id: str


class EventRow(NamedTuple):
    """An event without an error code is pending."""

    request_id: int
    line: bytes
    checksum: int | None
    error_code: str | None
    message: str | None

    def mark_recovered(self) -> "EventRow":
        prefix = "" if self.error_code is None else f"{self.message}; "
        return self._replace(message=prefix + RECOVERED_MESSAGE)


def create_tables(database: sqlite3.Connection, owner: Owner) -> None:
    for definition in SCHEMA.values():
        database.execute("CREATE {} IF NOT EXISTS {}".format(*definition.split(" ", 1)))
    database.execute(
        "INSERT OR IGNORE INTO outbox (rowid, topic, client_id, last_request_id)"
        " VALUES (1, ?, ?, 0)",
        owner,
    )


def check_owner(path: str, owner: Owner, expected_owner: Owner) -> None:
    if owner != expected_owner:
        raise ValueError(f"path={path} has topic={owner.topic!r} client_id={owner.client_id!r}")


def compute_checksum(request_id: int, line: bytes) -> int:
    return crc32(line, crc32(str(request_id).encode()))


def is_intact(request_id: int, line: object, checksum: object) -> bool:
    """SQLite has no checksums of its own in the database file."""
    return isinstance(line, bytes) and compute_checksum(request_id, line) == checksum

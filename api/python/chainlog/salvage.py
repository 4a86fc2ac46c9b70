"""Reads what remains of the table of events in a corrupt SQLite file."""

import re
import sqlite3
from collections.abc import Iterator
from typing import Any
from zlib import crc32

CORRUPT_CODE = "CHECKSUM_MISMATCH"
CORRUPT_MESSAGE = "the file is corrupt"
# Stands for any number of events that neither the table nor its index names.
UNKNOWN_REQUEST_ID = 0

# request_id, line, checksum, error_code, message
Row = tuple[Any, ...]


def compute_checksum(request_id: int, line: bytes) -> int:
    return crc32(line, crc32(str(request_id).encode()))


def is_intact(request_id: int, line: object, checksum: int) -> bool:
    """SQLite has no checksums of its own in the database file."""
    return isinstance(line, bytes) and compute_checksum(request_id, line) == checksum


def is_corruption(error: Exception) -> bool:
    """Python has a subclass for each other result code. SQLite also reports EIO as corruption."""
    return type(error) in (sqlite3.DatabaseError, sqlite3.DataError)


def salvage_rows(database: sqlite3.Connection) -> Iterator[Row]:
    """Yields each readable event, and an undeliverable row for each other one.

    Scans from both ends pass one corrupt page, and the index names the events between several.
    """
    indexed_ids = {
        request_id
        for order in ("ASC", "DESC")
        for (request_id,) in read_rows(
            database,
            "SELECT request_id FROM events INDEXED BY events_by_error"
            f" ORDER BY error_code {order}, request_id {order}",
        )
        if isinstance(request_id, int)
    }
    found_ids: set[int] = set()

    def list_queries() -> Iterator[str]:
        yield "SELECT * FROM events ORDER BY request_id"
        yield "SELECT * FROM events ORDER BY request_id DESC"
        for request_id in sorted(indexed_ids - found_ids):
            yield f"SELECT * FROM events WHERE request_id = {request_id:d}"

    unreadable_ids: set[int] = set()
    for query in list_queries():
        for row_id, line, checksum, *refusal in read_rows(database, query):
            # The line repeats the id, which may be the corrupt part of its row.
            match = isinstance(line, bytes) and re.match(rb'{"request_id":(\d+),', line)
            if not (match and is_intact(request_id := int(match[1]), line, checksum)):
                unreadable_ids.add(row_id)
            elif request_id not in found_ids:
                found_ids.add(request_id)
                yield (request_id, line, checksum, *refusal)
    is_table_readable = is_readable(database, "SELECT sum(length(line)) FROM events NOT INDEXED")
    # If a whole table has as many rows as the index, a differing id is corrupt in the index.
    if not is_table_readable or len(found_ids | unreadable_ids) < len(indexed_ids):
        unreadable_ids |= indexed_ids
    if not is_table_readable and not is_readable(
        database, "SELECT count(error_code) FROM events INDEXED BY events_by_error"
    ):
        unreadable_ids.add(UNKNOWN_REQUEST_ID)
    for request_id in unreadable_ids - found_ids:
        yield (request_id, b"", None, CORRUPT_CODE, f"{CORRUPT_CODE}: {CORRUPT_MESSAGE}")


def is_readable(database: sqlite3.Connection, aggregate_query: str) -> bool:
    return bool(list(read_rows(database, aggregate_query)))


def passes_integrity_check(database: sqlite3.Connection) -> bool:
    return list(read_rows(database, "PRAGMA integrity_check(1)")) == [("ok",)]


def read_rows(database: sqlite3.Connection, query: str) -> Iterator[Row]:
    """Ends at the first corrupt row."""
    try:
        yield from database.execute(query)
    except Exception as error:
        if not is_corruption(error):
            raise

"""Keeps SQLite from applying another file's journal to an outbox that was restored from a backup.

SQLite finds a journal by its name alone. The byte indexes are those of sqlite.org/fileformat.html.
"""

import os
import re
import sqlite3
import sys
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

from .connection import logger
from .pages import TABLE_INTERIOR, TABLE_LEAF, PageReader, read_integer
from .repair import install_replacement, write_replacement
from .schema import EVENTS_ROOT_PAGE, EventRow, Owner

# Each transaction first increments PRAGMA user_version, and each open sets it at random.
VERSION_MODULUS = 2**31

JOURNAL_MAGIC = bytes.fromhex("d9d505f920a163d7")
MAX_PAGE_BYTES = 1 << 16
USER_VERSION_INDEX = 60
WRITE_FORMAT_INDEX = 18
WAL_FORMAT = b"\x02"
WAL_HEADER_BYTES = 32
FRAME_HEADER_BYTES = 24

WITHOUT_WAL = "immutable=1"
WITH_WAL = f"mode=ro&vfs={'win32' if sys.platform == 'win32' else 'unix'}-none"


class DatabaseSummary(NamedTuple):
    page_count: int
    last_request_id: int


def rename_foreign_journals(path: str) -> None:
    """The caller holds the outbox's lock, and has no connection to path."""
    for suffix, is_foreign in (("-journal", is_journal_foreign), ("-wal", is_wal_foreign)):
        if os.path.exists(path) and os.path.exists(path + suffix) and is_foreign(path):
            logger.warning(
                "%s%s does not belong to the present file, and is renamed to .stale", path, suffix
            )
            os.replace(path + suffix, f"{path}{suffix}.stale")


def is_journal_foreign(path: str) -> bool:
    """The first record of a hot journal is page 1 with the version before its transaction.

    The transaction that sets a random version changes nothing else, so it needs no rollback.
    """
    journal = read_prefix(path + "-journal", 2 * MAX_PAGE_BYTES)
    if not journal.startswith(JOURNAL_MAGIC):
        return False
    initial_page_count, record_index, page_bytes = (read_integer(journal, i) for i in (16, 20, 24))
    if initial_page_count == 0:
        return os.path.getsize(path) > page_bytes
    if read_integer(journal, record_index) != 1:
        return False
    former_version = read_integer(journal, record_index + 4 + USER_VERSION_INDEX)
    version = read_integer(read_prefix(path, 100), USER_VERSION_INDEX)
    return (version - former_version) % VERSION_MODULUS > 1


def is_wal_foreign(path: str) -> bool:
    """Only release 1.2.0 wrote a WAL. It has no version, so it must contradict an intact file."""
    if not is_wal_format(path):
        return True
    check_unlocked(path)
    if (before := read_summary(path, WITHOUT_WAL)) is None:
        return False
    after = read_summary(path, WITH_WAL)
    if (
        after is None
        or after.page_count < before.page_count
        or after.last_request_id < before.last_request_id
    ):
        return True
    # A WAL that begins with the creation of the first table has every page of its own file.
    wal = Path(path + "-wal").read_bytes()
    page_bytes = read_integer(wal, 8)
    first_page_count = read_integer(wal, WAL_HEADER_BYTES + FRAME_HEADER_BYTES + page_bytes + 4)
    if first_page_count == 2 and read_prefix(path, 2 * page_bytes)[page_bytes:] not in wal:
        return True
    return merge_unexplained_events(path, wal, after.last_request_id)


def merge_unexplained_events(path: str, wal: bytes, last_request_id: int) -> bool:
    """Returns whether the WAL must be removed, because it drops events that it never had.

    Either they were sent, or the WAL is another file's. So a new file gets the events of both.
    """
    mentioned_ids = {int(digits) for digits in re.findall(rb'{"request_id":(\d{1,18}),', wal)}
    with open_view(path, WITHOUT_WAL) as before, open_view(path, WITH_WAL) as after:
        # Each process starts at a random id, so only this file's WAL continues its ids.
        query = "SELECT last_request_id + 1 FROM outbox"
        if any(each in mentioned_ids for (each,) in before.execute(query)):
            return False
        known_id = find_known_id(before, after, mentioned_ids)
        # A resent event has a new id, so the log would not recognize its repeat.
        query = "SELECT request_id FROM events WHERE error_code IS NOT NULL AND request_id > ?"
        undeliverable_ids = {each for (each,) in before.execute(query, (known_id,))}
        is_foreign = is_dropped_with_another_event(path, undeliverable_ids, mentioned_ids)

        def list_dropped_rows() -> Iterator[EventRow]:
            query = "SELECT * FROM events WHERE request_id > ? AND (? OR error_code IS NULL)"
            for row in before.execute(query, (known_id, is_foreign)):
                yield EventRow(*row).mark_recovered()

        def list_rows() -> Iterator[EventRow]:
            yield from list_dropped_rows()
            yield from after.execute("SELECT * FROM events")

        if not any(list_dropped_rows()):
            return False
        owner = Owner(*before.execute("SELECT topic, client_id FROM outbox").fetchone())
        if owner != after.execute("SELECT topic, client_id FROM outbox").fetchone():
            return True
        write_replacement(path, owner, last_request_id, list_rows())
    install_replacement(path)
    return True


def find_known_id(
    before: sqlite3.Connection, after: sqlite3.Connection, mentioned_ids: set[int]
) -> int:
    """Returns the file's highest request id that the WAL mentions or keeps, or -1."""
    query = "SELECT 1 FROM events WHERE request_id = ?"
    with closing(before.execute("SELECT request_id FROM events ORDER BY request_id DESC")) as rows:
        for (request_id,) in rows:
            if request_id in mentioned_ids or after.execute(query, (request_id,)).fetchone():
                return int(request_id)
    return -1


def is_dropped_with_another_event(
    path: str, undeliverable_ids: set[int], mentioned_ids: set[int]
) -> bool:
    """Returns whether the WAL is another file's.

    A resend or a discard deletes one event, so its transaction mentions the others of that page.
    """
    if not undeliverable_ids:
        return False
    with open(path, "rb") as file:
        pages = PageReader(file)
        for number in pages.walk_tree(EVENTS_ROOT_PAGE, TABLE_INTERIOR, TABLE_LEAF).page_numbers:
            dropped_ids = {cell.row_id for cell in pages.read_cells(number)} - mentioned_ids
            if len(dropped_ids) > 1 and dropped_ids & undeliverable_ids:
                return True
    return False


def check_unlocked(path: str) -> None:
    """A process of 1.2.0 holds only the lock of SQLite, which the views ignore."""
    with closing(
        sqlite3.connect(f"{Path(path).as_uri()}?mode=ro", uri=True, timeout=0)
    ) as database:
        try:
            database.execute("PRAGMA user_version")
        except sqlite3.DatabaseError as error:
            if is_locked(error):
                raise
    with suppress(OSError):
        os.remove(path + "-shm")


def is_locked(error: sqlite3.Error) -> bool:
    return "database is locked" in str(error)


def is_wal_format(path: str) -> bool:
    return read_prefix(path, 100)[WRITE_FORMAT_INDEX : WRITE_FORMAT_INDEX + 1] == WAL_FORMAT


def open_view(path: str, uri_parameters: str) -> closing[sqlite3.Connection]:
    database = sqlite3.connect(f"{Path(path).as_uri()}?{uri_parameters}", uri=True, timeout=0)
    # The index of the WAL is then in memory, and needs no free space.
    database.execute("PRAGMA locking_mode = EXCLUSIVE")
    return closing(database)


def read_summary(path: str, uri_parameters: str) -> DatabaseSummary | None:
    """Returns None if the database is corrupt or has no outbox."""
    with open_view(path, uri_parameters) as database:
        try:
            if database.execute("PRAGMA integrity_check(1)").fetchone() != ("ok",):
                return None
            if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'outbox'").fetchone():
                return None
            row = database.execute("SELECT last_request_id FROM outbox").fetchone()
            (page_count,) = database.execute("PRAGMA page_count").fetchone()
            return DatabaseSummary(page_count, row[0] if row else 0)
        except sqlite3.OperationalError:
            raise
        except sqlite3.DatabaseError:
            return None


def read_prefix(path: str, byte_count: int) -> bytes:
    with open(path, "rb") as file:
        return file.read(byte_count)

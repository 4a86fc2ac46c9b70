"""Keeps SQLite from applying another file's journal to an outbox that was restored from a backup.

SQLite finds a journal by its name alone. The byte indexes are those of sqlite.org/fileformat.html.
"""

import os
import sqlite3
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

from .connection import logger

# Each transaction first increments PRAGMA user_version, and each open sets it at random.
VERSION_MODULUS = 2**31

JOURNAL_MAGIC = bytes.fromhex("d9d505f920a163d7")
MAX_PAGE_BYTES = 1 << 16
USER_VERSION_INDEX = 60
WRITE_FORMAT_INDEX = 18
WAL_FORMAT = b"\x02"
WAL_HEADER_BYTES = 32
FRAME_HEADER_BYTES = 24


class DatabaseSummary(NamedTuple):
    page_count: int
    last_request_id: int


def rename_foreign_journals(path: str) -> None:
    """The caller holds the outbox's lock, and has no connection to path."""
    for suffix, is_foreign in (("-journal", is_journal_foreign), ("-wal", is_wal_foreign)):
        if os.path.exists(path) and os.path.exists(path + suffix) and is_foreign(path):
            logger.warning("%s%s belongs to another file, and is renamed to .stale", path, suffix)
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
    database = read_prefix(path, 2 * MAX_PAGE_BYTES)
    if database[WRITE_FORMAT_INDEX : WRITE_FORMAT_INDEX + 1] != WAL_FORMAT:
        return True
    if (before := read_summary(path, "immutable=1")) is None:
        return False
    after = read_summary(path, "mode=ro")
    with suppress(OSError):
        os.remove(path + "-shm")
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
    return first_page_count == 2 and database[page_bytes : 2 * page_bytes] not in wal


def read_summary(path: str, uri_parameter: str) -> DatabaseSummary | None:
    """Returns None if the database is corrupt or has no outbox."""
    uri = f"{Path(path).as_uri()}?{uri_parameter}"
    with closing(sqlite3.connect(uri, uri=True, timeout=0)) as database:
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


def read_integer(content: bytes, byte_index: int) -> int:
    return int.from_bytes(content[byte_index : byte_index + 4], "big")

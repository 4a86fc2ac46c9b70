import ctypes
import json
import os
import secrets
import sqlite3
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from typing import Any
from zlib import crc32

from .errors import ChainlogError
from .event import Event, decode_event
from .journals import VERSION_MODULUS, rename_foreign_journals
from .lock import lock_outbox

# Not a WAL, which SQLite ends at its first damaged frame without an error. A persistent journal
# also keeps its blocks, and without secure_delete a deletion writes few pages to it.
SETTINGS = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA synchronous = FULL;
PRAGMA journal_mode = PERSIST;
PRAGMA secure_delete = OFF;
"""
SCHEMA = (
    "CREATE TABLE IF NOT EXISTS outbox (topic TEXT, client_id TEXT, last_request_id INTEGER)",
    "CREATE TABLE IF NOT EXISTS events ("
    "request_id INTEGER PRIMARY KEY, line BLOB, checksum INTEGER, error_code TEXT, message TEXT)",
    "CREATE INDEX IF NOT EXISTS events_by_error ON events (error_code)",
)
# A file that returns from a backup must not repeat the ids that were sent after the backup.
MAX_REQUEST_ID_GAP = 2**36
# A rebuilt log refuses ids below the client's highest, so a new file starts above earlier files.
REQUEST_IDS_PER_SECOND = 2**28
MAX_CLOCK_REQUEST_ID = 2**62
MAX_BATCH_EVENT_COUNT = 10_000
# Holds the pages of the largest batch, so that sent events can be deleted from a full disk.
JOURNAL_RESERVE_BYTES = 4 << 20


@dataclass(frozen=True)
class UndeliverableEvent:
    """event is None if its stored bytes are corrupt."""

    request_id: int
    event: Event | None
    error_code: str
    message: str


class EventStore:
    """The SQLite file of an outbox. It holds each event as its line of a batch. Not thread-safe."""

    def __init__(
        self, path: str | os.PathLike[str], topic: str, client_id: str, max_bytes: int
    ) -> None:
        self._max_bytes = max_bytes
        self._owner = (topic, client_id)
        self._stored_bytes = 0
        self._last_request_id = 0
        is_temporary = os.fspath(path) in ("", ":memory:")
        self._path = "" if is_temporary else os.path.realpath(path)
        with ExitStack() as cleanup:
            self._lock = None if is_temporary else cleanup.enter_context(lock_outbox(self._path))
            rename_foreign_journals(self._path)
            self._database = open_database(self._path)
            cleanup.callback(self._database.close)
            self._load_state()
            cleanup.pop_all()
        clock_id = min(int(time.time() * REQUEST_IDS_PER_SECOND), MAX_CLOCK_REQUEST_ID)
        self._last_request_id = max(self._last_request_id, clock_id)
        self._last_request_id += secrets.randbelow(MAX_REQUEST_ID_GAP)

    def add_events(self, events: Sequence[dict[str, Any]]) -> list[int]:
        with self._begin_transaction():
            return [self._insert_event(fields) for fields in events]

    def read_batch(self, max_bytes: int) -> dict[int, bytes]:
        """Returns the oldest pending lines by request id: at least one, if one is pending."""
        lines: dict[int, bytes] = {}
        corrupt: dict[int, ChainlogError] = {}
        query = (
            "SELECT request_id, line, checksum FROM events WHERE error_code IS NULL"
            " ORDER BY request_id LIMIT ?"
        )
        with closing(self._database.execute(query, (MAX_BATCH_EVENT_COUNT,))) as rows:
            for request_id, line, checksum in rows:
                if not is_intact(request_id, line, checksum):
                    corrupt[request_id] = ChainlogError("CHECKSUM_MISMATCH", "the file is corrupt")
                elif (max_bytes := max_bytes - len(line) - len(b"\n")) < 0 and lines:
                    break
                else:
                    lines[request_id] = line
        self.record_results([], corrupt)
        return lines

    def record_results(self, sent_ids: Sequence[int], refusals: dict[int, ChainlogError]) -> None:
        if sent_ids:
            with self._begin_transaction():
                for request_id in sent_ids:
                    self._delete_event(request_id)
        # On a full disk, this needs the pages that the deletion has freed.
        if refusals:
            with self._begin_transaction():
                for request_id, error in refusals.items():
                    self._database.execute(
                        "UPDATE events SET error_code = ?, message = ? WHERE request_id = ?",
                        (error.code, str(error), request_id),
                    )

    def has_pending_event(self) -> bool:
        return self._query_number("SELECT 1 FROM events WHERE error_code IS NULL LIMIT 1") == 1

    def list_undeliverable_events(self) -> list[UndeliverableEvent]:
        rows = self._database.execute(
            "SELECT * FROM events WHERE error_code IS NOT NULL ORDER BY request_id"
        )
        return [
            UndeliverableEvent(
                request_id,
                decode_event(json.loads(line)) if is_intact(request_id, line, checksum) else None,
                error_code,
                message,
            )
            for request_id, line, checksum, error_code, message in rows
        ]

    def replace_undeliverable_event(
        self, request_id: int, replacements: Sequence[dict[str, Any]]
    ) -> None:
        query = "SELECT 1 FROM events WHERE request_id = ? AND error_code IS NOT NULL"
        if not self._query_number(query, request_id):
            raise KeyError(f"request_id={request_id} is not undeliverable")
        with self._begin_transaction():
            self._delete_event(request_id)
            for fields in replacements:
                self._insert_event(fields)

    def close(self) -> None:
        self._database.close()
        if self._lock is not None:
            self._lock.close()

    def leak_connection(self) -> None:
        """For a forked child, in which closing would roll back the parent's transaction."""
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(self._database))
        # The parent keeps the lock, which must not outlive it in this child.
        if self._lock is not None:
            self._lock.close()

    def _load_state(self) -> None:
        with self._begin_transaction():
            create_tables(self._database, self._owner)
        *owner, self._last_request_id = self._database.execute("SELECT * FROM outbox").fetchone()
        if tuple(owner) != self._owner:
            raise ValueError(f"path={self._path} has topic={owner[0]!r} client_id={owner[1]!r}")
        self._stored_bytes = self._query_number("SELECT sum(length(line)) FROM events")
        self._reserve_journal()

    def _reserve_journal(self) -> None:
        """SQLite ignores the bytes behind a zeroed header. A full disk keeps the present size."""
        if not self._path:
            return
        with suppress(OSError), open(f"{self._path}-journal", "ab") as journal:
            reserve_bytes = min(JOURNAL_RESERVE_BYTES, 4 * self._max_bytes)
            journal.write(bytes(max(0, reserve_bytes - journal.tell())))

    @contextmanager
    def _begin_transaction(self) -> Iterator[None]:
        stored_bytes = self._stored_bytes
        try:
            with self._database:
                self._database.execute("BEGIN IMMEDIATE")
                version = (self._query_number("PRAGMA user_version") + 1) % VERSION_MODULUS
                self._database.execute(f"PRAGMA user_version = {version:d}")
                yield
        except BaseException:
            self._stored_bytes = stored_bytes
            raise

    def _insert_event(self, fields: dict[str, Any]) -> int:
        self._last_request_id += 1
        request_id = self._last_request_id
        line = json.dumps({"request_id": request_id} | fields, separators=(",", ":")).encode()
        self._stored_bytes += len(line)
        if self._stored_bytes > self._max_bytes:
            raise ChainlogError("DISK_FULL", f"the outbox would exceed max_bytes={self._max_bytes}")
        self._database.execute(
            "INSERT INTO events (request_id, line, checksum) VALUES (?, ?, ?)",
            (request_id, line, compute_checksum(request_id, line)),
        )
        self._database.execute("UPDATE outbox SET last_request_id = ?", (request_id,))
        return request_id

    def _delete_event(self, request_id: int) -> None:
        query = "SELECT length(line) FROM events WHERE request_id = ?"
        self._stored_bytes -= self._query_number(query, request_id)
        self._database.execute("DELETE FROM events WHERE request_id = ?", (request_id,))

    def _query_number(self, query: str, *parameters: int) -> int:
        row = self._database.execute(query, parameters).fetchone()
        return int(row and row[0] or 0)


def open_database(path: str) -> sqlite3.Connection:
    database = sqlite3.connect(path, timeout=0, check_same_thread=False)
    try:
        database.executescript(SETTINGS)
        database.execute(f"PRAGMA user_version = {secrets.randbelow(VERSION_MODULUS):d}")
    except BaseException:
        database.close()
        raise
    return database


def create_tables(database: sqlite3.Connection, owner: tuple[str, str]) -> None:
    for statement in SCHEMA:
        database.execute(statement)
    database.execute(
        "INSERT OR IGNORE INTO outbox (rowid, topic, client_id, last_request_id)"
        " VALUES (1, ?, ?, 0)",
        owner,
    )


def compute_checksum(request_id: int, line: bytes) -> int:
    return crc32(line, crc32(str(request_id).encode()))


def is_intact(request_id: int, line: object, checksum: int) -> bool:
    """SQLite has no checksums of its own in the database file."""
    return isinstance(line, bytes) and compute_checksum(request_id, line) == checksum

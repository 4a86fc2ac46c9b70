import ctypes
import json
import os
import secrets
import sqlite3
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from functools import wraps
from itertools import takewhile
from typing import Any, Concatenate, ParamSpec, TypeVar

from .connection import logger
from .errors import ChainlogError
from .event import Event, decode_event
from .journals import VERSION_MODULUS, is_locked, is_wal_format, rename_foreign_journals
from .lock import lock_outbox
from .repair import MAX_LAST_REQUEST_ID, check_structure, is_corruption, repair_file
from .schema import (
    CORRUPTION,
    RECOVERED_MESSAGE,
    Owner,
    check_owner,
    compute_checksum,
    create_tables,
    is_intact,
)

# Not a WAL, which SQLite ends at its first damaged frame without an error. A persistent journal
# also keeps its blocks, and without secure_delete a deletion writes few pages to it.
SETTINGS = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA synchronous = FULL;
PRAGMA journal_mode = PERSIST;
PRAGMA secure_delete = OFF;
"""
# A file that returns from a backup must not repeat the ids that were sent after the backup.
MAX_REQUEST_ID_GAP = 2**36
# A rebuilt log refuses ids below the client's highest, so a new file starts above earlier files.
REQUEST_IDS_PER_SECOND = 2**28
MAX_CLOCK_REQUEST_ID = 2**62
MAX_BATCH_EVENT_COUNT = 10_000
# Holds the pages of the largest batch, so that sent events can be deleted from a full disk.
JOURNAL_RESERVE_BYTES = 4 << 20
REPAIR_INTERVAL_S = 60

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


@dataclass(frozen=True)
class UndeliverableEvent:
    """event is None if its stored bytes are corrupt."""

    request_id: int
    event: Event | None
    error_code: str
    message: str


def retry_after_repair(
    method: Callable[Concatenate["EventStore", Parameters], Result],
) -> Callable[Concatenate["EventStore", Parameters], Result]:
    @wraps(method)
    def run_method(
        store: "EventStore", /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> Result:
        if not store._needs_reopening:
            try:
                return method(store, *args, **kwargs)
            except Exception as error:
                if not is_corruption(error) or time.monotonic() < store._next_repair_time:
                    raise
        store._reopen_file()
        return method(store, *args, **kwargs)

    return run_method


class EventStore:
    """The SQLite file of an outbox. It holds each event as its line of a batch. Not thread-safe."""

    def __init__(
        self, path: str | os.PathLike[str], topic: str, client_id: str, max_bytes: int
    ) -> None:
        self._max_bytes = max_bytes
        self._owner = Owner(topic, client_id)
        self._stored_bytes = 0
        self._last_request_id = 0
        is_temporary = os.fspath(path) in ("", ":memory:")
        self._path = "" if is_temporary else os.path.realpath(path)
        self._needs_reopening = False
        self._next_repair_time = float("inf" if is_temporary else "-inf")
        # The file has a WAL of 1.2.0, and the disk has no space to apply it. It is then only read.
        self._is_wal_stuck = False
        # The events up to this id were sent in that state, and are still in the file.
        self._sent_request_id = -1
        with ExitStack() as cleanup:
            self._lock = None if is_temporary else cleanup.enter_context(lock_outbox(self._path))
            rename_foreign_journals(self._path)
            self._open_file()
            cleanup.pop_all()
        clock_id = min(int(time.time() * REQUEST_IDS_PER_SECOND), MAX_CLOCK_REQUEST_ID)
        self._last_request_id = max(self._last_request_id, clock_id)
        self._last_request_id += secrets.randbelow(MAX_REQUEST_ID_GAP)

    @retry_after_repair
    def add_events(self, events: Sequence[dict[str, Any]]) -> list[int]:
        with self._begin_transaction():
            return [self._insert_event(fields) for fields in events]

    @retry_after_repair
    def read_batch(self, max_bytes: int) -> dict[int, bytes]:
        """Returns the oldest pending lines by request id: at least one, if one is pending."""
        lines: dict[int, bytes] = {}
        corrupt: dict[int, ChainlogError] = {}
        query = (
            "SELECT request_id, line, checksum FROM events"
            " WHERE error_code IS NULL AND request_id > ? ORDER BY request_id LIMIT ?"
        )
        parameters = (self._sent_request_id, MAX_BATCH_EVENT_COUNT)
        with closing(self._database.execute(query, parameters)) as rows:
            for request_id, line, checksum in rows:
                if not is_intact(request_id, line, checksum):
                    corrupt[request_id] = CORRUPTION
                elif (max_bytes := max_bytes - len(line) - len(b"\n")) < 0 and lines:
                    break
                else:
                    lines[request_id] = line
        self._record_refusals(corrupt)
        return lines

    @retry_after_repair
    def record_results(
        self, sent_ids: Sequence[int], refusals: dict[int, ChainlogError]
    ) -> dict[int, ChainlogError]:
        """Returns the refusals of the events that have become undeliverable."""
        query = "SELECT 1 FROM events WHERE request_id = ? AND message = ?"
        trimmed_ids = [
            request_id
            for request_id, error in refusals.items()
            if error.code == "REQUEST_EXPIRED"
            and self._query_number(query, request_id, RECOVERED_MESSAGE)
        ]
        if self._is_wal_stuck:
            self._skip_sent_events(set(sent_ids))
        elif sent_ids or trimmed_ids:
            with self._begin_transaction():
                for request_id in [*sent_ids, *trimmed_ids]:
                    self._delete_event(request_id)
        # On a full disk, this needs the pages that the deletion has freed.
        refusals = {each: refusals[each] for each in sorted(refusals.keys() - trimmed_ids)}
        self._record_refusals(refusals)
        return refusals

    @retry_after_repair
    def has_pending_event(self) -> bool:
        if self._list_pending_ids(1):
            return True
        query = "SELECT 1 FROM events NOT INDEXED WHERE error_code IS NULL AND request_id > ?"
        if self._query_number(f"{query} LIMIT 1", self._sent_request_id):
            raise sqlite3.DatabaseError("the index events_by_error lacks a pending event")
        return False

    @retry_after_repair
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

    @retry_after_repair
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
        self._needs_reopening = False
        self._database.close()
        if self._lock is not None:
            self._lock.close()

    def leak_connection(self) -> None:
        """For a forked child, in which closing would roll back the parent's transaction."""
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(self._database))
        # The parent keeps the lock, which must not outlive it in this child.
        if self._lock is not None:
            self._lock.close()

    def _reopen_file(self) -> None:
        self._needs_reopening = True
        self._database.close()
        self._open_file()
        self._needs_reopening = False

    def _open_file(self) -> None:
        try:
            self._load_file(checks_structure=True)
            return
        except Exception as error:
            if not is_corruption(error):
                raise
            try:
                repair_file(self._path, self._owner, error)
            except (OSError, sqlite3.OperationalError) as failure:
                # The events that it can still send make the next attempt smaller.
                logger.error(
                    "%s is corrupt (%r), and its repair failed: %r", self._path, error, failure
                )
                self._next_repair_time = time.monotonic() + REPAIR_INTERVAL_S
        self._load_file(checks_structure=False)

    def _load_file(self, *, checks_structure: bool) -> None:
        self._database, self._is_wal_stuck = open_database(self._path)
        try:
            if checks_structure:
                check_structure(self._database)
            if not self._is_wal_stuck:
                self._prepare_tables()
            self._load_state()
        except BaseException:
            self._database.close()
            raise

    def _prepare_tables(self) -> None:
        self._database.execute(f"PRAGMA user_version = {secrets.randbelow(VERSION_MODULUS):d}")
        with self._begin_transaction():
            create_tables(self._database, self._owner)
            self._database.execute(
                "DELETE FROM events WHERE error_code IS NULL AND request_id <= ?",
                (self._sent_request_id,),
            )
        self._reserve_journal()

    def _load_state(self) -> None:
        match self._database.execute("SELECT * FROM outbox").fetchall():
            case [(str(topic), str(client_id), int(last_request_id))] if (
                last_request_id < MAX_LAST_REQUEST_ID
            ):
                check_owner(self._path, Owner(topic, client_id), self._owner)
                self._last_request_id = max(self._last_request_id, last_request_id)
            case _:
                raise sqlite3.DatabaseError("the row of the table outbox is corrupt")
        self._stored_bytes = self._query_number("SELECT sum(length(line)) FROM events")

    def _skip_sent_events(self, sent_ids: set[int]) -> None:
        """Replaces the deletion while the WAL is stuck. The files go with their last event."""
        for request_id in takewhile(sent_ids.__contains__, self._list_pending_ids(len(sent_ids))):
            self._sent_request_id = request_id
        query = "SELECT 1 FROM events WHERE error_code IS NOT NULL LIMIT 1"
        if not self._list_pending_ids(1) and not self._query_number(query):
            self._needs_reopening = True
            self._database.close()
            # In this order, a crash cannot return the file to its state before the WAL.
            with open(self._path, "wb") as file:
                os.fsync(file.fileno())
            with suppress(FileNotFoundError):
                os.remove(self._path + "-wal")
            self._reopen_file()

    def _list_pending_ids(self, max_count: int) -> list[int]:
        rows = self._database.execute(
            "SELECT request_id FROM events"
            " WHERE error_code IS NULL AND request_id > ? ORDER BY request_id LIMIT ?",
            (self._sent_request_id, max_count),
        )
        return [request_id for (request_id,) in rows]

    def _record_refusals(self, refusals: dict[int, ChainlogError]) -> None:
        if refusals:
            with self._begin_transaction():
                for request_id, error in refusals.items():
                    self._database.execute(
                        "UPDATE events SET error_code = ?, message = ? WHERE request_id = ?",
                        (error.code, str(error), request_id),
                    )

    def _reserve_journal(self) -> None:
        """SQLite ignores the bytes behind a zeroed header. A full disk keeps the present size."""
        if not self._path:
            return
        with suppress(OSError), open(f"{self._path}-journal", "ab") as journal:
            reserve_bytes = min(JOURNAL_RESERVE_BYTES, 4 * self._max_bytes)
            journal.write(bytes(max(0, reserve_bytes - journal.tell())))

    @contextmanager
    def _begin_transaction(self) -> Iterator[None]:
        if self._is_wal_stuck:
            self._database.execute("PRAGMA wal_checkpoint").fetchall()
            self._reopen_file()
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

    def _query_number(self, query: str, *parameters: int | str) -> int:
        row = self._database.execute(query, parameters).fetchone()
        return int(row and row[0] or 0)


def open_database(path: str) -> tuple[sqlite3.Connection, bool]:
    """Also returns whether a WAL of 1.2.0 remains, as on a full disk."""
    try:
        return connect_database(path, SETTINGS), False
    except sqlite3.OperationalError as error:
        if is_locked(error) or not (os.path.exists(path + "-wal") and is_wal_format(path)):
            raise
        logger.warning("%s takes no events until its WAL can be applied: %r", path, error)
    return connect_database(path, "PRAGMA locking_mode = EXCLUSIVE"), True


def connect_database(path: str, settings: str) -> sqlite3.Connection:
    database = sqlite3.connect(path, timeout=0, check_same_thread=False)
    # The integrity check accepts invalid UTF-8, so no repair would end its error.
    database.text_factory = lambda text: text.decode(errors="replace")
    try:
        database.executescript(settings)
    except BaseException:
        database.close()
        raise
    return database

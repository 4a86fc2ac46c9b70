"""Replaces the file of an outbox. The caller holds its lock, and has no connection that writes."""

import os
import shutil
import sqlite3
import sys
import time
from collections.abc import Iterable
from contextlib import closing, suppress

from .connection import logger
from .pages import PageReader
from .salvage import find_owner, is_outbox, salvage_rows
from .schema import SCHEMA, EventRow, Owner, check_owner, create_tables

# Leaves room for the ids that follow a corrupt one.
MAX_LAST_REQUEST_ID = 2**63 - 2**61


def is_corruption(error: BaseException) -> bool:
    """Returns whether a corrupt file can cause error. So can a failed read or a lack of memory."""
    return type(error) in (
        sqlite3.DatabaseError,
        sqlite3.DataError,
        MemoryError,
        UnicodeDecodeError,
    ) or (
        isinstance(error, sqlite3.OperationalError)
        and str(error).startswith(("unsupported file format", "Could not decode to UTF-8"))
    )


def check_structure(database: sqlite3.Connection) -> None:
    """A corrupt index or cell count hides events from queries without an error."""
    for name, statement in database.execute("SELECT name, sql FROM sqlite_master").fetchall():
        if name in SCHEMA and "".join(str(statement).split()) != "CREATE" + SCHEMA[name].replace(
            " ", ""
        ):
            raise sqlite3.DatabaseError(f"the definition of {name} is corrupt")
    (result,) = database.execute("PRAGMA integrity_check(1)").fetchone()
    if result != "ok":
        raise sqlite3.DatabaseError(f"database disk image is malformed: {result}")


def repair_file(path: str, owner: Owner, cause: BaseException) -> None:
    """Keeps the former file. An intact one loses no event, so a wrong cause is harmless."""
    with open(path, "rb") as file:
        pages = PageReader(file)
        # The pages of an unapplied WAL would be lost.
        if not is_outbox(pages, owner) or os.path.exists(path + "-wal"):
            raise cause
        stored_owner, last_request_id = find_owner(pages)
        check_owner(path, stored_owner or owner, owner)
        write_replacement(path, owner, last_request_id, salvage_rows(pages))
    kept_path = f"{path}.corrupt-{time.time_ns()}"
    try:
        os.link(path, kept_path)
    except OSError:
        shutil.copyfile(path, kept_path)
    install_replacement(path)
    logger.error("%s was corrupt, and was rebuilt from %s: %r", path, kept_path, cause)


def write_replacement(
    path: str, owner: Owner, last_request_id: int, rows: Iterable[EventRow]
) -> None:
    remove_replacement(path)
    try:
        with closing(sqlite3.connect(path + "-new")) as database:
            database.executescript("PRAGMA journal_mode = OFF; PRAGMA synchronous = FULL")
            create_tables(database, owner)
            database.executemany("INSERT OR IGNORE INTO events VALUES (?, ?, ?, ?, ?)", rows)
            database.execute(
                "UPDATE outbox SET last_request_id = max(?,"
                " (SELECT ifnull(max(request_id), 0) FROM events WHERE checksum IS NOT NULL))",
                (last_request_id if last_request_id < MAX_LAST_REQUEST_ID else 0,),
            )
            database.commit()
        shutil.copymode(path, path + "-new")
    except BaseException:
        remove_replacement(path)
        raise


def install_replacement(path: str) -> None:
    os.replace(path + "-new", path)
    if sys.platform != "win32":
        directory = os.open(os.path.dirname(path), os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)


def remove_replacement(path: str) -> None:
    with suppress(FileNotFoundError):
        os.remove(path + "-new")

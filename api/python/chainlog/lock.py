import sqlite3
import sys
from typing import BinaryIO

if sys.platform == "win32":
    import msvcrt
else:
    import fcntl


def lock_outbox(path: str) -> BinaryIO:
    """Returns the file whose closing ends the exclusive use of path.

    SQLite's own lock ends when its process closes any descriptor of the database, as a copy does.
    """
    file = open(path + "-lock", "ab", buffering=0)  # noqa: SIM115
    try:
        if sys.platform == "win32":
            msvcrt.locking(file.fileno(), msvcrt.LK_NBLCK, 1)
        else:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        file.close()
        raise sqlite3.OperationalError(f"database is locked: path={path}: {error}") from error
    return file

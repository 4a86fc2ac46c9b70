import itertools
import socket
import threading
import time
from collections.abc import Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait

# As in RFC 8305. An earlier attempt stays open, so a longer round trip only costs some SYNs.
ATTEMPT_DELAY_S = 0.25


def connect_to_any(
    addresses: Sequence[tuple[str, int]], first_index: int, timeout_s: float
) -> tuple[int, socket.socket]:
    """Returns the index of the address that accepts a TCP connection first, and that socket.

    While no attempt has succeeded, another starts at the next address. So neither a lost site nor
    TCP's backoff after an outage delays the connection. A failure of the first attempt is raised.
    """
    deadline = time.monotonic() + timeout_s
    indexes: dict[Future[socket.socket], int] = {}
    try:
        for step in itertools.count():
            remaining_s = deadline - time.monotonic()
            if remaining_s <= 0:
                break
            index = (first_index + step) % len(addresses)
            indexes[start_attempt(addresses[index], remaining_s + ATTEMPT_DELAY_S)] = index
            winner = wait_for_winner(list(indexes), min(remaining_s, ATTEMPT_DELAY_S))
            if winner is not None:
                return indexes.pop(winner), winner.result()
        raise ConnectionError(f"no connection in {timeout_s} s")
    finally:
        for attempt in indexes:
            attempt.add_done_callback(close_socket)


def start_attempt(address: tuple[str, int], timeout_s: float) -> Future[socket.socket]:
    """Uses a thread, because the resolution of a name blocks."""
    attempt: Future[socket.socket] = Future()

    def connect_socket() -> None:
        try:
            attempt.set_result(socket.create_connection(address, timeout_s))
        except (OSError, UnicodeError) as error:
            attempt.set_exception(error)

    threading.Thread(target=connect_socket, name="chainlog-connect", daemon=True).start()
    return attempt


def wait_for_winner(
    attempts: list[Future[socket.socket]], timeout_s: float
) -> Future[socket.socket] | None:
    """Returns an attempt that has connected, or else the first one if it has failed."""
    deadline = time.monotonic() + timeout_s
    while True:
        pending = [attempt for attempt in attempts if not attempt.done()]
        for attempt in attempts:
            if attempt not in pending and attempt.exception() is None:
                return attempt
        if attempts[0] not in pending:
            return attempts[0]
        if not wait(pending, max(0, deadline - time.monotonic()), FIRST_COMPLETED).done:
            return None


def close_socket(attempt: Future[socket.socket]) -> None:
    if attempt.exception() is None:
        attempt.result().close()

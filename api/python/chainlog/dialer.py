import socket
import threading
import time
from collections import deque
from collections.abc import Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import ExitStack

# As in RFC 8305. An earlier attempt stays open, so a longer round trip only costs some SYNs.
ATTEMPT_DELAY_S = 0.25


def connect_to_any(
    addresses: Sequence[tuple[str, int]],
    first_index: int,
    timeout_s: float,
    delays_s: Sequence[float],
) -> tuple[int, socket.socket]:
    """Returns the index of the address that accepts a TCP connection first, and that socket.

    For timeout_s, another attempt starts at the next address whose element of delays_s has passed.
    So neither a lost site nor TCP's backoff after an outage delays the connection. Only a failure
    of the first attempt is raised. Its lookup has no timeout.
    """
    start_time = time.monotonic()
    indexes: dict[Future[socket.socket], int] = {}
    try:
        step = -1
        winner = None
        while winner is None:
            step += 1
            elapsed_s = time.monotonic() - start_time
            index = (first_index + step) % len(addresses)
            if index != first_index and elapsed_s < delays_s[index]:
                continue
            if step == 0 or elapsed_s < timeout_s:
                attempt_count = list(indexes.values()).count(index)
                indexes[start_attempt(addresses[index], attempt_count, timeout_s)] = index
            winner = wait_for_winner(list(indexes), ATTEMPT_DELAY_S)
        return indexes.pop(winner), winner.result()
    except TimeoutError as error:
        raise ConnectionError(f"no connection in {timeout_s} s") from error
    finally:
        for attempt in indexes:
            attempt.add_done_callback(close_socket)


def start_attempt(
    address: tuple[str, int], attempt_count: int, timeout_s: float
) -> Future[socket.socket]:
    """Uses a thread, because the resolution of a name blocks."""
    attempt: Future[socket.socket] = Future()

    def connect_socket() -> None:
        try:
            attempt.set_result(connect_to_host(address, attempt_count, timeout_s))
        except (OSError, UnicodeError) as error:
            attempt.set_exception(error)

    threading.Thread(target=connect_socket, name="chainlog-connect", daemon=True).start()
    return attempt


def connect_to_host(
    address: tuple[str, int], attempt_count: int, timeout_s: float
) -> socket.socket:
    """Tries each IP address of the host for timeout_s. Each attempt starts with another one."""
    candidates = deque(socket.getaddrinfo(*address, type=socket.SOCK_STREAM))
    candidates.rotate(-attempt_count)
    while True:
        family, kind, protocol, _, socket_address = candidates.popleft()
        try:
            with ExitStack() as cleanup:
                sock = cleanup.enter_context(socket.socket(family, kind, protocol))
                sock.settimeout(timeout_s)
                sock.connect(socket_address)
                cleanup.pop_all()
                return sock
        except OSError:
            if not candidates:
                raise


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

import os
import sqlite3
import sys
import threading
from collections.abc import Iterable
from contextlib import closing
from weakref import WeakSet

from .cluster import Cluster
from .connection import Connection, logger
from .errors import ChainlogError
from .event import Event, encode_event
from .sender import BatchSender
from .store import EventStore, UndeliverableEvent

MAX_CLIENT_ID_BYTES = 255

_stores: WeakSet[EventStore] = WeakSet()


def leak_inherited_connections() -> None:
    for store in _stores:
        store.leak_connection()


if sys.platform != "win32":
    os.register_at_fork(after_in_child=leak_inherited_connections)


class Outbox:
    """Stores events in a local file, and appends each once and in order within its log.

    It works offline and across restarts. One process at a time can open path, and a forked child
    cannot use its parent's outbox. Thread-safe.
    """

    def __init__(
        self,
        cluster: Cluster,
        path: str | os.PathLike[str],
        *,
        topic: str,
        client_id: str,
        max_bytes: int = 1 << 30,
    ) -> None:
        if not 0 < len(client_id.encode()) <= MAX_CLIENT_ID_BYTES:
            raise ValueError(f"client_id must have 1 to {MAX_CLIENT_ID_BYTES} bytes")
        self._connection = Connection(cluster, topic)
        self._sender = BatchSender(self._connection, client_id)
        self._store = EventStore(path, topic, client_id, max_bytes)
        _stores.add(self._store)
        self._owner_pid = os.getpid()
        # Guards the store. The sender never holds it during a request.
        self._changed = threading.Condition()
        self._closed = threading.Event()
        self._last_error: Exception | None = None
        threading.Thread(target=self._send_events, name="chainlog-outbox", daemon=True).start()

    def enqueue_event(self, event: Event) -> int:
        """Syncs the event to the local disk, and returns its request id."""
        return self.enqueue_events([event])[0]

    def enqueue_events(self, events: Iterable[Event]) -> list[int]:
        """Stores all events or none, in one transaction."""
        encoded_events = [encode_event(event) for event in events]
        with self._get_lock():
            self._changed.notify_all()
            return self._store.add_events(encoded_events)

    def wait_until_sent(self, timeout_s: float | None = None) -> None:
        """Returns when the cluster has acknowledged every event.

        Raises TimeoutError with the last failure, or ChainlogError if an event is undeliverable.
        """
        with self._get_lock():
            if not self._changed.wait_for(lambda: not self._store.has_pending_event(), timeout_s):
                raise TimeoutError(
                    f"events are unsent after timeout_s={timeout_s}; last_error={self._last_error}"
                )
            if events := self._store.list_undeliverable_events():
                raise ChainlogError(
                    events[0].error_code,
                    f"undeliverable_count={len(events)}; the first has"
                    f" request_id={events[0].request_id} and {events[0].message}",
                )

    def list_undeliverable_events(self) -> list[UndeliverableEvent]:
        with self._get_lock():
            return self._store.list_undeliverable_events()

    def resend_event(self, request_id: int, event: Event) -> None:
        """Replaces an undeliverable event with event, which gets a new id and is sent last."""
        with self._get_lock():
            self._changed.notify_all()
            self._store.replace_undeliverable_event(request_id, [encode_event(event)])

    def discard_event(self, request_id: int) -> None:
        """Deletes an undeliverable event."""
        with self._get_lock():
            self._store.replace_undeliverable_event(request_id, [])

    def close(self) -> None:
        """Returns at once. Unsent events stay in the file. Does nothing in a forked child."""
        if os.getpid() != self._owner_pid:
            return
        with self._changed:
            self._closed.set()
            self._changed.notify_all()
            self._store.close()

    def __enter__(self) -> "Outbox":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _get_lock(self) -> threading.Condition:
        """A forked child has no sender thread, and would repeat its parent's request ids."""
        if os.getpid() != self._owner_pid:
            raise sqlite3.ProgrammingError(
                f"the outbox was opened by pid={self._owner_pid}, not by pid={os.getpid()};"
                " open another file with another client_id after the fork"
            )
        return self._changed

    def _send_events(self) -> None:
        with closing(self._connection):
            delay_s = 0.0
            while not self._closed.wait(delay_s):
                try:
                    delay_s = self._send_next_batch()
                # The disk and the credential function can fail too, and the events must remain.
                except Exception as error:
                    if not self._closed.is_set():
                        delay_s = self._record_failure(error)

    def _send_next_batch(self) -> float:
        """Returns the seconds to wait before the next batch."""
        with self._changed:
            while not (lines := self._store.read_batch(self._sender.batch_bytes)):
                self._changed.notify_all()
                self._changed.wait_for(self._store.has_pending_event)
        result = self._sender.send_batch(lines)
        with self._changed:
            refusals = self._store.record_results(result.sent_ids, result.refusals)
        for request_id, refusal in refusals.items():
            logger.error("request_id=%d is undeliverable: %s", request_id, refusal)
        if result.error is not None:
            return result.retry_after_s + self._record_failure(result.error)
        self._last_error = None
        self._connection.record_success()
        return 0

    def _record_failure(self, error: Exception) -> float:
        self._last_error = error
        return self._connection.record_failure(error)

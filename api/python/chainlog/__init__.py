"""A durable outbox and a reader for chainlog, over its HTTP API."""

from .cluster import Cluster
from .errors import ChainlogError
from .event import Event
from .outbox import Outbox
from .reader import Entry, follow_log
from .store import UndeliverableEvent

__all__ = [
    "ChainlogError",
    "Cluster",
    "Entry",
    "Event",
    "Outbox",
    "UndeliverableEvent",
    "follow_log",
]

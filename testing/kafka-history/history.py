"""The record of the clients, and its check against the final logs.

A client takes a bootstrap list and a name. It produces `NAME:SEQUENCE` until its input ends,
consumes in a group, and queries offsets. Each line of its output is one `Event`.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path
from typing import NamedTuple


class Event(NamedTuple):
    kind: str
    start_ns: int
    end_ns: int
    partition: int
    offset: int
    # A record's value, or the group of "committed" and "loaded".
    value: str


@dataclass
class History:
    events_by_client: dict[str, list[Event]]
    # The values of each partition, read through the native protocol.
    logs: list[list[str]]
    # Intervals in which no append can commit.
    outages: list[tuple[int, int]]

    def select_events(self, kind: str) -> list[Event]:
        return [e for events in self.events_by_client.values() for e in events if e.kind == kind]

    def is_stored(self, event: Event) -> bool:
        log = self.logs[event.partition]
        return 0 <= event.offset < len(log) and log[event.offset] == event.value


def read_events(path: Path) -> list[Event]:
    rows = (line.split() for line in path.read_text().split("\n")[:-1])
    return [Event(kind, int(a), int(b), int(c), int(d), value) for kind, a, b, c, d, value in rows]


def find_violations(history: History) -> Iterator[str]:
    acknowledged = history.select_events("acknowledged")
    yield from (f"P1: {e} is not in the log" for e in acknowledged if not history.is_stored(e))
    counts = Counter(value for log in history.logs for value in log)
    yield from (f"P2: {value} has {count} offsets" for value, count in counts.items() if count > 1)
    yield from check_consumption(history)
    yield from check_queries(history.select_events("latest"), acknowledged, 1)
    for event in history.select_events("latest"):
        if event.offset > len(history.logs[event.partition]):
            yield f"P4: {event} is past the end"
    for group in {event.value for event in history.select_events("committed")}:
        loads, commits = (
            [event for event in history.select_events(kind) if event.value == group]
            for kind in ("loaded", "committed")
        )
        yield from check_queries(loads, commits, 0)
    for event in acknowledged:
        if any(start < event.start_ns and event.end_ns < end for start, end in history.outages):
            yield f"P5: {event} was acknowledged during an outage"
    yield from (f"availability: {event}" for event in history.select_events("failed"))
    for partition, log in enumerate(history.logs):
        last_sequences: dict[str, int] = {}
        for name, sequence in (value.split(":") for value in log):
            if int(sequence) < last_sequences.get(name, 0):
                yield f"P7: {name}:{sequence} follows {last_sequences[name]} in {partition=}"
            last_sequences[name] = int(sequence)


def check_consumption(history: History) -> Iterator[str]:
    """A client's name is its group and a number. Each group must first see offsets in order."""
    events_by_group: dict[str, list[Event]] = defaultdict(list)
    for client, events in history.events_by_client.items():
        events_by_group[client.split("-")[0]] += (e for e in events if e.kind == "consumed")
    for group, events in events_by_group.items():
        next_offsets = [0] * len(history.logs)
        for event in sorted(events, key=lambda event: event.end_ns):
            if not history.is_stored(event):
                yield f"P3: {group} {event} is not in the log"
            if event.offset > next_offsets[event.partition]:
                yield f"P3: {group} {event} skips offset={next_offsets[event.partition]}"
            next_offsets[event.partition] = max(next_offsets[event.partition], event.offset + 1)
        if next_offsets != [len(log) for log in history.logs]:
            yield f"P3: {group} stopped at {next_offsets}"


def check_queries(queries: list[Event], writes: list[Event], increment: int) -> Iterator[str]:
    """A query returns at least `increment` above each write that ended before its start."""
    for partition in {write.partition for write in writes}:
        ordered = sorted(
            (w.end_ns, w.offset + increment) for w in writes if w.partition == partition
        )
        minimums = [0, *accumulate((offset for _, offset in ordered), max)]
        for query in (query for query in queries if query.partition == partition):
            minimum = minimums[bisect_left(ordered, (query.start_ns, 0))]
            if query.offset < minimum:
                yield f"P4: {query} is below offset={minimum}"

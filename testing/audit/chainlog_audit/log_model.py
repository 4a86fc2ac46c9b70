"""One log as the history shows it, with the indexes that the checks share."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterable

from .history import ACKNOWLEDGED, UNKNOWN, Entry, Event, EventSequence, History

RequestKey = tuple[str, int]


class Timeline:
    """The maximum of the values that were known before a given time."""

    def __init__(self, points: Iterable[tuple[float, int]], default: int) -> None:
        ordered_points = sorted(points)
        self._times = [time for time, _ in ordered_points]
        values = (value for _, value in ordered_points)
        self._maxima = list(itertools.accumulate(values, max, initial=default))

    def get_maximum_before(self, time: float) -> int:
        return self._maxima[bisect.bisect_left(self._times, time)]


class LogModel:
    def __init__(self, history: History, log: int) -> None:
        self.history = history
        self.log = log
        self.appends = [append for append in history.appends if append.log == log]
        self.acknowledged = [append for append in self.appends if append.outcome == ACKNOWLEDGED]
        self.reads = [read for read in history.reads if read.log == log]
        self.queries = [query for query in history.queries if query.log == log]
        self.replicas = [replica for replica in history.replicas if replica.log == log]
        self.sequences = [sequence for sequence in history.sequences if sequence.log == log]
        self.requested_trim_offset = self.trim_offset = history.trim_offsets.get(log, 0)
        if log in history.retention_ages_s:
            start_offsets = [query.value for query in self.queries if query.kind == "start"]
            self.trim_offset = max([self.trim_offset, *start_offsets])
        # None if the final read failed, which is reported separately.
        self.final_end_offset = max((replica.end_offset for replica in self.replicas), default=None)

        # The latest read of an offset wins, and an acknowledgement stands in for a missing read.
        self.read_entries: dict[int, Entry] = {}
        for read in self.reads:
            self.read_entries.update(enumerate(read.entries, read.first_offset))
        self.entries = {append.offset: append.entry for append in self.acknowledged}
        self.entries.update(self.read_entries)
        self.offsets: dict[RequestKey, int] = {
            entry[:2]: offset for offset, entry in self.entries.items()
        }
        self.unobserved_count = sum(index not in self.entries for index in range(self.trim_offset))
        self._payload_offsets: dict[tuple[str, int], list[int]] = defaultdict(list)
        for offset, entry in self.entries.items():
            # A Kafka producer's client id is its user name, "#" and its producer id.
            client_name = entry.client_id.partition("#")[0]
            self._payload_offsets[client_name, entry.payload_digest].append(offset)

        # The start of the first attempt that was not refused.
        self.send_times: dict[Entry, float] = {}
        for append in self.appends:
            if append.outcome in (ACKNOWLEDGED, UNKNOWN):
                earliest = self.send_times.get(append.entry, append.start)
                self.send_times[append.entry] = min(earliest, append.start)
        for sequence in self.sequences:
            for event in sequence.events:
                for offset in self.find_event_offsets(sequence, event):
                    self.send_times[self.entries[offset]] = event.start

        end_points = [(append.end, append.offset + 1) for append in self.acknowledged]
        end_points += [(read.end, read.first_offset + len(read.entries)) for read in self.reads]
        end_points += [(query.end, query.value) for query in self.queries if query.kind == "latest"]
        self.end_offsets = Timeline(end_points, 0)

        id_points: dict[str, list[tuple[float, int]]] = defaultdict(list)
        for append in self.acknowledged:
            id_points[append.entry.client_id].append((append.end, append.entry.request_id))
        self._highest_ids = {client: Timeline(points, -1) for client, points in id_points.items()}

        times = sorted((key[1], ms) for key, ms in history.batch_times_ms.items() if key[0] == log)
        self._batch_offsets = [offset for offset, _ in times]
        self._highest_times_ms = list(itertools.accumulate((ms for _, ms in times), max))

    def find_event_offsets(self, sequence: EventSequence, event: Event) -> list[int]:
        return self._payload_offsets.get((sequence.client_id, event.payload_digest), [])

    def find_offset_by_time(self, time_ms: int) -> int | None:
        """Returns the offset of the first observed batch at or after `time_ms`."""
        index = bisect.bisect_left(self._highest_times_ms, time_ms)
        return self._batch_offsets[index] if index < len(self._batch_offsets) else None

    def get_highest_id_before(self, client_id: str, time: float) -> int:
        timeline = self._highest_ids.get(client_id)
        return timeline.get_maximum_before(time) if timeline else -1

    def was_sent_before(self, offset: int, time: float) -> bool:
        """Whether the entry at `offset` can exist at `time`. An unobserved trimmed one can."""
        if offset not in self.entries:
            return offset < self.trim_offset or self.final_end_offset is None
        return self.send_times.get(self.entries[offset], time) < time

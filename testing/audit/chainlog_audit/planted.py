"""Plants violations in copies of a correct history, to show that each check reports them.

Each function returns the changed fields, or nothing if the history has no suitable record.
"""

from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

from .checker import CHECKS
from .history import (
    ACKNOWLEDGED,
    TOMBSTONE_DIGEST,
    Entry,
    Event,
    EventSequence,
    History,
    KeyedScan,
    Outage,
    Query,
    Read,
)
from .library_checker import check_checkpoints
from .log_model import LogModel
from .session import TRIMMED_LOG
from .sync_checker import SYNC_CALLS, check_syncs

Changes = Iterator[dict[str, Any]]
FOREIGN_ENTRY = Entry("planted", 1, 1)


def _create_read(model: LogModel, offset: int, entry: Entry) -> Read:
    return Read(model.log, "planted", 0, offset, offset, [entry])


def _move_acknowledgement(model: LogModel) -> Changes:
    append = max(model.acknowledged, key=lambda append: append.offset)
    yield {"appends": [*model.appends, replace(append, offset=append.offset - 1)]}


def _duplicate_entry(model: LogModel) -> Changes:
    offset = max(model.entries)
    yield {"reads": [*model.reads, _create_read(model, offset + 1, model.entries[offset])]}


def _change_read_entry(model: LogModel) -> Changes:
    yield {"reads": [_create_read(model, max(model.entries), FOREIGN_ENTRY), *model.reads]}


def _skip_offset(model: LogModel) -> Changes:
    read = model.reads[-1]
    yield {"reads": [*model.reads, replace(read, expected_offset=read.first_offset - 1)]}


def _add_stale_query(model: LogModel) -> Changes:
    append = model.acknowledged[-1]
    query = Query(model.log, "planted", append.end + 0.001, append.end + 1, "latest", append.offset)
    yield {"queries": [query]}


def _add_uncommitted_read(model: LogModel) -> Changes:
    yield {"reads": [*model.reads, _create_read(model, max(model.entries) + 1, FOREIGN_ENTRY)]}


def _add_outage(model: LogModel) -> Changes:
    append = model.acknowledged[-1]
    yield {"outages": [Outage(model.send_times[append.entry] - 1, append.end + 1, "planted")]}


def _refuse_stored_append(model: LogModel) -> Changes:
    entry = max(model.acknowledged, key=lambda append: append.offset).entry
    appends = [replace(a, outcome="OVERLOADED") if a.entry == entry else a for a in model.appends]
    yield {"appends": appends}


def _add_second_head(model: LogModel) -> Changes:
    log, epoch, _ = max(head for head in model.history.heads if head[0] == model.log)
    yield {"heads": model.history.heads | {(log, epoch, "planted")}}


def _swap_requests(model: LogModel) -> Changes:
    order = next(order for order in model.history.orders if order.log == model.log)
    yield {"orders": [order._replace(request_ids=order.request_ids[:-3:-1])]}


def _swap_events(model: LogModel) -> Changes:
    for sequence in model.sequences:
        events = [event for event in sequence.events if model.find_event_offsets(sequence, event)]
        if len(events) > 1:
            yield {"event_orders": [sequence._replace(events=events[:-3:-1])]}


def _shorten_replica(model: LogModel) -> Changes:
    replica = model.replicas[0]
    yield {"replicas": [*model.replicas, replica._replace(end_offset=replica.end_offset - 1)]}


def _lose_events(model: LogModel) -> Changes:
    """The check cannot notice fewer losses than there are trimmed entries that no reader saw."""
    events = [Event(1, 0, ACKNOWLEDGED)] * (model.unobserved_count + 1)
    yield {"sequences": [EventSequence(model.log, "planted", False, events)]}


def _change_kafka_record(model: LogModel) -> Changes:
    for read in reversed(model.history.kafka_reads):
        if read.log == model.log:
            record = read.records[0]._replace(payload_digest=1)
            yield {"kafka_reads": [read._replace(records=[record])]}


def _change_kafka_request(model: LogModel) -> Changes:
    for read in reversed(model.history.kafka_reads):
        if read.log == model.log and read.records[0].offset in model.entries:
            record = read.records[0]._replace(request="planted/1")
            yield {"kafka_reads": [read._replace(records=[record])]}


def _skip_kafka_record(model: LogModel) -> Changes:
    for read in model.history.kafka_reads:
        if read.log == model.log and len(read.records) > 1:
            yield {"kafka_reads": [read._replace(records=read.records[1:])]}


def _serve_trimmed_entry(model: LogModel) -> Changes:
    for trim in (trim for trim in model.history.trims if trim.log == model.log):
        read = replace(_create_read(model, trim.offset - 1, FOREIGN_ENTRY), start=trim.time + 0.001)
        yield {"reads": [read, *model.reads]}


def _merge_sites(model: LogModel) -> Changes:
    if epoch_sites := model.history.epoch_sites:
        yield {"epoch_sites": {key: sites[:1] * 3 for key, sites in epoch_sites.items()}}


def _lose_restored_entry(model: LogModel) -> Changes:
    for restore in (restore for restore in model.history.restores if restore.log == model.log):
        entries = dict(restore.entries)
        del entries[restore.kept_offset - 1]
        yield {"restores": [restore._replace(entries=entries, kafka_offsets=list(entries))]}


def _duplicate_restored_entry(model: LogModel) -> Changes:
    for restore in (restore for restore in model.history.restores if restore.log == model.log):
        entries = restore.entries | {1 << 62: model.entries[0]}
        yield {"restores": [restore._replace(entries=entries, kafka_offsets=list(entries))]}


def _list_scans(model: LogModel) -> list[KeyedScan]:
    return [scan for scan in reversed(model.history.keyed_scans) if scan.log == model.log]


def _lose_latest_values(model: LogModel) -> Changes:
    for scan in _list_scans(model):
        rows = [row for row in scan.rows if row.payload_digest == TOMBSTONE_DIGEST]
        yield {"keyed_scans": [scan._replace(rows=rows)]}


def _lose_tombstone_of_read_value(model: LogModel) -> Changes:
    """The scan is moved far ahead, so that only the value requires the tombstone."""
    for scan in _list_scans(model):
        value_keys = {row.key for row in scan.rows if row.payload_digest != TOMBSTONE_DIGEST}
        for row in scan.rows:
            is_passed = row.offset < scan.end_offset
            if row.payload_digest == TOMBSTONE_DIGEST and row.key in value_keys and is_passed:
                rows = [other for other in scan.rows if other != row]
                yield {"keyed_scans": [scan._replace(rows=rows, start=1e12, end=1e12 + 1)]}


PLANTED_VIOLATIONS: dict[Callable[[LogModel], Changes], str] = {
    _move_acknowledgement: "P1",
    _duplicate_entry: "P2",
    _change_read_entry: "P3",
    _skip_offset: "P3",
    _add_stale_query: "P4",
    _add_uncommitted_read: "P4",
    _add_outage: "P5",
    _refuse_stored_append: "P5",
    _add_second_head: "P6",
    _swap_requests: "P7",
    _swap_events: "P7",
    _shorten_replica: "P8",
    _lose_events: "events",
    _change_kafka_record: "kafka",
    _change_kafka_request: "kafka",
    _skip_kafka_record: "kafka",
    _serve_trimmed_entry: "trims",
    _merge_sites: "sites",
    _lose_restored_entry: "restore",
    _duplicate_restored_entry: "restore",
    _lose_latest_values: "P9",
    _lose_tombstone_of_read_value: "P9",
}


def plant_violations(history: History) -> dict[str, bool]:
    """Returns whether each kind of violation that fits `history` was reported."""
    model = LogModel(history, TRIMMED_LOG)
    results = {}
    for plant, promise in PLANTED_VIOLATIONS.items():
        if changes := next(plant(model), None):
            changed_model = LogModel(replace(history, **changes), model.log)
            results[plant.__name__.lstrip("_")] = any(CHECKS[promise](changed_model))
    calls = history.checkpoint_calls
    if loads := [call for call in calls if call.operation == "load" and call.outcome == "OK"]:
        changed_calls = [*calls, loads[-1]._replace(offset=1 << 62)]
        results["change_checkpoint"] = any(check_checkpoints(changed_calls))
    for trace in history.queue_traces[-1:]:
        changed_trace = [call for call in trace if call.name not in SYNC_CALLS]
        results["omit_syncs"] = any(check_syncs(changed_trace))
    return results

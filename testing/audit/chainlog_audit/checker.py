"""Checks a history against the promises. Each check yields one message for each violation."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator

from .compaction_checker import check_keyed_scans
from .feature_checker import check_exact_trims, check_kafka_reads, check_restore, check_sites
from .history import ACKNOWLEDGED, EXPIRED, RETRYABLE_OUTCOMES, UNKNOWN, History, Query, Violation
from .library_checker import check_checkpoints, check_event_order, check_events_are_stored_once
from .log_model import LogModel, RequestKey
from .sync_checker import check_syncs


def check_acknowledged_entries(model: LogModel) -> Iterator[str]:
    for append in model.acknowledged:
        if model.entries[append.offset] != append.entry:
            yield f"{append}, but the offset holds {model.entries[append.offset]}"
        elif model.final_end_offset is not None and append.offset >= model.final_end_offset:
            yield f"{append}, but the log ends at {model.final_end_offset}"
    for query in model.queries:
        if query.kind == "start" and query.value > model.requested_trim_offset:
            age_s = model.history.retention_ages_s.get(model.log)
            if age_s is None:
                yield f"{query}, but the highest trim offset is {model.trim_offset}"
            elif not model.was_sent_before(query.value - 1, query.end - age_s):
                yield f"{query}, but the previous entry is newer than {age_s} s"


def check_deduplication(model: LogModel) -> Iterator[str]:
    for offset, entry in model.entries.items():
        if model.offsets[entry[:2]] != offset:
            yield f"{entry} is at offsets {offset} and {model.offsets[entry[:2]]}"
    has_unobserved_entries = model.unobserved_count > 0
    sent_requests = {entry[:2] for entry in model.send_times}
    for append in model.appends:
        stored_offset = model.offsets.get(append.entry[:2], -1)
        if append.outcome == "REQUEST_ID_REUSED":
            if model.entries.get(stored_offset) == append.entry:
                yield f"{append}, but offset {stored_offset} has the same payload"
            elif stored_offset < 0 and not has_unobserved_entries and model.replicas:
                yield f"{append}, but the log lacks the request"
        elif append.outcome == EXPIRED:
            may_be_unobserved = has_unobserved_entries and append.entry[:2] in sent_requests
            if stored_offset < 0 and not may_be_unobserved:
                yield f"{append}, but the log never held the request"
            elif stored_offset >= model.trim_offset:
                yield f"{append}, but offset {stored_offset} holds the request"
        elif append.outcome != ACKNOWLEDGED and append.outcome not in RETRYABLE_OUTCOMES:
            yield f"{append} is a final refusal of a valid append"


def check_readers_agree(model: LogModel) -> Iterator[str]:
    for read in model.reads:
        if not 0 <= read.expected_offset - read.first_offset < len(read.entries):
            yield f"{read.node} sent offset {read.first_offset} for {read.expected_offset}"
        for offset, entry in enumerate(read.entries, read.first_offset):
            if entry != model.entries[offset]:
                yield f"{read.node} sent {entry} at offset {offset}, not {model.entries[offset]}"
    for offset in range(model.trim_offset, model.final_end_offset or 0):
        if offset not in model.read_entries:
            yield f"no reader received offset {offset}"


def _is_query_correct(model: LogModel, query: Query) -> bool:
    known_end_offset = model.end_offsets.get_maximum_before(query.start)
    match query.kind:
        case "latest":
            is_possible = query.value == 0 or model.was_sent_before(query.value - 1, query.end)
            return query.value >= known_end_offset and is_possible
        case "latest_at_most":
            return query.value >= known_end_offset
        case "highest":
            if query.value < model.get_highest_id_before(query.client_id, query.start):
                return False
            # An id that no reader saw can only be among the trimmed entries.
            offset = model.offsets.get((query.client_id, query.value))
            if offset is None:
                return query.value == -1 or model.trim_offset > 0 or not model.replicas
            return model.was_sent_before(offset, query.end)
        case "find":
            offset = model.offsets.get((query.client_id, query.request_id))
            if query.value == -1:
                return offset is None or not model.trim_offset <= offset < known_end_offset
            is_unobserved = offset is None and query.value not in model.entries
            is_possible = model.was_sent_before(query.value, query.end)
            return is_possible and (offset == query.value or is_unobserved)
        case "time":
            offset = model.find_offset_by_time(query.time_ms)
            is_latest = known_end_offset <= query.value and (offset is None or query.value < offset)
            # A trim raises the answer to the log's start, and trimmed batches may be unobserved.
            is_trimmed = offset is not None and max(offset, query.value) <= model.trim_offset
            return query.value == offset or is_latest or is_trimmed
    return True


def check_reads_are_current(model: LogModel) -> Iterator[str]:
    for query in model.queries:
        if not _is_query_correct(model, query):
            end_offset = model.end_offsets.get_maximum_before(query.start)
            yield f"{query}; the log had reached offset {end_offset} before it started"
    for read in model.reads:
        end_offset = read.first_offset + len(read.entries)
        if model.final_end_offset is not None and end_offset > model.final_end_offset:
            yield f"{read.node} sent offset {end_offset - 1}, which is not in the final log"


def check_false_outcomes(model: LogModel) -> Iterator[str]:
    for offset, entry in model.entries.items():
        if entry not in model.send_times:
            yield f"offset {offset} holds {entry}, which was never sent or always refused"
    for outage in model.history.outages:
        for append in model.acknowledged:
            if append.end < outage.end and model.send_times[append.entry] > outage.start:
                yield f"{append} during {outage}"


def check_single_head(model: LogModel) -> Iterator[str]:
    """One node per epoch is named as head and admits appends. Leases are not observable here."""
    heads: dict[int, set[str]] = defaultdict(set)
    for log, epoch, address in model.history.heads:
        if log == model.log:
            heads[epoch].add(address)
    epochs: dict[int, int] = {}
    for log, epoch, first_offset, end_offset in model.history.batches:
        if log == model.log:
            epochs.update(dict.fromkeys(range(first_offset, end_offset), epoch))
    receivers: dict[RequestKey, set[str]] = defaultdict(set)
    for append in model.appends:
        if append.outcome in (ACKNOWLEDGED, UNKNOWN):
            receivers[append.entry[:2]].add(append.node)
    for key, nodes in receivers.items():
        if len(nodes) == 1 and "" not in nodes and model.offsets.get(key) in epochs:
            heads[epochs[model.offsets[key]]].update(nodes)
    for epoch, addresses in heads.items():
        if len(addresses) > 1:
            yield f"epoch {epoch} has the heads {sorted(addresses)}"
    for previous, offset in itertools.pairwise(sorted(epochs)):
        if epochs[offset] < epochs[previous]:
            yield f"epoch {epochs[offset]} follows epoch {epochs[previous]} at offset {offset}"


def check_client_order(model: LogModel) -> Iterator[str]:
    expired_requests = {append.entry[:2] for append in model.appends if append.outcome == EXPIRED}
    unobserved_requests = expired_requests - model.offsets.keys()
    for order in model.history.orders:
        if order.log == model.log:
            keys = [(order.client_id, request_id) for request_id in order.request_ids]
            for first, second in itertools.pairwise(keys):
                if second not in model.offsets or first in unobserved_requests:
                    continue
                if model.offsets.get(first, 1 << 63) > model.offsets[second]:
                    yield f"{second} is at offset {model.offsets[second]}, before {first}"
    yield from check_event_order(model)


def check_final_replicas(model: LogModel) -> Iterator[str]:
    for replica in model.replicas:
        if replica.end_offset != model.final_end_offset or replica.start_offset > model.trim_offset:
            yield f"{replica} lacks part of [{model.trim_offset}, {model.final_end_offset})"


CHECKS: dict[str, Callable[[LogModel], Iterator[str]]] = {
    "P1": check_acknowledged_entries,
    "P2": check_deduplication,
    "P3": check_readers_agree,
    "P4": check_reads_are_current,
    "P5": check_false_outcomes,
    "P6": check_single_head,
    "P7": check_client_order,
    "P8": check_final_replicas,
    "events": check_events_are_stored_once,
    "kafka": check_kafka_reads,
    "trims": check_exact_trims,
    "sites": check_sites,
    "restore": check_restore,
    "P9": check_keyed_scans,
}


def check_history(history: History) -> list[Violation]:
    violations = list(history.failures)
    for log in sorted({append.log for append in history.appends} | {r.log for r in history.reads}):
        model = LogModel(history, log)
        for promise, check in CHECKS.items():
            violations += (Violation(promise, f"log {log}: {message}") for message in check(model))
    for message in check_checkpoints(history.checkpoint_calls):
        violations.append(Violation("checkpoints", message))
    for trace in history.queue_traces:
        violations += (Violation("syncs", message) for message in check_syncs(trace))
    return violations

"""Checks of events whose request ids the client library chose, and of checkpoints."""

from collections import defaultdict
from collections.abc import Iterator

from .history import ACKNOWLEDGED, RETRYABLE_OUTCOMES, CheckpointCall
from .log_model import LogModel


def check_events_are_stored_once(model: LogModel) -> Iterator[str]:
    missing_events = []
    for sequence in model.sequences:
        for event in sequence.events:
            offsets = model.find_event_offsets(sequence, event)
            if len(offsets) > (event.outcome != "REFUSED"):
                yield f"{event} of {sequence.client_id} is at the offsets {offsets}"
            elif event.offset in model.entries and offsets != [event.offset]:
                yield f"{event}, but the offset holds {model.entries[event.offset]}"
            elif event.outcome == ACKNOWLEDGED and not offsets:
                missing_events.append(event)
    if model.replicas and len(missing_events) > model.unobserved_count:
        yield f"the log lacks {len(missing_events)} events, first {missing_events[0]}"


def check_event_order(model: LogModel) -> Iterator[str]:
    orders = [order for order in model.history.event_orders if order.log == model.log]
    for sequence in model.sequences + orders:
        previous_offset, missing_count = -1, 0
        for event in sequence.events:
            offsets = model.find_event_offsets(sequence, event)
            if not offsets:
                missing_count += 1
                continue
            if offsets[0] < previous_offset:
                yield f"{event} is at offset {offsets[0]}, its predecessor at {previous_offset}"
            elif sequence.requires_predecessors and missing_count:
                between = range(previous_offset + 1, min(offsets[0], model.trim_offset))
                if missing_count > sum(offset not in model.entries for offset in between):
                    yield f"{event} is at offset {offsets[0]} without its predecessor"
            previous_offset, missing_count = offsets[0], 0


class _CheckpointModel:
    """One checkpoint, which all stores access one call at a time."""

    def __init__(self) -> None:
        # The last confirmed offset, and those of later saves with an unknown outcome.
        self._possible_offsets = {-1}
        self._seen_offsets: dict[int, int] = {}
        # The stores that have not loaded another store's rewind, and those that are up to date.
        self._fenced_stores: set[int] = set()
        self._current_stores: set[int] = set()

    def check_call(self, call: CheckpointCall) -> Iterator[str]:
        if call.outcome == "OK":
            yield from (
                self._check_load(call) if call.operation == "load" else self._check_save(call)
            )
        elif call.outcome == "STALE_CHECKPOINT":
            if call.operation != "save" or call.store in self._current_stores:
                yield f"{call}, but the store has seen every change"
        elif call.outcome not in RETRYABLE_OUTCOMES:
            yield f"{call} is a final failure of a valid call"
        elif call.operation != "load":
            self._possible_offsets.add(call.offset)
            self._current_stores.clear()

    def _check_load(self, call: CheckpointCall) -> Iterator[str]:
        if call.offset not in self._possible_offsets:
            yield f"{call}, expected one of {self._possible_offsets}"
        if call.offset >= 0:
            self._record_seen_offset(call)

    def _check_save(self, call: CheckpointCall) -> Iterator[str]:
        is_rewind = call.offset < min(self._possible_offsets)
        if call.operation == "save":
            if call.store in self._fenced_stores:
                yield f"{call} undid a rewind that the store had not loaded"
            elif is_rewind and self._seen_offsets.get(call.store) not in self._possible_offsets:
                yield f"{call} undid the progress to {self._possible_offsets}"
        if is_rewind:
            self._fenced_stores.update(self._seen_offsets)
        self._possible_offsets = {call.offset}
        self._current_stores.clear()
        self._record_seen_offset(call)

    def _record_seen_offset(self, call: CheckpointCall) -> None:
        self._seen_offsets[call.store] = call.offset
        self._fenced_stores.discard(call.store)
        if len(self._possible_offsets) == 1:
            self._current_stores.add(call.store)


def check_checkpoints(calls: list[CheckpointCall]) -> Iterator[str]:
    models: dict[str, _CheckpointModel] = defaultdict(_CheckpointModel)
    for call in calls:
        yield from models[call.name].check_call(call)

"""Each test adds one defect to correct events or checkpoint calls."""

import unittest

from chainlog_audit.checker import check_history
from chainlog_audit.history import (
    ACKNOWLEDGED,
    UNKNOWN,
    CheckpointCall,
    Entry,
    Event,
    EventSequence,
    History,
    Read,
    Replica,
)
from chainlog_audit.library_checker import check_checkpoints


def find_violated_promises(outcomes: list[str], stored_indexes: list[int]) -> set[str]:
    events = [Event(index, 1, outcome) for index, outcome in enumerate(outcomes)]
    entries = [Entry("client", offset, index) for offset, index in enumerate(stored_indexes)]
    history = History(
        sequences=[EventSequence(0, "client", True, events)],
        reads=[Read(0, "a", 10, 0, 0, entries)],
        replicas=[Replica(0, "a", 0, len(entries))],
    )
    return {violation.promise for violation in check_history(history)}


def count_checkpoint_violations(*calls: tuple[int, str, int, str]) -> int:
    records = [CheckpointCall(call[0], call[1], "name", call[2], call[3]) for call in calls]
    return len(list(check_checkpoints(records)))


class EventTest(unittest.TestCase):
    def test_accepts_either_result_of_an_unknown_outcome(self) -> None:
        for stored_indexes in ([0], [0, 1]):
            self.assertEqual(set(), find_violated_promises([ACKNOWLEDGED, UNKNOWN], stored_indexes))

    def test_detects_lost_repeated_and_refused_events(self) -> None:
        self.assertEqual({"events"}, find_violated_promises([ACKNOWLEDGED] * 2, [0]))
        self.assertEqual({"events"}, find_violated_promises([ACKNOWLEDGED], [0, 0]))
        self.assertEqual({"events"}, find_violated_promises(["REFUSED"], [0]))

    def test_detects_reordering(self) -> None:
        self.assertEqual({"P7"}, find_violated_promises([ACKNOWLEDGED] * 2, [1, 0]))

    def test_detects_successor_of_a_failed_append(self) -> None:
        self.assertEqual({"P7"}, find_violated_promises([UNKNOWN, ACKNOWLEDGED], [1]))


class CheckpointTest(unittest.TestCase):
    SAVE = (0, "save", 9, "OK")

    def test_accepts_either_result_of_a_timeout(self) -> None:
        for offset in (9, 12):
            calls = [self.SAVE, (0, "save", 12, "UNAVAILABLE"), (1, "load", offset, "OK")]
            self.assertEqual(0, count_checkpoint_violations(*calls))

    def test_detects_lost_save(self) -> None:
        self.assertEqual(1, count_checkpoint_violations(self.SAVE, (1, "load", -1, "OK")))

    def test_detects_stale_save_below_progress(self) -> None:
        self.assertEqual(1, count_checkpoint_violations(self.SAVE, (1, "save", 3, "OK")))

    def test_detects_save_after_unseen_rewind(self) -> None:
        calls = [self.SAVE, (1, "reset", 3, "OK"), (0, "save", 10, "OK")]
        self.assertEqual(1, count_checkpoint_violations(*calls))

    def test_detects_false_refusal(self) -> None:
        calls = [self.SAVE, (0, "save", 10, "STALE_CHECKPOINT")]
        self.assertEqual(1, count_checkpoint_violations(*calls))

"""The waits that the audit ends with `declare-lost` and `log resume`."""

import unittest

from chainlog_audit.recovery import ChainHistory

EPOCH = {"topic": "parcels", "log": 0, "epoch": 7}
WAITING_LOG = EPOCH | {
    "epoch": 8,
    "members": [],
    "wait_reason": "epoch 7 is not covered without a report from a",
    "resolution": "start a on the earlier data directory, or for each one that is gone run",
}


class RecoveryTest(unittest.TestCase):
    def test_ends_the_wait_of_a_sole_survivor(self) -> None:
        self.assert_decision(True, ["a", "b"], damaged_node="a")

    def test_keeps_the_wait_of_two_intact_disks(self) -> None:
        self.assert_decision(False, ["a", "b", "c"], damaged_node="a")

    def test_keeps_the_wait_for_an_undamaged_directory(self) -> None:
        self.assert_decision(False, ["a", "b"], damaged_node="b")

    def test_resumes_only_the_survivor_of_a_damaged_directory(self) -> None:
        log = WAITING_LOG | {"wait_reason": "only the restarted disk of b is left of epoch 7"}
        for expected, members, damaged_node in (
            (True, ["a", "b"], "a"),
            (False, ["a", "b"], "b"),
            (False, ["a", "b", "c"], "a"),
        ):
            history = ChainHistory()
            history.record_status({"logs": [], "changes": [EPOCH | {"members": members}]})
            self.assertEqual(expected, history.awaits_resumption(log, damaged_node))

    def assert_decision(self, expected, members, damaged_node) -> None:
        for status in (
            {"logs": [EPOCH | {"members": [{"node": node} for node in members]}], "changes": []},
            {"logs": [], "changes": [EPOCH | {"members": members}]},
        ):
            history = ChainHistory()
            history.record_status(status)
            history.record_status({"logs": [WAITING_LOG], "changes": []})
            self.assertEqual(expected, history.is_sole_survivor_waiting(WAITING_LOG, damaged_node))

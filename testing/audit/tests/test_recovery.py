"""The waits that the audit ends with `declare-lost`."""

import unittest

from chainlog_audit.recovery import find_awaited_directories


def create_status(listed_members, epoch_members=None):
    log = {
        "topic": "parcels",
        "log": 0,
        "members": [{"node": node} for node in listed_members],
        "wait_reason": "epoch 7 is not covered without a report from a",
        "resolution": "start a on the earlier data directory, or for each one that is gone run",
    }
    change = {"topic": "parcels", "log": 0, "epoch": 7, "members": epoch_members}
    return {"logs": [log], "changes": [change] if epoch_members else []}


class RecoveryTest(unittest.TestCase):
    def test_ends_the_wait_of_a_sole_survivor(self) -> None:
        for status in (create_status(["a", "b"]), create_status(["a", "b", "c"], ["a", "b"])):
            self.assertEqual({"a"}, find_awaited_directories(status, {"a"}))

    def test_keeps_the_wait_of_two_intact_disks(self) -> None:
        for status in (create_status(["a", "b", "c"]), create_status(["a", "b"], ["a", "b", "c"])):
            self.assertEqual(set(), find_awaited_directories(status, {"a"}))

    def test_keeps_the_wait_for_an_undamaged_directory(self) -> None:
        self.assertEqual(set(), find_awaited_directories(create_status(["a", "b"]), {"b"}))

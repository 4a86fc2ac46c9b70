"""Each test adds one defect to a correct history and expects the promise that it breaks."""

import unittest

from chainlog_audit.checker import check_history
from chainlog_audit.history import (
    ACKNOWLEDGED,
    UNKNOWN,
    Append,
    History,
    Outage,
    Query,
    QueryKind,
    Read,
    Replica,
    SubmissionOrder,
    create_entry,
)

FIRST = create_entry("client", 5, b"first")
SECOND = create_entry("client", 9, b"second")
OTHER = create_entry("client", 7, b"other")


class CheckerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.history = History(
            appends=[
                Append(0, FIRST, 1, "a", 2, ACKNOWLEDGED, 0),
                Append(0, SECOND, 3, "a", 4, ACKNOWLEDGED, 1),
            ],
            reads=[Read(0, "a", 10, 0, 0, [FIRST, SECOND])],
            orders=[SubmissionOrder(0, "client", [5, 9])],
            replicas=[Replica(0, "a", 0, 2)],
            heads={(0, 1, "a")},
            batches={(0, 1, 0, 2)},
        )

    def assert_violated(self, *promises: str) -> None:
        violations = check_history(self.history)
        self.assertEqual(set(promises), {violation.promise for violation in violations}, violations)

    def set_query(self, start: float, end: float, kind: QueryKind, value: int) -> None:
        self.history.queries = [Query(0, "b", start, end, kind, value, "client", 9)]

    def test_accepts_correct_history(self) -> None:
        self.assert_violated()

    def test_accepts_retries_and_true_refusals(self) -> None:
        self.history.appends += [
            Append(0, FIRST, 5, "b", 6, ACKNOWLEDGED, 0),
            Append(0, FIRST._replace(payload_digest=0), 5, "a", 6, "REQUEST_ID_REUSED"),
            Append(0, OTHER, 5, "a", 6, UNKNOWN),
        ]
        self.assert_violated()

    def test_accepts_either_answer_during_an_append(self) -> None:
        answers: list[tuple[QueryKind, int]] = [("latest", 1), ("latest", 2), ("highest", 5)]
        answers += [("highest", 9), ("find", -1), ("find", 1)]
        for kind, value in answers:
            with self.subTest(kind=kind, value=value):
                self.set_query(3.1, 3.9, kind, value)
                self.assert_violated()

    def test_detects_wrong_offset_for_a_time(self) -> None:
        self.history.batch_times_ms = {(0, 0): 100, (0, 1): 200}
        for time_ms, expected_offset in [(100, 0), (101, 1), (200, 1), (201, 2)]:
            for offset in range(3):
                with self.subTest(time_ms=time_ms, offset=offset):
                    self.history.queries = [Query(0, "b", 5, 6, "time", offset, time_ms=time_ms)]
                    self.assert_violated(*([] if offset == expected_offset else ["P4"]))

    def test_detects_lost_suffix(self) -> None:
        self.history.reads[0].entries.pop()
        self.history.replicas = [Replica(0, "a", 0, 1)]
        self.assert_violated("P1")

    def test_detects_replaced_entry(self) -> None:
        self.history.appends.append(Append(0, OTHER, 5, "a", 6, UNKNOWN))
        self.history.reads[0].entries[1] = OTHER
        self.assert_violated("P1")

    def test_detects_retry_with_another_offset(self) -> None:
        self.history.appends.append(Append(0, FIRST, 5, "a", 6, ACKNOWLEDGED, 1))
        self.assert_violated("P1")

    def test_detects_acknowledgement_of_another_payload(self) -> None:
        entry = FIRST._replace(payload_digest=0)
        self.history.appends.append(Append(0, entry, 5, "a", 6, ACKNOWLEDGED, 0))
        self.assert_violated("P1")

    def test_detects_trim_without_a_request(self) -> None:
        self.set_query(5, 6, "start", 1)
        self.assert_violated("P1")

    def test_detects_duplicate(self) -> None:
        self.history.reads[0].entries.append(SECOND)
        self.history.appends[1].outcome = UNKNOWN
        self.history.replicas = [Replica(0, "a", 0, 3)]
        self.assert_violated("P2")

    def test_detects_false_refusals(self) -> None:
        for entry in (FIRST, OTHER):
            for outcome in ("REQUEST_ID_REUSED", "REQUEST_EXPIRED", "INVALID_ARGUMENT"):
                with self.subTest(entry=entry, outcome=outcome):
                    self.history.appends[2:] = [Append(0, entry, 5, "a", 6, outcome)]
                    self.assert_violated("P2")

    def test_accepts_expiry_only_up_to_highest_trimmed_id(self) -> None:
        self.history.trim_offsets[0] = 1
        self.history.appends.append(Append(0, FIRST, 5, "a", 6, "REQUEST_EXPIRED"))
        self.assert_violated()
        self.history.appends.append(Append(0, OTHER, 5, "a", 6, "REQUEST_EXPIRED"))
        self.assert_violated("P2")

    def test_detects_expiry_of_an_unused_id_below_a_trimmed_one(self) -> None:
        self.history.trim_offsets[0] = 2
        self.history.appends.append(Append(0, OTHER, 5, "a", 6, "REQUEST_EXPIRED"))
        self.assert_violated("P2")

    def test_detects_retention_of_too_short_an_age(self) -> None:
        self.history.retention_ages_s[0] = 10
        self.set_query(11, 12, "start", 1)
        self.assert_violated()
        self.set_query(11, 12, "start", 2)
        self.assert_violated("P1")

    def test_detects_readers_that_disagree(self) -> None:
        self.history.reads.insert(0, Read(0, "b", 5, 1, 1, [OTHER]))
        self.assert_violated("P3")

    def test_detects_skipped_offset(self) -> None:
        self.history.reads.append(Read(0, "b", 5, 0, 1, [SECOND]))
        self.assert_violated("P3")

    def test_detects_gap(self) -> None:
        self.history.replicas = [Replica(0, "a", 0, 3)]
        self.assert_violated("P3")

    def test_detects_stale_answers(self) -> None:
        answers: list[tuple[QueryKind, int]] = [("latest", 1), ("latest_at_most", 1)]
        answers += [("highest", 5), ("find", -1), ("find", 0)]
        for kind, value in answers:
            with self.subTest(kind=kind, value=value):
                self.set_query(5, 6, kind, value)
                self.assert_violated("P4")

    def test_detects_answers_from_before_the_append(self) -> None:
        answers: list[tuple[QueryKind, int]] = [("latest", 2), ("highest", 9), ("find", 1)]
        for kind, value in answers:
            with self.subTest(kind=kind):
                self.set_query(2.1, 2.9, kind, value)
                self.assert_violated("P4")

    def test_detects_uncommitted_read(self) -> None:
        self.history.appends.append(Append(0, OTHER, 5, "a", 6, UNKNOWN))
        self.history.reads.append(Read(0, "b", 7, 2, 2, [OTHER]))
        self.assert_violated("P4")

    def test_detects_acknowledgement_during_outage(self) -> None:
        self.history.outages.append(Outage(3.5, 5, "sent before the outage"))
        self.assert_violated()
        self.history.outages.append(Outage(2.5, 5, "one node"))
        self.assert_violated("P5")

    def test_detects_refused_append_in_log(self) -> None:
        self.history.appends[1].outcome = "NOT_HEAD"
        self.assert_violated("P5")

    def test_detects_two_heads_in_routes(self) -> None:
        self.history.heads.add((0, 1, "b"))
        self.assert_violated("P6")

    def test_detects_two_nodes_that_admit_in_one_epoch(self) -> None:
        self.history.appends[1].node = "b"
        self.assert_violated("P6")

    def test_detects_decreasing_epoch(self) -> None:
        self.history.batches = {(0, 2, 0, 1), (0, 1, 1, 2)}
        self.assert_violated("P6")

    def test_detects_reordering_and_missing_predecessor(self) -> None:
        for request_ids in ([9, 5], [5, 7, 9]):
            with self.subTest(request_ids=request_ids):
                self.history.orders = [SubmissionOrder(0, "client", request_ids)]
                self.assert_violated("P7")

    def test_detects_incomplete_member(self) -> None:
        for replica in (Replica(0, "b", 0, 1), Replica(0, "b", 1, 2)):
            with self.subTest(replica=replica):
                self.history.replicas[1:] = [replica]
                self.assert_violated("P8")

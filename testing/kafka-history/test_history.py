import unittest

from history import Event, History, find_violations


def find_promises(*extra_events: Event, log: tuple[str, ...] = ("a:0", "a:1")) -> set[str]:
    events = [
        Event("consumed", 0, 30 + offset, 0, offset, value) for offset, value in enumerate(log)
    ]
    events += [Event("acknowledged", 1, 2, 0, 0, log[0]), Event("committed", 3, 4, 0, 1, "a")]
    history = History({"a-0": events + list(extra_events)}, [list(log)], [(10, 20)])
    return {violation.split(":")[0] for violation in find_violations(history)}


class HistoryTest(unittest.TestCase):
    def test_accepts_repeated_delivery_and_concurrent_queries(self) -> None:
        events = Event("consumed", 0, 50, 0, 0, "a:0"), Event("latest", 1, 9, 0, 0, "-")
        self.assertEqual(find_promises(*events), set())

    def test_reports_each_promise(self) -> None:
        self.assertEqual(find_promises(Event("acknowledged", 1, 2, 0, 1, "a:2")), {"P1"})
        self.assertEqual(find_promises(log=("a:0", "a:0")), {"P2"})
        self.assertEqual(find_promises(Event("consumed", 0, 50, 0, 0, "a:1")), {"P3"})
        self.assertEqual(find_promises(Event("consumed", 0, 9, 0, 1, "a:1")), {"P3"})
        self.assertEqual(find_promises(Event("latest", 3, 4, 0, 0, "-")), {"P4"})
        self.assertEqual(find_promises(Event("latest", 3, 4, 0, 3, "-")), {"P4"})
        self.assertEqual(find_promises(Event("loaded", 5, 6, 0, 0, "a")), {"P4"})
        self.assertEqual(find_promises(Event("acknowledged", 11, 12, 0, 1, "a:1")), {"P5"})
        self.assertEqual(find_promises(log=("a:1", "a:0")), {"P7"})

"""The files of an outbox. These tests need no cluster."""

import errno
import json
import logging
import random
import resource
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
import unittest
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from unittest import mock

from chainlog import ChainlogError
from chainlog.schema import Owner, compute_checksum, create_tables
from chainlog.sender import BatchSender
from chainlog.store import EventStore

CLIENT_ID = "truck-1.2.0"
PAGE_BYTES = 4096
RELEASE_1_2_DIRECTORY = Path(__file__).with_name("outbox-1.2.0")

# The transaction exceeds SQLite's cache, so it changes the file before its commit.
KILLED_DEVICE_PROGRAM = """
import os, signal, sys
from chainlog.store import EventStore
def create_events():
    yield from [{"payload": "x" * 1000}] * 4000
    os.kill(os.getpid(), signal.SIGKILL)
store = EventStore(sys.argv[1], "default", "truck-1.2.0", 1 << 30)
store.add_events([{"payload": "confirmed"}])
store.add_events(create_events())
"""

OPENING_PROGRAM = """
import sys
from chainlog.store import EventStore
EventStore(sys.argv[1], "default", "truck-1.2.0", 1 << 30)
"""


def insert_events(database, request_ids):
    with database:
        for request_id in request_ids:
            line = b'{"request_id":%d,"payload":"%s"}' % (request_id, b"x" * 300)
            row = (request_id, line, compute_checksum(request_id, line))
            database.execute("INSERT INTO events VALUES (?, ?, ?, NULL, NULL)", row)
            database.execute("UPDATE outbox SET last_request_id = ?", (request_id,))


@contextmanager
def limit_file_size(max_bytes):
    """Writes beyond max_bytes fail, as on a full disk. Python ignores SIGXFSZ."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (max_bytes, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


class StoreTestCase(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.path = Path(directory.name, "outbox.db")
        logging.disable()
        self.addCleanup(logging.disable, logging.NOTSET)

    def open_store(self, name="outbox.db"):
        return closing(EventStore(self.path.with_name(name), "default", CLIENT_ID, 1 << 30))

    def create_file(self, name, event_count):
        with self.open_store(name) as store:
            return store.add_events([{"payload": "x" * 300}] * event_count)

    def run_program(self, program):
        command = [sys.executable, "-B", "-c", program, self.path]
        return subprocess.run(command, capture_output=True, check=False).stderr

    def drain_store(self, store):
        sent_ids = []
        while lines := store.read_batch(1 << 16):
            sent_ids += [json.loads(line)["request_id"] for line in lines.values()]
            store.record_results(list(lines), {})
        return sent_ids

    def list_undeliverable_ids(self, store):
        return [each.request_id for each in store.list_undeliverable_events()]


class EventStoreTest(StoreTestCase):
    def test_doubles_a_batch_of_equal_events(self):
        sender = BatchSender(connection := mock.MagicMock(), CLIENT_ID)
        response = connection.send_request.return_value.__enter__.return_value
        response.getheader.return_value = "0"
        event_counts = []
        with self.open_store() as store, mock.patch("time.monotonic", return_value=0):
            request_ids = store.add_events([{"payload": "x" * 3000}] * 8)
            result = {"request_id": request_ids[0], "status": "acknowledged", "offset": 0}
            response.read.return_value = json.dumps(result).encode()
            for _ in range(4):
                lines = store.read_batch(sender.batch_bytes)
                sender.send_batch(lines)
                event_counts.append(len(lines))

        self.assertEqual(event_counts, [1, 2, 4, 8])

    def test_rolls_back_its_own_hot_journal(self):
        self.run_program(KILLED_DEVICE_PROGRAM)

        with self.open_store() as store:
            self.assertEqual(len(self.drain_store(store)), 1)
        self.assertEqual(list(self.path.parent.glob("*.stale")), [])

    def test_applies_no_hot_journal_to_a_restored_file(self):
        expected_ids = self.create_file("backup.db", 200)
        self.run_program(KILLED_DEVICE_PROGRAM)
        shutil.copy(self.path.with_name("backup.db"), self.path)

        with self.open_store() as store:
            self.assertEqual(self.drain_store(store), expected_ids)

    def test_applies_no_wal_of_release_1_2_to_a_restored_file(self):
        for event_count, journal_mode in [(200, "PERSIST"), (200, "WAL"), (1, "WAL")]:
            with self.subTest(event_count=event_count, journal_mode=journal_mode):
                expected_ids = self.create_file("outbox.db", event_count)
                with closing(sqlite3.connect(self.path)) as database, database:
                    database.execute(f"PRAGMA journal_mode = {journal_mode}")
                    database.execute("UPDATE outbox SET last_request_id = 1")
                shutil.copy(RELEASE_1_2_DIRECTORY / "outbox.db-wal", self.path.parent)

                with self.open_store() as store:
                    self.assertEqual(self.drain_store(store), expected_ids)
            self.path.unlink()

    def test_applies_the_own_wal_of_release_1_2_after_a_checkpoint(self):
        shutil.copytree(RELEASE_1_2_DIRECTORY, self.path.parent, dirs_exist_ok=True)
        with closing(sqlite3.connect(self.path)) as database:
            database.execute("PRAGMA wal_checkpoint")
            with database:
                database.execute("DELETE FROM events WHERE instr(line, 'event-0')")
            for suffix in ("", "-wal"):
                shutil.copy(f"{self.path}{suffix}", self.path.with_name(f"killed.db{suffix}"))

        with self.open_store("killed.db") as store:
            self.assertEqual(len(self.drain_store(store)), 2)

    def test_keeps_the_events_of_a_backup_that_a_foreign_wal_does_not_contradict(self):
        expected_ids = self.create_wal_file("backup.db", [1, 2, 3])
        wal_ids = self.create_wal_file("outbox.db", [11], wal_ids=[12])
        shutil.copy(self.path.with_name("backup.db"), self.path)

        with self.open_store() as store:
            self.assertEqual(self.drain_store(store), expected_ids + wal_ids)

    def test_reports_no_recovered_event_that_was_sent_and_trimmed(self):
        self.create_wal_file("outbox.db", [1], wal_ids=[12], deleted_id=1)
        expired = ChainlogError("REQUEST_EXPIRED", "trimmed")

        with self.open_store() as store:
            self.assertEqual(list(store.read_batch(1 << 16)), [1, 12])
            self.assertEqual(store.record_results([], {1: expired, 12: expired}), {12: expired})
            self.assertEqual(self.list_undeliverable_ids(store), [12])

    def test_lists_no_event_again_that_the_own_wal_has_resent(self):
        for file_ids in ([2], [1, 2]):
            self.create_wal_file("outbox.db", file_ids, [12], deleted_id=2, refused_id=2)

            with self.subTest(file_ids=file_ids), self.open_store() as store:
                self.assertEqual(self.list_undeliverable_ids(store), [])
                self.assertEqual(self.drain_store(store), [*file_ids[:-1], 12])

    def test_keeps_an_undeliverable_event_of_a_backup_beside_a_foreign_wal(self):
        self.check_undeliverable_event_of_backup([1, 2])

    @unittest.expectedFailure  # outbox-wal-of-1.2.0
    def test_keeps_the_only_event_of_a_backup_if_it_is_undeliverable(self):
        self.check_undeliverable_event_of_backup([2])

    def check_undeliverable_event_of_backup(self, file_ids):
        self.create_wal_file("backup.db", file_ids, refused_id=2)
        self.create_wal_file("outbox.db", [11], wal_ids=[12])
        shutil.copy(self.path.with_name("backup.db"), self.path)

        with self.open_store() as store:
            self.assertEqual(self.list_undeliverable_ids(store), [2])

    def test_repeats_no_event_if_the_wal_continues_the_ids_of_its_file(self):
        self.create_wal_file("outbox.db", [1], wal_ids=[2], deleted_id=1)

        with self.open_store() as store:
            self.assertEqual(self.drain_store(store), [2])

    def test_repeats_no_event_before_one_that_the_own_wal_has(self):
        self.create_wal_file("outbox.db", [1, 2], wal_ids=[13], deleted_id=1)

        with self.open_store() as store:
            self.assertEqual(self.drain_store(store), [2, 13])

    def test_leaves_the_wal_of_a_running_process_of_release_1_2(self):
        self.create_wal_file("outbox.db", [1], wal_ids=[2], deleted_id=1)
        with closing(sqlite3.connect(self.path)) as database:
            database.executescript("PRAGMA locking_mode = EXCLUSIVE; BEGIN IMMEDIATE; COMMIT")

            self.assertIn(b"database is locked", self.run_program(OPENING_PROGRAM))
            self.assertEqual(list(self.path.parent.glob("*.stale")), [])

    def test_sends_the_events_of_release_1_2_from_a_full_disk(self):
        request_ids = self.create_wal_file("outbox.db", [], wal_ids=range(1, 1001))

        with limit_file_size(8 * PAGE_BYTES), self.open_store() as store:
            with self.assertRaises(sqlite3.OperationalError):
                store.add_events([{"payload": "refused"}])
            self.assertEqual(self.drain_store(store), request_ids)
            later_ids = store.add_events([{"payload": "later"}])

        with self.open_store() as store:
            self.assertEqual(self.drain_store(store), later_ids)

    def test_applies_the_wal_of_release_1_2_once_the_disk_has_space(self):
        request_ids = self.create_wal_file("outbox.db", [], wal_ids=range(1, 1001))
        with ExitStack() as cleanup:
            with limit_file_size(8 * PAGE_BYTES):
                store = cleanup.enter_context(self.open_store())
                store.record_results([1, 2, 4], {})
            later_ids = store.add_events([{"payload": "later"}])

        with self.open_store() as store:
            self.assertEqual(self.drain_store(store), request_ids[2:] + later_ids)

    def create_wal_file(self, name, file_ids, wal_ids=(), deleted_id=0, refused_id=0):
        """Writes as release 1.2.0 does. With wal_ids, the device is killed and leaves its WAL."""
        path = self.path.with_name("running.db")
        with closing(sqlite3.connect(path)) as database:
            database.executescript("PRAGMA journal_mode = WAL; PRAGMA secure_delete = ON")
            create_tables(database, Owner("default", CLIENT_ID))
            insert_events(database, file_ids)
            with database:
                database.execute(
                    "UPDATE events SET error_code = 'REFUSED', message = '' WHERE request_id = ?",
                    (refused_id,),
                )
            database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            database.execute("DELETE FROM events WHERE request_id = ?", (deleted_id,))
            insert_events(database, wal_ids)
            for suffix in ("", "-wal") if wal_ids else ("",):
                shutil.copy(f"{path}{suffix}", self.path.with_name(name + suffix))
        path.unlink()
        return [*file_ids, *wal_ids]

    def test_keeps_its_lock_when_its_process_copies_the_file(self):
        with self.open_store():
            shutil.copy(self.path, self.path.with_name("backup.db"))

            self.assertIn(b"database is locked", self.run_program(OPENING_PROGRAM))

    def test_starts_a_new_file_above_the_request_ids_of_an_earlier_one(self):
        with mock.patch("time.time", return_value=time.time() - 86_400):
            earlier_ids = [self.create_file("earlier.db", 1)[0] for _ in range(20)]

        self.assertGreater(self.create_file("outbox.db", 1)[0], max(earlier_ids))


class CorruptFileTest(StoreTestCase):
    def setUp(self):
        super().setUp()
        with self.open_store() as store:
            sizes = [9000 if index % 50 == 0 else 100 for index in range(900)]
            request_ids = store.add_events([{"payload": "x" * size} for size in sizes])
            store.record_results(request_ids[:300], {})
        self.request_ids = request_ids[300:]
        self.content = self.path.read_bytes()

    def write_bytes(self, byte_index, content):
        with open(self.path, "r+b") as file:
            file.seek(byte_index)
            file.write(content)

    def find_event_page(self, request_id):
        return self.content.rindex(b'{"request_id":%d,' % request_id) // PAGE_BYTES

    def check_events(self, store, max_lost_count):
        sent_ids, lost_ids = self.drain_store(store), self.list_undeliverable_ids(store)
        self.assertEqual(sorted(sent_ids + lost_ids), self.request_ids)
        self.assertEqual(sent_ids, sorted(sent_ids))
        self.assertLessEqual(len(lost_ids), max_lost_count)

    def test_sends_the_events_behind_a_zeroed_page(self):
        for page_index in [*range(4), self.find_event_page(self.request_ids[310])]:
            with self.subTest(page_index=page_index):
                self.path.write_bytes(self.content)
                self.write_bytes(page_index * PAGE_BYTES, bytes(PAGE_BYTES))
                corrupt_content = self.path.read_bytes()

                with self.open_store() as store:
                    self.check_events(store, max_lost_count=0 if page_index < 4 else 30)
                kept_path = max(self.path.parent.glob("outbox.db.corrupt-*"))
                self.assertEqual(kept_path.read_bytes()[100:], corrupt_content[100:])

    def test_repairs_a_file_that_becomes_corrupt_while_it_is_open(self):
        # The file exceeds the cache of SQLite, which then lacks the early pages.
        later_ids = self.create_file("outbox.db", 10_000)
        with self.open_store() as store:
            self.write_bytes(self.find_event_page(self.request_ids[310]) * PAGE_BYTES, bytes(8))
            self.request_ids += later_ids

            self.check_events(store, max_lost_count=30)

    def test_reports_an_unknown_loss_if_the_index_is_corrupt_too(self):
        self.write_bytes(3 * PAGE_BYTES, bytes(PAGE_BYTES))
        self.write_bytes(self.find_event_page(self.request_ids[310]) * PAGE_BYTES, bytes(8))

        with self.open_store() as store:
            self.assertIn(self.request_ids[-1], self.drain_store(store))
            self.assertEqual(self.list_undeliverable_ids(store), [0])

    def test_loses_no_event_silently_after_random_corruption(self):
        for seed in range(60):
            generator = random.Random(seed)
            page_index = generator.randrange(
                2, generator.choice([4, len(self.content) // PAGE_BYTES])
            )
            byte_index = page_index * PAGE_BYTES + generator.randrange(
                generator.choice([20, PAGE_BYTES])
            )
            self.path.write_bytes(self.content)
            self.write_bytes(byte_index, generator.randbytes(generator.choice([1, 512])))

            with self.subTest(seed=seed), self.open_store() as store:
                sent_ids, lost_ids = self.drain_store(store), self.list_undeliverable_ids(store)
                missing_ids = set(self.request_ids) - set(sent_ids)
                self.assertLessEqual(len(missing_ids), 60)
                self.assertTrue(missing_ids <= set(lost_ids) or 0 in lost_ids)

    def test_lists_an_event_whose_message_is_corrupt(self):
        with self.open_store() as store:
            store.record_results([], {self.request_ids[0]: ChainlogError("REFUSED", "a reason")})
        self.path.write_bytes(self.path.read_bytes().replace(b"a reason", b"a \xffeason"))

        with self.open_store() as store:
            self.assertEqual(self.list_undeliverable_ids(store), self.request_ids[:1])

    def test_reports_an_unknown_loss_if_the_file_ends_in_its_first_page(self):
        for byte_count in (2, 50, 100, 1000, PAGE_BYTES - 1):
            self.path.write_bytes(self.content[:byte_count])

            with self.subTest(byte_count=byte_count), self.open_store() as store:
                self.assertEqual(self.list_undeliverable_ids(store), [0])

    def test_keeps_the_file_if_a_read_fails_in_its_repair(self):
        self.write_bytes(self.find_event_page(self.request_ids[310]) * PAGE_BYTES, bytes(8))
        failure = OSError(errno.EIO, "Input/output error")
        with (
            mock.patch("chainlog.pages.PageReader.read_cells", side_effect=failure),
            self.assertRaises(sqlite3.DatabaseError),
            self.open_store() as store,
        ):
            self.drain_store(store)

        self.assertEqual(list(self.path.parent.glob("outbox.db.corrupt-*")), [])

    def test_sends_events_while_its_repair_has_no_space(self):
        last_id = self.request_ids[-1]
        self.write_bytes(self.content.rindex(b'{"request_id":%d,' % last_id) - 9, b"\x80")
        with (
            mock.patch("chainlog.repair.write_replacement", side_effect=OSError(errno.ENOSPC, "")),
            self.open_store() as store,
        ):
            self.assertEqual(list(store.read_batch(1)), self.request_ids[:1])

    def test_replaces_no_file_of_another_program_or_client(self):
        self.write_bytes(2 * PAGE_BYTES, bytes(PAGE_BYTES))
        with self.assertRaisesRegex(ValueError, CLIENT_ID):
            EventStore(self.path, "default", "another-truck", 1 << 30)

        self.path.write_bytes(b"text" * PAGE_BYTES)
        with self.assertRaisesRegex(sqlite3.DatabaseError, "not a database"):
            self.open_store()
        self.assertEqual(list(self.path.parent.glob("outbox.db.corrupt-*")), [])

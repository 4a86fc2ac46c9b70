"""The files of an outbox. These tests need no cluster."""

import json
import logging
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
import unittest
from contextlib import closing
from pathlib import Path
from unittest import mock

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


class EventStoreTest(unittest.TestCase):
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

    def test_keeps_its_lock_when_its_process_copies_the_file(self):
        with self.open_store():
            shutil.copy(self.path, self.path.with_name("backup.db"))

            self.assertIn(b"database is locked", self.run_program(OPENING_PROGRAM))

    @unittest.expectedFailure  # outbox-corrupt-structure
    def test_sends_the_events_behind_a_zeroed_page(self):
        request_ids = self.create_file("outbox.db", 600)
        content = self.path.read_bytes()
        page_index = content.index(b'{"request_id":%d,' % request_ids[300]) // PAGE_BYTES
        with open(self.path, "r+b") as file:
            file.seek(page_index * PAGE_BYTES)
            file.write(bytes(PAGE_BYTES))

        with self.open_store() as store:
            self.assertIn(request_ids[-1], self.drain_store(store))

    def test_starts_a_new_file_above_the_request_ids_of_an_earlier_one(self):
        with mock.patch("time.time", return_value=time.time() - 86_400):
            earlier_ids = [self.create_file("earlier.db", 1)[0] for _ in range(20)]

        self.assertGreater(self.create_file("outbox.db", 1)[0], max(earlier_ids))

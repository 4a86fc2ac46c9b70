"""PythonClientIT runs these against a secured cluster, which it describes in the environment."""

import json
import os
import shutil
import signal
import sqlite3
import ssl
import subprocess
import sys
import tempfile
import threading
import unittest
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from itertools import islice, takewhile
from pathlib import Path

from chainlog import ChainlogError, Cluster, Event, Outbox, follow_log
from chainlog.sender import MAX_BATCH_BYTES
from chainlog.store import EventStore

URLS = os.environ["TEST_URLS"].split(",")
NODE_PIDS = [int(pid) for pid in os.environ["TEST_NODE_PIDS"].split(",")]
CREDENTIAL = os.environ["TEST_CREDENTIAL"]
CA_FILE = os.environ["TEST_CA_FILE"]
CLUSTER = Cluster(URLS, credential=CREDENTIAL, ca_file=CA_FILE)
UNAUTHORIZED_CLUSTER = Cluster(URLS, credential="invalid", ca_file=CA_FILE)
TIMEOUT_S = 90

DEVICE_PROGRAM = """
import itertools, sys
from test_outbox import *
outbox = Outbox(CLUSTER, sys.argv[1], topic="default", client_id=sys.argv[2])
for index in itertools.count(int(sys.argv[3])):
    outbox.enqueue_event(Event(b"%d" % index, log=0))
    print(index, flush=True)
"""

OFFLINE_DEVICE_PROGRAM = """
from test_outbox import *
outbox = Outbox(UNAUTHORIZED_CLUSTER, sys.argv[1], topic="default", client_id=sys.argv[2])
for index in range(3):
    outbox.enqueue_event(Event(b"event-%d" % index, log=0))
os.kill(os.getpid(), signal.SIGKILL)
"""

FORKING_DEVICE_PROGRAM = """
from test_outbox import *
with Outbox(UNAUTHORIZED_CLUSTER, sys.argv[1], topic="default", client_id=sys.argv[2]) as outbox:
    outbox.enqueue_event(Event(b"before", log=0))
    if os.fork() == 0:
        outbox.enqueue_event(Event(b"child", log=0))
        sys.exit()
    os.wait()
    outbox.enqueue_event(Event(b"after", log=0))
    os.kill(os.getpid(), signal.SIGKILL)
"""


@contextmanager
def pause_node(index):
    os.kill(NODE_PIDS[index], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(NODE_PIDS[index], signal.SIGCONT)


class OutboxTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.path = Path(directory.name, "outbox.db")
        self.client_id = f"{self._testMethodName} &=ü"

    def open_outbox(self, cluster=CLUSTER, **options):
        return Outbox(cluster, self.path, topic="default", client_id=self.client_id, **options)

    def start_server(self, handler_type):
        server = HTTPServer(("127.0.0.1", 0), handler_type)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return Cluster([f"http://127.0.0.1:{server.server_port}"])

    def is_pending(self, outbox):
        with suppress(TimeoutError):
            outbox.wait_until_sent(0.05)
            return False
        return True

    def follow_own_entries(self, log=0):
        entries = follow_log(CLUSTER, "default", log)
        self.addCleanup(entries.close)
        return (entry for entry in entries if entry.client_id == self.client_id)

    def read_payloads(self):
        with self.open_outbox() as outbox:
            outbox.enqueue_event(Event(b"end", log=0))
            outbox.wait_until_sent(TIMEOUT_S)
        payloads = (entry.payload for entry in self.follow_own_entries())
        return list(takewhile(b"end".__ne__, payloads))

    def test_keeps_every_field(self):
        headers = (("ü", b"\xff"), ("empty", b""), ("absent", None))
        # With murmur2, this key maps to log 0 of 2.
        events = [
            Event(bytes(range(256)), key=b"parcel-2", headers=headers, producer_timestamp_ms=0),
            Event(b"", key=b"parcel-2"),
            Event('"ü\\\n'.encode(), key=b"parcel-2"),
        ]
        with self.open_outbox() as outbox:
            request_ids = outbox.enqueue_events(events)
            outbox.wait_until_sent(TIMEOUT_S)

        entries = list(islice(self.follow_own_entries(), 3))
        self.assertEqual([entry.request_id for entry in entries], request_ids)
        self.assertEqual(
            [
                Event(entry.payload, entry.key, None, entry.headers, entry.producer_timestamp_ms)
                for entry in entries
            ],
            events,
        )
        with closing(follow_log(CLUSTER, "default", 0, position=entries[0].next_position)) as rest:
            self.assertEqual(next(rest), entries[1])

    def test_sends_and_reads_once_in_order_while_each_node_freezes(self):
        entries = self.follow_own_entries(log=1)
        with self.open_outbox() as outbox:
            for node_index in range(len(NODE_PIDS)):
                payloads = [b"%d-%d" % (node_index, index) for index in range(500)]
                outbox.enqueue_events(Event(payload, log=1) for payload in payloads)
                with pause_node(node_index):
                    outbox.wait_until_sent(TIMEOUT_S)
                    self.assertEqual([entry.payload for entry in islice(entries, 500)], payloads)
            outbox.enqueue_event(Event(b"end", log=1))
            self.assertEqual(next(entries).payload, b"end")

    def test_sends_once_in_order_when_the_device_is_killed(self):
        confirmed_payloads = []
        for first_index in range(0, 3_000_000, 1_000_000):
            arguments = [DEVICE_PROGRAM, self.path, self.client_id, str(first_index)]
            with subprocess.Popen(
                [sys.executable, "-B", "-c", *arguments], stdout=subprocess.PIPE
            ) as device:
                confirmed_payloads += map(bytes.strip, islice(device.stdout, 300))
                device.kill()

        indexes = [int(payload) for payload in self.read_payloads()]
        self.assertEqual(len(confirmed_payloads), 900)
        self.assertEqual(indexes, sorted(set(indexes)))
        self.assertLessEqual(set(map(int, confirmed_payloads)), set(indexes))

    def test_restored_file_repeats_no_event_and_loses_no_equal_one(self):
        with self.open_outbox(UNAUTHORIZED_CLUSTER) as outbox:
            outbox.enqueue_event(Event(b"old", log=0))
        backup_path = shutil.copy(self.path, self.path.with_name("backup.db"))
        for _ in range(2):
            shutil.copy(backup_path, self.path)
            with self.open_outbox() as outbox:
                outbox.enqueue_event(Event(b"new", log=0))
                outbox.wait_until_sent(TIMEOUT_S)

        self.assertEqual(self.read_payloads(), [b"old", b"new", b"new"])

    def test_keeps_undeliverable_events_and_sends_the_others(self):
        events = [Event(b"x" * (2 << 20), log=0), Event(b"no log", log=9)]
        with self.open_outbox() as outbox:
            outbox.enqueue_events([Event(b"first", log=0), *events, Event(b"second", log=0)])
            with self.assertRaisesRegex(ChainlogError, "undeliverable_count=2"):
                outbox.wait_until_sent(TIMEOUT_S)
        with self.open_outbox() as outbox:
            too_large, unknown_log = outbox.list_undeliverable_events()
            self.assertEqual([too_large.event, unknown_log.event], events)
            self.assertEqual(too_large.error_code, "PAYLOAD_TOO_LARGE")
            outbox.discard_event(too_large.request_id)
            outbox.resend_event(unknown_log.request_id, Event(b"third", log=0))
            with self.assertRaises(KeyError):
                outbox.resend_event(unknown_log.request_id, Event(b"third", log=0))

        self.assertEqual(self.read_payloads(), [b"first", b"second", b"third"])

    def test_reports_a_corrupt_event(self):
        with self.open_outbox(UNAUTHORIZED_CLUSTER) as outbox:
            outbox.enqueue_events([Event(b"damaged", log=0), Event(b"intact", log=0)])
        self.path.write_bytes(self.path.read_bytes().replace(b"damaged", b"dameged"))
        with self.open_outbox() as outbox:
            with self.assertRaisesRegex(ChainlogError, "CHECKSUM_MISMATCH"):
                outbox.wait_until_sent(TIMEOUT_S)
            outbox.discard_event(outbox.list_undeliverable_events()[0].request_id)

        self.assertEqual(self.read_payloads(), [b"intact"])

    def test_reports_a_corrupt_event_of_a_killed_device(self):
        arguments = [OFFLINE_DEVICE_PROGRAM, self.path, self.client_id]
        subprocess.run([sys.executable, "-B", "-c", *arguments], check=False)
        for path in self.path.parent.iterdir():
            path.write_bytes(path.read_bytes().replace(b"event-1", b"evenu-1"))
        with self.open_outbox() as outbox:
            with self.assertRaisesRegex(ChainlogError, "CHECKSUM_MISMATCH"):
                outbox.wait_until_sent(TIMEOUT_S)
            outbox.discard_event(outbox.list_undeliverable_events()[0].request_id)

        self.assertEqual(self.read_payloads(), [b"event-0", b"event-2"])

    def test_opens_the_files_of_a_killed_device_of_release_1_2(self):
        self.client_id = "truck-1.2.0"
        shutil.copytree(
            Path(__file__).with_name("outbox-1.2.0"), self.path.parent, dirs_exist_ok=True
        )

        self.assertEqual(self.read_payloads(), [b"event-0", b"event-1", b"event-2"])

    def test_refuses_a_forked_child_and_keeps_the_events_of_its_parent(self):
        arguments = [FORKING_DEVICE_PROGRAM, self.path, self.client_id]
        device = subprocess.run([sys.executable, "-B", "-c", *arguments], capture_output=True)

        self.assertIn(b"ProgrammingError: the outbox was opened by pid=", device.stderr)
        self.assertEqual(self.read_payloads(), [b"before", b"after"])

    def test_deletes_a_batch_without_growing_its_files(self):
        store = EventStore(self.path, "default", self.client_id, max_bytes=1 << 30)
        self.addCleanup(store.close)
        for _ in range(30):
            store.add_events([{"payload": "x" * 1000, "log": 0}] * 100)
        sizes = {path: path.stat().st_size for path in self.path.parent.iterdir()}

        while lines := store.read_batch(MAX_BATCH_BYTES):
            store.record_results(list(lines), {})

        self.assertEqual({path: path.stat().st_size for path in self.path.parent.iterdir()}, sizes)

    def test_passes_an_event_whose_escapes_would_exceed_a_request(self):
        with self.open_outbox() as outbox:
            outbox.enqueue_events([Event(b'"' * (4 << 20), log=0), Event(b"next", log=0)])
            with self.assertRaisesRegex(ChainlogError, "PAYLOAD_TOO_LARGE"):
                outbox.wait_until_sent(TIMEOUT_S)

        self.assertEqual(next(self.follow_own_entries()).payload, b"next")

    def test_reader_reconnects_when_the_credential_of_its_stream_expires(self):
        expiry = b'{"error":"UNAUTHENTICATED","message":"expired","retryable":false}\n'
        statuses = [200, 401]

        class ExpiringHandler(BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_response(statuses.pop(0))
                self.end_headers()
                self.wfile.write(expiry)

        with self.assertRaisesRegex(ChainlogError, "UNAUTHENTICATED"):
            next(follow_log(self.start_server(ExpiringHandler), "default", 0))

        self.assertEqual(statuses, [])

    def test_reader_passes_a_server_that_rejects_it(self):
        entry = {"offset": 7, "next_position": "8", "client_id": "", "request_id": 0}
        statuses = [401, 401, 200]

        class OutdatedHandler(BaseHTTPRequestHandler):
            def do_GET(self):
                status = statuses.pop(0)
                self.send_response(status)
                self.end_headers()
                refusal = {"error": "UNAUTHENTICATED", "message": "", "retryable": False}
                line = entry | {"timestamp": 0, "payload": ""} if status == 200 else refusal
                self.wfile.write(json.dumps(line).encode() + b"\n")

        urls = [self.start_server(OutdatedHandler).urls[0].geturl()] * 3
        with closing(follow_log(Cluster(urls), "default", 0)) as entries:
            self.assertEqual(next(entries).offset, 7)

    def test_reader_passes_a_server_whose_certificate_it_rejects(self):
        with self.open_outbox() as outbox:
            outbox.enqueue_event(Event(b"entry", log=0))
            outbox.wait_until_sent(TIMEOUT_S)
        cluster = Cluster(URLS, credential=CREDENTIAL, ca_file=CA_FILE)
        contexts = [ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)]
        cluster.create_tls_context = lambda: (contexts or [CLUSTER.create_tls_context()]).pop()

        with closing(follow_log(cluster, "default", 0)) as entries:
            self.assertEqual(next(entries).offset, 0)

    def test_sends_a_backlog_through_a_proxy_that_limits_bodies(self):
        request_ids = []

        class LimitingHandler(BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                self.send_response(413 if len(body) > 50_000 else 200)
                self.end_headers()
                if len(body) > 50_000:
                    self.wfile.write(b"<html>Request Entity Too Large</html>")
                    return
                for line in body.split(b"\n"):
                    request_ids.append(json.loads(line)["request_id"])
                    result = {"request_id": request_ids[-1], "status": "acknowledged", "offset": 0}
                    self.wfile.write(json.dumps(result).encode() + b"\n")

        with self.open_outbox(self.start_server(LimitingHandler)) as outbox:
            expected_ids = outbox.enqueue_events([Event(b"x" * 1000, log=0)] * 300)
            outbox.wait_until_sent(TIMEOUT_S)

        self.assertEqual(request_ids, expected_ids)

    def test_reads_the_authorities_for_each_connection(self):
        ca_path = Path(shutil.copy(CA_FILE, self.path.with_name("ca.crt")))
        cluster = Cluster(URLS, credential=CREDENTIAL, ca_file=ca_path)
        ca_path.unlink()
        with self.open_outbox(cluster) as outbox:
            outbox.enqueue_event(Event(b"sent", log=0))
            with self.assertLogs("chainlog") as logs:
                while not logs.output and self.is_pending(outbox):
                    pass
            self.assertIn("FileNotFoundError", logs.output[0])
            shutil.copy(CA_FILE, ca_path)
            outbox.wait_until_sent(TIMEOUT_S)

    def test_waits_for_a_renewed_credential(self):
        credentials = iter(["invalid"] * 3)
        cluster = Cluster(URLS, credential=lambda: next(credentials, CREDENTIAL), ca_file=CA_FILE)
        with self.open_outbox(cluster) as outbox:
            outbox.enqueue_event(Event(b"sent", log=0))
            outbox.wait_until_sent(TIMEOUT_S)

        self.assertEqual(list(credentials), [])
        self.assertEqual(self.read_payloads(), [b"sent"])

    def test_accepts_the_largest_key_and_headers(self):
        with self.open_outbox() as outbox:
            outbox.enqueue_event(Event(b"", key=b"k" * 63_990, headers=[("h", None)]))
            outbox.wait_until_sent(TIMEOUT_S)
            with self.assertRaisesRegex(ValueError, "64001"):
                outbox.enqueue_event(Event(b"", key=b"k" * 63_991, headers=[("h", None)]))

    def test_refuses_bad_input_and_stores_nothing_of_it(self):
        with self.open_outbox(max_bytes=1000) as outbox:
            for event in [Event(b""), Event(b"", b"key", 0), Event(b"", log=-1), Event("", log=0)]:
                with self.subTest(event), self.assertRaises((ValueError, TypeError)):
                    outbox.enqueue_events([Event(b"valid", log=0), event])
            with self.assertRaisesRegex(ChainlogError, "max_bytes=1000"):
                outbox.enqueue_events([Event(b"x" * 600, log=0)] * 2)
            with self.assertRaisesRegex(sqlite3.OperationalError, "locked"):
                self.open_outbox()
            for _ in range(2):
                outbox.enqueue_event(Event(b"y" * 600, log=0))
                outbox.wait_until_sent(TIMEOUT_S)
        with self.assertRaisesRegex(ValueError, "client_id"):
            Outbox(CLUSTER, self.path, topic="default", client_id="other")

        self.assertEqual(self.read_payloads(), [b"y" * 600] * 2)

    def test_reader_raises_permanent_failures(self):
        with self.assertRaisesRegex(ChainlogError, "UNKNOWN_TOPIC"):
            next(follow_log(CLUSTER, "absent", 0))
        with self.assertRaisesRegex(ChainlogError, "UNAUTHENTICATED"):
            next(follow_log(UNAUTHORIZED_CLUSTER, "default", 0))
        with self.assertRaisesRegex(ChainlogError, "INVALID_ARGUMENT"):
            next(follow_log(CLUSTER, "default", 0, offset=0, since_ms=0))
        with self.assertRaises(ssl.SSLCertVerificationError):
            next(follow_log(Cluster(URLS), "default", 0))

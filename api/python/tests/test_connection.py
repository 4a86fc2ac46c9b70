import socket
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock

from chainlog import ChainlogError, Cluster, follow_log
from chainlog.connection import Connection


class EmptyResponseHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response_only(204)
        self.end_headers()


class ConnectionTest(unittest.TestCase):
    def create_silent_url(self, host="127.0.0.1", port=0):
        """The kernel drops each SYN for a listener whose accept queue is full."""
        listener = socket.create_server((host, port), backlog=0)
        self.addCleanup(listener.close)
        self.addCleanup(socket.create_connection(listener.getsockname()).close)
        return f"http://{host}:{listener.getsockname()[1]}"

    def create_connection(self, urls):
        with mock.patch("random.randrange", return_value=0):
            connection = Connection(Cluster(urls), "events")
        self.addCleanup(connection.close)
        return connection

    def start_server(self):
        """Returns its port."""
        server = ThreadingHTTPServer(("127.0.0.1", 0), EmptyResponseHandler)
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        return server.server_port

    def patch_resolver(self, hosts, delay_s=0):
        """Resolves the name server.test to hosts."""
        resolve = socket.getaddrinfo

        def resolve_name(name, *args, **kwargs):
            if name != "server.test":
                return resolve(name, *args, **kwargs)
            time.sleep(delay_s)
            return [info for host in hosts for info in resolve(host, *args, **kwargs)]

        return mock.patch("socket.getaddrinfo", resolve_name)

    def test_passes_an_address_of_a_name_that_drops_packets(self):
        port = self.start_server()
        self.create_silent_url("127.0.0.2", port)
        connection = self.create_connection([f"http://server.test:{port}"])

        with self.patch_resolver(["127.0.0.2", "127.0.0.1"]):
            self.assertEqual(connection.send_request("logs", {}, timeout_s=30).status, 204)

    def test_waits_for_a_lookup_that_exceeds_the_connect_timeout(self):
        connection = self.create_connection([f"http://server.test:{self.start_server()}"])

        with (
            self.patch_resolver(["127.0.0.1"], delay_s=1),
            mock.patch("chainlog.connection.CONNECT_TIMEOUT_S", 0.6),
        ):
            self.assertEqual(connection.send_request("logs", {}, timeout_s=30).status, 204)

    def test_leaves_a_frozen_server_for_one_that_connects_slowly(self):
        frozen = socket.create_server(("127.0.0.1", 0))
        self.addCleanup(frozen.close)
        connection = self.create_connection(
            [
                f"http://127.0.0.1:{frozen.getsockname()[1]}",
                f"http://server.test:{self.start_server()}",
            ]
        )

        with self.patch_resolver(["127.0.0.1"], delay_s=0.5), self.assertLogs("chainlog"):
            for _ in range(3):
                try:
                    return connection.send_request("logs", {}, timeout_s=2).close()
                except TimeoutError as error:
                    connection.record_failure(error)
        self.fail("each request went to the frozen server")

    def test_reader_takes_a_keepalive_for_a_success(self):
        response = mock.MagicMock(status=200)
        response.getheader.return_value = "application/x-ndjson"
        response.__enter__.return_value = response
        response.__iter__.return_value = [
            b"\n",
            b'{"error": "OFFSET_TRIMMED", "message": "", "retryable": false}\n',
        ]
        with (
            mock.patch.object(Connection, "send_request", return_value=response),
            mock.patch.object(Connection, "record_success") as record_success,
            self.assertRaises(ChainlogError),
        ):
            next(follow_log(Cluster(["http://127.0.0.1:1"]), "default", 0))

        record_success.assert_called_once()

    def test_passes_servers_that_drop_packets_within_one_request(self):
        urls = [self.create_silent_url() for _ in range(3)]
        connection = self.create_connection([*urls, f"http://127.0.0.1:{self.start_server()}"])

        with connection.send_request("logs", {}, timeout_s=30) as response:
            self.assertEqual(response.status, 204)
        self.assertEqual(connection.skipped_url_count, 3)

    def test_raises_the_refusal_of_the_first_server(self):
        with socket.socket() as bound:
            bound.bind(("127.0.0.1", 0))
            urls = [f"http://127.0.0.1:{bound.getsockname()[1]}", self.create_silent_url()]
            with self.assertRaises(ConnectionRefusedError):
                self.create_connection(urls).send_request("logs", {}, timeout_s=30)

    def test_fails_if_no_server_answers(self):
        connection = self.create_connection([self.create_silent_url()])
        with (
            mock.patch("chainlog.connection.CONNECT_TIMEOUT_S", 0.6),
            self.assertRaisesRegex(ConnectionError, "no connection in 0.6 s"),
        ):
            connection.send_request("logs", {}, timeout_s=30)

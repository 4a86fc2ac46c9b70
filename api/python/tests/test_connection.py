import socket
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer
from unittest import mock

from chainlog import Cluster
from chainlog.connection import Connection


class EmptyResponseHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response_only(204)
        self.end_headers()


class ConnectionTest(unittest.TestCase):
    def create_silent_url(self):
        """The kernel drops each SYN for a listener whose accept queue is full."""
        listener = socket.create_server(("127.0.0.1", 0), backlog=0)
        self.addCleanup(listener.close)
        self.addCleanup(socket.create_connection(listener.getsockname()).close)
        return f"http://127.0.0.1:{listener.getsockname()[1]}"

    def create_connection(self, urls):
        with mock.patch("random.randrange", return_value=0):
            connection = Connection(Cluster(urls), "events")
        self.addCleanup(connection.close)
        return connection

    def test_passes_servers_that_drop_packets_within_one_request(self):
        server = HTTPServer(("127.0.0.1", 0), EmptyResponseHandler)
        self.addCleanup(server.server_close)
        threading.Thread(target=server.handle_request, daemon=True).start()
        urls = [self.create_silent_url() for _ in range(3)]
        connection = self.create_connection([*urls, f"http://127.0.0.1:{server.server_port}"])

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

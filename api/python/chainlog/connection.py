import json
import logging
import random
import socket
from http.client import (
    HTTP_PORT,
    HTTPS_PORT,
    HTTPConnection,
    HTTPException,
    HTTPResponse,
    HTTPSConnection,
)
from typing import Any
from urllib.parse import quote, urlencode

from .cluster import Cluster
from .dialer import ATTEMPT_DELAY_S, connect_to_any

CONNECT_TIMEOUT_S = 5
MAX_BACKOFF_S = 5
# ValueError is a body that is not JSON, as from a proxy.
TRANSPORT_ERRORS = (OSError, HTTPException, ValueError)

logger = logging.getLogger("chainlog")


class Connection:
    """One persistent connection, which moves to the next server after a failure."""

    def __init__(self, cluster: Cluster, topic: str) -> None:
        self._cluster = cluster
        self._topic_path = f"/v1/topics/{quote(topic, safe='')}/"
        self._url_index = random.randrange(len(cluster.urls))
        self._http: HTTPConnection | None = None
        self._failure_count = 0
        self._has_connected = False
        # A frozen server still accepts connections, so each failure after a connection puts its URL
        # further behind in the race for the next one.
        self._delays_s = [0.0] * len(cluster.urls)
        # The URLs that the last request passed, because they did not accept a connection in time.
        self.skipped_url_count = 0

    def send_request(
        self, path: str, parameters: dict[str, Any], timeout_s: float, body: bytes | None = None
    ) -> HTTPResponse:
        """timeout_s limits the upload and each read, but not the whole response."""
        self.skipped_url_count = 0
        if self._http is None or self._http.sock is None:
            self._http = self._open_connection()
        url = self._cluster.urls[self._url_index]
        self._http.sock.settimeout(timeout_s)
        target = f"{url.path.rstrip('/')}{self._topic_path}{path}?{urlencode(parameters)}"
        self._http.request("POST" if body else "GET", target, body, self._cluster.create_headers())
        return self._http.getresponse()

    def _open_connection(self) -> HTTPConnection:
        addresses = [
            (url.hostname or "", url.port or (HTTPS_PORT if url.scheme == "https" else HTTP_PORT))
            for url in self._cluster.urls
        ]
        self._has_connected = False
        index, sock = connect_to_any(addresses, self._url_index, CONNECT_TIMEOUT_S, self._delays_s)
        self._has_connected = True
        self.skipped_url_count = (index - self._url_index) % len(addresses)
        self._url_index = index
        url = self._cluster.urls[self._url_index]
        try:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            sock.settimeout(CONNECT_TIMEOUT_S)
            if url.scheme == "https":
                context = self._cluster.create_tls_context()
                http: HTTPConnection = HTTPSConnection(url.netloc, context=context)
                http.sock = context.wrap_socket(sock, server_hostname=url.hostname)
            else:
                http = HTTPConnection(url.netloc)
                http.sock = sock
        except TimeoutError as error:
            raise ConnectionError(f"no TLS handshake in {CONNECT_TIMEOUT_S} s") from error
        except OSError:
            sock.close()
            raise
        return http

    def record_success(self) -> None:
        self._failure_count = 0
        self._delays_s = [0.0] * len(self._delays_s)

    def record_failure(self, error: Exception) -> float:
        """Selects the next server, and returns the seconds to wait before the next request."""
        logger.warning("url=%s failed: %r", self._cluster.urls[self._url_index].geturl(), error)
        self.close()
        if self._has_connected:
            delay_s = max(self._delays_s[self._url_index], ATTEMPT_DELAY_S)
            self._delays_s[self._url_index] = min(5 * delay_s, CONNECT_TIMEOUT_S)
        self._url_index = (self._url_index + 1) % len(self._cluster.urls)
        self._failure_count = min(self._failure_count + 1, 10)
        return random.uniform(0, min(MAX_BACKOFF_S, 0.01 * 2**self._failure_count))

    def close(self) -> None:
        if self._http is not None:
            self._http.close()
            self._http = None


def parse_line(line: bytes) -> dict[str, Any]:
    fields = json.loads(line)
    if not isinstance(fields, dict) or not ("offset" in fields or "retryable" in fields):
        raise ValueError(f"the response is not from chainlog: {line[:100]!r}")
    return fields

import json
import logging
import random
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from typing import Any
from urllib.parse import quote, urlencode

from .cluster import Cluster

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

    def send_request(
        self, path: str, parameters: dict[str, Any], timeout_s: float, body: bytes | None = None
    ) -> HTTPResponse:
        """timeout_s limits the upload and each read, but not the whole response."""
        url = self._cluster.urls[self._url_index]
        if self._http is None or self._http.sock is None:
            self._http = (
                HTTPSConnection(
                    url.netloc,
                    timeout=CONNECT_TIMEOUT_S,
                    context=self._cluster.create_tls_context(),
                )
                if url.scheme == "https"
                else HTTPConnection(url.netloc, timeout=CONNECT_TIMEOUT_S)
            )
            try:
                self._http.connect()
            except TimeoutError as error:
                raise ConnectionError(f"no connection in {CONNECT_TIMEOUT_S} s") from error
        self._http.sock.settimeout(timeout_s)
        target = f"{url.path.rstrip('/')}{self._topic_path}{path}?{urlencode(parameters)}"
        self._http.request("POST" if body else "GET", target, body, self._cluster.create_headers())
        return self._http.getresponse()

    def record_success(self) -> None:
        self._failure_count = 0

    def record_failure(self, error: Exception) -> float:
        """Selects the next server, and returns the seconds to wait before the next request."""
        logger.warning("url=%s failed: %r", self._cluster.urls[self._url_index].geturl(), error)
        self.close()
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

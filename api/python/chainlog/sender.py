import time
from dataclasses import dataclass, field
from http import HTTPStatus

from .connection import Connection, parse_line
from .errors import ChainlogError, parse_error

MIN_TIMEOUT_S = 2.0
MAX_TIMEOUT_S = 600.0
MIN_BATCH_BYTES = 4 << 10
MAX_BATCH_BYTES = 1 << 20
# These depend on the event. Any other failure, such as a missing topic or an expired credential,
# can end, and giving the event up would let later ones pass it.
UNDELIVERABLE_CODES = {
    "INVALID_ARGUMENT",
    "PAYLOAD_TOO_LARGE",
    "REQUEST_EXPIRED",
    "REQUEST_ID_REUSED",
    "REQUEST_UNDECIDABLE",
    "UNKNOWN_LOG",
}


@dataclass
class BatchResult:
    """The events that are in neither collection must be sent again."""

    sent_ids: list[int] = field(default_factory=list)
    refusals: dict[int, ChainlogError] = field(default_factory=dict)
    error: ChainlogError | None = None
    retry_after_s: float = 0


class BatchSender:
    """Sends one batch at a time, and adapts its size and timeout to the link.

    A short timeout leaves a frozen server soon. The abandoned request can still arrive, which is
    safe, because every attempt has the same ids in the same order.
    """

    def __init__(self, connection: Connection, client_id: str) -> None:
        self.batch_bytes = MIN_BATCH_BYTES
        self._connection = connection
        self._client_id = client_id
        self._timeout_s = MIN_TIMEOUT_S

    def send_batch(self, lines: dict[int, bytes]) -> BatchResult:
        body = b"\n".join(lines.values())
        start_time = time.monotonic()
        # After any failure the next batch is small, because a proxy or a link may limit its size.
        batch_bytes, self.batch_bytes = self.batch_bytes, MIN_BATCH_BYTES
        try:
            with self._connection.send_request(
                "append-batch", {"client_id": self._client_id}, self._timeout_s, body
            ) as response:
                result = parse_results(response.read(), lines)
                result.retry_after_s = float(response.getheader("Retry-After", "0"))
        except TimeoutError:
            self._timeout_s = min(MAX_TIMEOUT_S, 2 * self._timeout_s)
            raise
        if response.status == HTTPStatus.REQUEST_ENTITY_TOO_LARGE:
            return result
        self.batch_bytes = batch_bytes
        elapsed_s = time.monotonic() - start_time
        self._timeout_s = min(MAX_TIMEOUT_S, max(MIN_TIMEOUT_S, 4 * elapsed_s))
        if elapsed_s < MIN_TIMEOUT_S / 2:
            # The limit counts a newline for the last line too.
            self.batch_bytes = min(MAX_BATCH_BYTES, max(self.batch_bytes, 2 * (len(body) + 1)))
        return result


def parse_results(body: bytes, lines: dict[int, bytes]) -> BatchResult:
    result = BatchResult()
    for fields in map(parse_line, body.strip().split(b"\n")):
        if fields.get("request_id") not in lines:
            result.error = parse_error(fields)
        elif fields["status"] == "acknowledged":
            result.sent_ids.append(fields["request_id"])
        elif fields["error"] in UNDELIVERABLE_CODES:
            result.refusals[fields["request_id"]] = parse_error(fields)
        elif fields["error"] != "PREDECESSOR_MISSING":
            result.error = parse_error(fields)
    return result

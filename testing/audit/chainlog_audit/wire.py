"""The native protocol, written from docs/wire-protocol.md."""

import functools
import struct
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple

from .history import ACKNOWLEDGED, UNKNOWN, Entry, create_entry


class RequestType(IntEnum):
    HELLO = 1
    GET_TOPIC = 3
    APPEND = 5
    READ = 6
    GET_OFFSET_RANGE = 7
    FIND_TIMESTAMP = 8
    GET_HIGHEST_REQUEST_ID = 9
    FIND_REQUEST = 10
    SUBSCRIBE = 11
    GRANT_CREDIT = 12
    ADMIN = 14


OK = "OK"
STOPPING = "STOPPING"
ERROR_NAMES = {
    5: "UNKNOWN_TOPIC",
    6: "UNKNOWN_LOG",
    9: "REQUEST_ID_REUSED",
    10: "REQUEST_EXPIRED",
    11: "OFFSET_OUT_OF_RANGE",
    12: "OFFSET_TRIMMED",
    20: "NOT_HEAD",
    21: "NOT_SERVING",
    22: "PREDECESSOR_MISSING",
    23: "OVERLOADED",
    24: "DISK_FULL",
    25: "UNAVAILABLE",
    26: "TOO_MANY_CONNECTIONS",
}


class ProtocolError(Exception):
    """A response that the protocol page does not allow for a well-formed request."""


class Route(NamedTuple):
    log_id: int
    epoch: int
    addresses: list[str]


class Batch(NamedTuple):
    epoch: int
    first_offset: int
    time_ms: int
    entries: list[Entry]
    byte_count: int


@dataclass(slots=True)
class Response:
    """`values` holds the i64 fields of the response type, in wire order."""

    outcome: str = OK
    values: tuple[int, ...] = ()
    text: str = ""
    routes: list[Route] = field(default_factory=list)
    batches: list[Batch] = field(default_factory=list)


def _compute_table_row(value: int) -> int:
    for _ in range(8):
        value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
    return value


_CRC_TABLE = [_compute_table_row(index) for index in range(256)]


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum = _CRC_TABLE[(checksum ^ byte) & 0xFF] ^ checksum >> 8
    return checksum ^ 0xFFFFFFFF


def encode_string(text: str) -> bytes:
    data = text.encode()
    return struct.pack(">i", len(data)) + data


def encode_frame(request_type: RequestType, correlation_id: int, body: bytes) -> bytes:
    return struct.pack(">iBi", len(body) + 5, request_type, correlation_id) + body


def encode_append(
    log_id: int, previous_request_id: int, entry: Entry, payload: bytes, extension: bytes = b""
) -> bytes:
    client_id = entry.client_id.encode()
    length_field = bool(extension) << 24 | len(payload)
    fields = (length_field, compute_crc32c(payload), entry.request_id, len(client_id))
    header = struct.pack(">iqiIqB", log_id, previous_request_id, *fields)
    return header + client_id + payload + extension


def encode_key_extension(key: str, is_tombstone: bool) -> bytes:
    fields = struct.pack(">BH", 1, len(key.encode())) + key.encode()
    if is_tombstone:
        fields += struct.pack(">BH", 3, 0)
    return struct.pack(">HI", len(fields), compute_crc32c(fields)) + fields


class _Decoder:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.position = 0

    def read_integers(self, layout: str) -> tuple[int, ...]:
        return struct.unpack(layout, self.read_bytes(struct.calcsize(layout)))

    def read_count(self) -> int:
        return self.read_integers(">i")[0]

    def read_bytes(self, count: int) -> bytes:
        if not 0 <= count <= len(self.data) - self.position:
            raise ProtocolError(f"{count} bytes at position {self.position} of {len(self.data)}")
        self.position += count
        return self.data[self.position - count : self.position]

    def read_string(self) -> str:
        return self.read_bytes(self.read_count()).decode()

    def read_route(self) -> Route:
        log_id, epoch, address_count = self.read_integers(">iqi")
        return Route(log_id, epoch, [self.read_string() for _ in range(address_count)])

    def require_end(self) -> None:
        if self.position != len(self.data):
            raise ProtocolError(f"{len(self.data) - self.position} bytes after the last field")


# Most batches arrive several times, and a checksum in Python is slow.
@functools.lru_cache(maxsize=1 << 17)
def _decode_batch(data: bytes) -> Batch:
    decoder = _Decoder(data)
    checksum, version, entry_count, epoch, first_offset, time_ms = decoder.read_integers(">Iiiqqq")
    if checksum != compute_crc32c(data[4:]) or version != 1:
        raise ProtocolError(f"wrong checksum or version in the batch at offset {first_offset}")
    entries = []
    for _ in range(entry_count):
        length_field, checksum, request_id, id_length = decoder.read_integers(">IIqB")
        has_extension, payload_length = divmod(length_field, 1 << 24)
        client_id = decoder.read_bytes(id_length).decode()
        payload = decoder.read_bytes(payload_length)
        if has_extension:
            extension_length, _ = decoder.read_integers(">HI")
            decoder.read_bytes(extension_length)
        if checksum != compute_crc32c(payload):
            raise ProtocolError(f"wrong payload checksum for {client_id} request {request_id}")
        entries.append(create_entry(client_id, request_id, payload))
    decoder.require_end()
    return Batch(epoch, first_offset, time_ms, entries, len(data) + 4)


def decode_response(frame: bytes) -> tuple[int, Response]:
    """Returns the correlation id and the response of a frame without its length field."""
    decoder = _Decoder(frame)
    response_type, correlation_id = decoder.read_integers(">Bi")
    response = Response()
    match response_type:
        case 65:
            response.values = decoder.read_integers(">q")
            response.text = decoder.read_string()
            decoder.read_count()
            decoder.read_integers(">q")
        case 67:
            response.text = decoder.read_string()
            response.routes = [decoder.read_route() for _ in range(decoder.read_count())]
            decoder.read_integers(">Bq")
        case 69:
            response = Response(ACKNOWLEDGED, decoder.read_integers(">qq"))
        case 70:
            (code,) = decoder.read_integers(">H")
            response.text = decoder.read_string()
            if code not in ERROR_NAMES:
                raise ProtocolError(f"error code {code} for a valid request: {response.text}")
            response.outcome = ERROR_NAMES[code]
            response.routes = [decoder.read_route() for _ in range(decoder.read_bytes(1)[0])]
        case 71:
            response = Response(UNKNOWN, routes=[decoder.read_route()])
        case 72:
            response.values = decoder.read_integers(">q")
            for _ in range(decoder.read_count()):
                response.batches.append(_decode_batch(decoder.read_bytes(decoder.read_count() - 4)))
        case 73:
            response.values = decoder.read_integers(">qq")
        case 74:
            response.values = decoder.read_integers(">q")
        case 75:
            response.text = decoder.read_string()
        case 76:
            response.outcome = STOPPING
        case _:
            raise ProtocolError(f"unexpected response type {response_type}")
    decoder.require_end()
    return correlation_id, response

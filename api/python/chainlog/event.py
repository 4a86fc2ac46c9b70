from base64 import b64decode, b64encode
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

# One event must fit a request body of 8 MiB after its encoding.
MAX_PAYLOAD_BYTES = 4 << 20
MAX_KEY_AND_HEADER_BYTES = 64_000
KEY_PREFIX_BYTES = 3
HEADER_PREFIX_BYTES = 6


@dataclass(frozen=True)
class Event:
    """A payload with exactly one of key and log. Events with equal keys keep their order."""

    payload: bytes
    key: bytes | None = None
    log: int | None = None
    headers: Sequence[tuple[str, bytes | None]] = ()
    producer_timestamp_ms: int | None = None


def encode_event(event: Event) -> dict[str, Any]:
    """Rejects all for which a server would refuse a whole batch, which would stop the outbox."""
    if (event.key is None) == (event.log is None):
        raise ValueError("an event needs exactly one of key and log")
    fields = encode_bytes("payload", event.payload)
    check_range("len(payload)", len(event.payload), MAX_PAYLOAD_BYTES)
    field_bytes = 0
    if event.key is not None:
        fields |= encode_bytes("key", event.key)
        field_bytes += KEY_PREFIX_BYTES + len(event.key)
    if event.log is not None:
        fields["log"] = check_range("log", event.log, 2**31 - 1)
    for name, value in event.headers:
        header = {"name": name} | ({} if value is None else encode_bytes("value", value))
        fields.setdefault("headers", []).append(header)
        field_bytes += HEADER_PREFIX_BYTES + len(name.encode()) + len(value or b"")
    check_range("the encoded size of key and headers", field_bytes, MAX_KEY_AND_HEADER_BYTES)
    if event.producer_timestamp_ms is not None:
        fields["producer_timestamp"] = check_range(
            "producer_timestamp_ms", event.producer_timestamp_ms, 2**63 - 1
        )
    return fields


def decode_event(fields: dict[str, Any]) -> Event:
    return Event(
        payload=decode_bytes("payload", fields) or b"",
        key=decode_bytes("key", fields),
        log=fields.get("log"),
        headers=tuple(
            (header["name"], decode_bytes("value", header)) for header in fields.get("headers", ())
        ),
        producer_timestamp_ms=fields.get("producer_timestamp"),
    )


def check_range(name: str, value: int, maximum: int) -> int:
    if type(value) is not int or not 0 <= value <= maximum:
        raise ValueError(f"{name} is {value!r}, expected an integer from 0 to {maximum}")
    return value


def encode_bytes(name: str, value: bytes) -> dict[str, Any]:
    if not isinstance(value, bytes):
        raise TypeError(f"{name} has type {type(value).__name__}, expected bytes")
    # Base64 adds a third to the bytes on a device's link, and an escaped control byte adds more.
    escape_count = value.count(b"\\") + value.count(b'"')
    if value.isascii() and (text := value.decode()).isprintable() and escape_count <= len(text) / 3:
        return {name: text}
    return {f"{name}_base64": b64encode(value).decode()}


def decode_bytes(name: str, fields: dict[str, Any]) -> bytes | None:
    if name in fields:
        return str(fields[name]).encode()
    return b64decode(fields[f"{name}_base64"]) if f"{name}_base64" in fields else None

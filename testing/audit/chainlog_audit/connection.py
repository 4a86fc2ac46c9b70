"""One TCP connection to a node. A transport failure yields the outcome UNKNOWN."""

import asyncio
import itertools
import struct
from collections.abc import Callable

from .history import UNKNOWN, History, Violation
from .security import ClientSecurity
from .wire import (
    STOPPING,
    ProtocolError,
    RequestType,
    Response,
    decode_response,
    encode_frame,
    encode_string,
)

# Longer than any injected pause, so that the late responses of a paused node are recorded.
RESPONSE_TIMEOUT_S = 8.0

ResponseHandler = Callable[[Response], None]

_PROTOCOL_VERSION = 2
_PROTOCOL_OPTIONS = 0x7


class Connection:
    def __init__(self, address: str, history: History, security: ClientSecurity) -> None:
        self.address = address
        self.is_closed = False
        self._history = history
        self._security = security
        self._correlation_ids = itertools.count(1)
        self._handlers: dict[int, ResponseHandler] = {}
        self._unsent_frames: list[bytes] = []
        self._writer: asyncio.StreamWriter | None = None
        self._task = asyncio.create_task(self._receive_responses())
        self._task.add_done_callback(lambda _: self.close_connection())

    def open_stream(self, request_type: RequestType, body: bytes, handler: ResponseHandler) -> int:
        """Sends a request whose responses all go to `handler`, and returns its correlation id."""
        correlation_id = next(self._correlation_ids)
        self._handlers[correlation_id] = handler
        self.send_frame(encode_frame(request_type, correlation_id, body))
        return correlation_id

    def send_request(self, request_type: RequestType, body: bytes) -> asyncio.Future[Response]:
        loop = asyncio.get_running_loop()
        future: asyncio.Future[Response] = loop.create_future()
        timer = loop.call_later(RESPONSE_TIMEOUT_S, self.close_connection)

        def complete_request(response: Response) -> None:
            timer.cancel()
            del self._handlers[correlation_id]
            if not future.cancelled():
                future.set_result(response)

        correlation_id = self.open_stream(request_type, body, complete_request)
        return future

    def send_frame(self, frame: bytes) -> None:
        if self._writer is None:
            self._unsent_frames.append(frame)
        elif not self._writer.is_closing():
            self._writer.write(frame)

    def close_connection(self) -> None:
        if self.is_closed:
            return
        self.is_closed = True
        self._task.cancel()
        if self._writer is not None:
            self._writer.transport.abort()
        for handler in list(self._handlers.values()):
            handler(Response(UNKNOWN))

    async def _receive_responses(self) -> None:
        host, port = self.address.rsplit(":", 1)
        try:
            reader, writer = await asyncio.open_connection(
                host, int(port), limit=1 << 20, ssl=self._security.tls_context
            )
            try:
                await self._exchange_frames(reader, writer)
            finally:
                writer.transport.abort()
        except (OSError, asyncio.IncompleteReadError):
            return
        except ProtocolError as error:
            self._history.failures.append(Violation("protocol", f"{self.address}: {error}"))

    async def _exchange_frames(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        hello = struct.pack(">HH", _PROTOCOL_OPTIONS, _PROTOCOL_VERSION)
        hello += encode_string(self._security.credential)
        writer.write(encode_frame(RequestType.HELLO, 0, hello))
        while True:
            length = int.from_bytes(await reader.readexactly(4))
            correlation_id, response = decode_response(await reader.readexactly(length))
            if response.outcome == STOPPING:
                if correlation_id != 0:
                    raise ProtocolError(f"Stopping with {correlation_id=}")
                self._history.stop_notices.append(self.address)
            elif correlation_id == 0:
                if not response.values or response.values[0] == 0:
                    return
                self._writer = writer
                writer.write(b"".join(self._unsent_frames))
            elif correlation_id in self._handlers:
                self._handlers[correlation_id](response)
            else:
                raise ProtocolError(f"no request has correlation id {correlation_id}: {response}")

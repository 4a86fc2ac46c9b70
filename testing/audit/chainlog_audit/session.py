"""The state that all recorded clients share: routes, connections and the history."""

import asyncio
import json
import time
from collections.abc import Callable, Coroutine
from typing import Any

from .connection import Connection
from .history import ACKNOWLEDGED, Append, Entry, History, Query, Violation
from .recovery import ChainHistory
from .security import ClientSecurity
from .wire import OK, RequestType, Response, Route, encode_append, encode_string

JsonObject = dict[str, Any]
LOG_COUNT = 4
CHECKPOINT_TOPIC = "checkpoints"
# Without retention only this log is trimmed, so that the others can be compared from offset 0.
TRIMMED_LOG = LOG_COUNT - 1


class Session:
    def __init__(self, addresses: list[str], topic: str, security: ClientSecurity) -> None:
        self.security = security
        self.addresses = addresses
        self.http_addresses: list[str] = []
        self.gateway_addresses: list[str] = []
        self.topic = topic
        self.damaged_nodes: set[str] = set()
        self._chain_history = ChainHistory()
        self.history = History()
        self.routes: dict[int, Route] = {}
        self.is_stopping = False
        self.acknowledged: list[tuple[Append, bytes]] = []
        self.end_offsets = [0] * LOG_COUNT
        self._connections: dict[tuple[str, str], Connection] = {}
        self._append_responses: set[asyncio.Future[Response]] = set()
        self._tasks: set[asyncio.Task[None]] = set()

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Runs `coroutine` in the background. An exception in it fails the audit."""

        def finish_task(task: asyncio.Task[None]) -> None:
            self._tasks.remove(task)
            if not task.cancelled() and task.exception() is not None:
                self.record_failure("recorder", f"{coroutine}: {task.exception()!r}")

        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(finish_task)
        return task

    async def sleep_until_stop(self, timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        while not self.is_stopping and time.monotonic() < deadline:
            await asyncio.sleep(0.1)

    def cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()

    def record_failure(self, promise: str, message: str) -> None:
        self.history.failures.append(Violation(promise, message))

    def record_trimmed_offset(self, log: int, node: str, offset: int) -> None:
        self.history.queries.append(Query(log, node, 0, time.monotonic(), "start", offset + 1))

    def get_connection(self, address: str, owner: str = "") -> Connection:
        connection = self._connections.get((address, owner))
        if connection is None or connection.is_closed:
            connection = Connection(address, self.history, self.security)
            self._connections[address, owner] = connection
        return connection

    def format_bootstrap(self) -> str:
        """The client library uses the gateways if there are any."""
        return ",".join(self.gateway_addresses or self.addresses)

    def get_head(self, log: int) -> str | None:
        return next(iter(self.routes[log].addresses), None)

    def begin_append(self, log: int, entry: Entry, node: str = "") -> Append:
        append = Append(log, entry, time.monotonic(), node)
        self.history.appends.append(append)
        return append

    def finish_append(self, append: Append, payload: bytes, outcome: str, offset: int) -> None:
        append.end, append.outcome, append.offset = time.monotonic(), outcome, offset
        if outcome == ACKNOWLEDGED:
            self.acknowledged.append((append, payload))
            self.end_offsets[append.log] = max(self.end_offsets[append.log], offset + 1)

    def send_append(
        self, connection: Connection, log: int, entry: Entry, payload: bytes, previous_id: int = -1
    ) -> asyncio.Future[Response]:
        is_node = connection.address in self.addresses
        append = self.begin_append(log, entry, connection.address if is_node else "")

        def record_response(future: asyncio.Future[Response]) -> None:
            self._append_responses.remove(future)
            if not future.cancelled():
                response = future.result()
                request_id, offset = response.values or (entry.request_id, -1)
                if request_id != entry.request_id:
                    self.record_failure("protocol", f"{append} got request id {request_id}")
                self.finish_append(append, payload, response.outcome, offset)

        body = encode_append(self.routes[log].log_id, previous_id, entry, payload)
        future = connection.send_request(RequestType.APPEND, body)
        future.add_done_callback(record_response)
        self._append_responses.add(future)
        return future

    async def wait_for_append_responses(self) -> None:
        if self._append_responses:
            await asyncio.wait(self._append_responses)

    async def poll_routes(self, address: str) -> None:
        while True:
            connection = self.get_connection(address)
            topic_exists = bool(self.routes)
            topic = await connection.send_request(RequestType.GET_TOPIC, encode_string(self.topic))
            if topic_exists and topic.outcome == "UNKNOWN_TOPIC":
                self.record_failure("protocol", f"{address} sent UNKNOWN_TOPIC for {self.topic}")
            for log, route in enumerate(topic.routes if topic.outcome == OK else []):
                if route.addresses:
                    self.history.heads.add((log, route.epoch, route.addresses[0]))
                if route.epoch >= self.routes.get(log, route).epoch:
                    self.routes[log] = route
            await asyncio.sleep(0.05)

    async def send_admin_request(self, **fields: object) -> JsonObject | None:
        """Returns the first answer of a controller leader, or None if no node relays one."""
        body = encode_string(json.dumps(fields))
        for address in self.addresses:
            response = await self.get_connection(address).send_request(RequestType.ADMIN, body)
            if response.outcome == OK:
                answer: JsonObject = json.loads(response.text)
                if answer.get("code") != "UNAVAILABLE":
                    return answer
        return None

    async def fetch_status(self, has_changes: bool = False) -> JsonObject | None:
        answer = await self.send_admin_request(
            type="GetStatus", after_change_sequence=0 if has_changes else 1 << 62
        )
        return answer.get("status") if answer else None

    async def wait_for_status(self, condition: Callable[[JsonObject], bool] = bool) -> JsonObject:
        while not (status := await self.fetch_status()) or not condition(status):
            await asyncio.sleep(0.2)
        return status

    async def apply_change(self, **fields: object) -> None:
        """Repeats the request until it is applied. The caller sets the timeout."""
        while not (answer := await self.send_admin_request(**fields)) or not answer.get("applied"):
            await asyncio.sleep(0.2)

    async def discover_servers(self) -> None:
        """Waits for as many nodes and gateways as there are addresses, and then polls routes."""
        status = await self.wait_for_status(
            lambda status: (
                len(status["nodes"]) >= len(self.addresses)
                and len(status.get("gateways", [])) >= len(self.gateway_addresses)
            )
        )
        self.addresses = [node["address"] for node in status["nodes"]]
        servers = status["gateways" if self.gateway_addresses else "nodes"]
        self.http_addresses = [row["http_address"] for row in servers if row["http_address"]]
        for address in self.addresses:
            self.start_task(self.poll_routes(address))

    async def create_topics(self, **topic_fields: object) -> None:
        """Creates the topics, and waits for the routes."""
        await self.discover_servers()
        while not await self.create_topic(CHECKPOINT_TOPIC, 2):
            await asyncio.sleep(0.2)
        while len(self.routes) < LOG_COUNT:
            await self.create_topic(self.topic, LOG_COUNT, **topic_fields)
            await asyncio.sleep(0.2)

    async def create_topic(self, topic: str, log_count: int, **fields: object) -> JsonObject | None:
        return await self.send_admin_request(
            type="CreateTopic",
            topic=topic,
            log_count=log_count,
            chain_length=3,
            min_chain_length=2,
            retention_bytes=0,
            retention_ms=0,
            **fields,
        )

    async def set_retention(self, age_s: float) -> None:
        """Repeats the request until it is applied. An `age_s` of 0 turns retention off."""
        if age_s:
            self.history.retention_ages_s = dict.fromkeys(range(LOG_COUNT), age_s)
        limits = {"retention_bytes": 0, "retention_ms": int(age_s * 1000)}
        await self.apply_change(type="SetRetention", topic=self.topic, preview=False, **limits)

    async def trim_log(self) -> bool:
        """Returns whether a controller leader answered."""
        offset = self.end_offsets[TRIMMED_LOG] * 3 // 4
        self.history.trim_offsets[TRIMMED_LOG] = offset
        answer = await self.send_admin_request(
            type="TrimLog", topic=self.topic, log=TRIMMED_LOG, offset=offset, preview=False
        )
        return answer is not None

    async def _resume_sole_survivors(self, logs: list[JsonObject]) -> None:
        for node in self.damaged_nodes:
            if any(self._chain_history.is_sole_survivor_waiting(log, node) for log in logs):
                print(f"  declaring the earlier directory of {node} lost", flush=True)
                await self.send_admin_request(type="DeclareNodeLost", node=node, preview=False)
            for log in logs:
                if self._chain_history.awaits_resumption(log, node):
                    await self.send_admin_request(
                        type="ResumeLog", topic=log["topic"], log=log["log"], preview=False
                    )

    async def wait_until_whole(self, timeout_s: float, cause: str) -> bool:
        """Waits until all chains are whole and acknowledge appends; records a failure if not."""
        deadline = time.monotonic() + timeout_s
        initial_offsets = list(self.end_offsets)
        reasons: object = "no controller leader answers"
        while time.monotonic() < deadline:
            if status := await self.fetch_status():
                self._chain_history.record_status(status)
                topics = (self.topic, CHECKPOINT_TOPIC)
                logs = [log for log in status["logs"] if log["topic"] in topics]
                reasons = [
                    (log["topic"], log["log"], log["state"], log["wait_reason"], log["resolution"])
                    for log in logs
                    if log["state"] != "WHOLE"
                    or not self.is_stopping
                    and log["topic"] == self.topic
                    and self.end_offsets[log["log"]] == initial_offsets[log["log"]]
                ]
                if logs and not reasons:
                    self.damaged_nodes.clear()
                    return True
                await self._resume_sole_survivors(logs)
            await asyncio.sleep(0.1)
        self.record_failure("recovery", f"not whole {timeout_s} s after {cause}: {reasons}")
        return False

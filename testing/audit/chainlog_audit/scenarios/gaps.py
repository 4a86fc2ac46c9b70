"""What scenarios share that end with the loss of each log's end, which leaves a gap."""

import asyncio
import json

from ..history import ACKNOWLEDGED, RETRYABLE_OUTCOMES, Entry, Restore
from ..http_client import parse_entry
from ..processes import run_command
from ..session import LOG_COUNT, JsonObject, Session
from .base import Scenario, ScenarioError

# For each log, of both the whole log and its lost end.
RETRY_COUNT = 20


class GapScenario(Scenario):
    def count_evidence(self) -> dict[str, int]:
        restores, end_offsets = self.history.restores, self.session.end_offsets
        retries = [(r.offset, end_offsets[r.log]) for restore in restores for r in restore.retries]
        return super().count_evidence() | {
            "entries that had to survive": sum(restore.kept_offset for restore in restores),
            "retries with their former offset": sum(offset < end for offset, end in retries),
            "retries after the gap": sum(offset >= end for offset, end in retries),
        }

    async def create_session(self) -> Session:
        """The history of the first session has ended, and so have its connections."""
        session = Session(self.session.addresses, self.session.topic, self.session.security)
        session.history.failures = self.history.failures
        await session.discover_servers()
        return session

    async def record_logs(self, session: Session, kept_offsets: list[int], *options: str) -> None:
        """`session` has sent the retries. `options` are those of `chainlog read`."""
        for log, rows in enumerate(await self.read_logs(*options)):
            appends = session.history.appends
            retries = [a for a in appends if a.log == log and a.outcome == ACKNOWLEDGED]
            entries = {row["offset"]: parse_entry(row) for row in rows}
            kafka_offsets = await self._read_kafka_offsets(log)
            self.history.restores.append(
                Restore(log, kept_offsets[log], retries, entries, kafka_offsets)
            )

    async def _read_kafka_offsets(self, log: int) -> list[int]:
        command = ["kcat", "-C", "-e", "-q", "-b", ",".join(self.cluster.kafka_addresses)]
        command += ["-t", self.session.topic, "-p", str(log), "-o", "beginning", "-f", "%o\\n"]
        status, output, errors = await run_command(command, self.session.security)
        if status:
            raise ScenarioError(f"kcat of {log=}: {status=}, {errors[-500:]}")
        return list(map(int, output.split()))

    async def retry_appends(self, session: Session) -> None:
        await asyncio.gather(*(self._retry_sample(session, log) for log in range(LOG_COUNT)))

    async def read_logs(self, *options: str) -> list[list[JsonObject]]:
        logs = []
        for log in range(LOG_COUNT):
            arguments = ["read", "--json", "--topic", self.session.topic, "--log", str(log)]
            output = await self.run_chainlog(*arguments, *options, uses_cluster=not options)
            logs.append([json.loads(line) for line in output.split("\n") if line])
        return logs

    async def _retry_sample(self, session: Session, log: int) -> None:
        appends = [row for row in self.session.acknowledged if row[0].log == log]
        appends.sort(key=lambda row: row[0].offset)
        sample = self.generator.sample(appends, RETRY_COUNT) + appends[-RETRY_COUNT:]
        for append, payload in sample * 2:
            await self._retry_append(session, log, append.entry, payload)

    @staticmethod
    async def _retry_append(session: Session, log: int, entry: Entry, payload: bytes) -> None:
        while True:
            if log in session.routes and (head := session.get_head(log)):
                connection = session.get_connection(head, f"retry-{log}")
                outcome = (await session.send_append(connection, log, entry, payload)).outcome
                if outcome == ACKNOWLEDGED:
                    return
                if outcome not in RETRYABLE_OUTCOMES:
                    raise ScenarioError(f"the retry of {entry} in {log=} got {outcome}")
            await asyncio.sleep(0.1)

"""An archive in MinIO behind short retention, and a restore after every server is destroyed."""

import asyncio
import os
import time
from contextlib import ExitStack
from pathlib import Path

from ..http_client import record_rows
from ..processes import ServerProcess, stop_processes, suspend_processes
from ..session import LOG_COUNT, JsonObject, Session
from ..workload import Client
from .base import Faults, ScenarioOptions
from .gaps import GapScenario

STORE_PORT = 9000
BUCKET = "archive"
URL = f"s3://{BUCKET}/audit"
# An age limit would be suspended after an outage of the controllers.
RETENTION_BYTES = 50_000


class ArchiveScenario(GapScenario):
    """The history records no trim, so the checks report every offset that is not served."""

    def __init__(self, options: ScenarioOptions, cleanup: ExitStack) -> None:
        super().__init__(options, cleanup)
        directory = options.directory / "minio"
        absent_file = str(directory / "absent")
        os.environ.update(
            AWS_ENDPOINT_URL=f"http://{self.client_host.address}:{STORE_PORT}",
            AWS_ENDPOINT_URL_S3=f"http://{self.client_host.address}:{STORE_PORT}",
            AWS_REGION="us-east-1",
            AWS_ACCESS_KEY_ID="test-user",
            AWS_SECRET_ACCESS_KEY="test-secret",
            AWS_CONFIG_FILE=absent_file,
            AWS_SHARED_CREDENTIALS_FILE=absent_file,
            AWS_EC2_METADATA_DISABLED="true",
            MINIO_ROOT_USER="test-user",
            MINIO_ROOT_PASSWORD="test-secret",
            MINIO_BROWSER="off",
            MINIO_UPDATE="off",
        )
        address = f"{self.client_host.address}:{STORE_PORT}"
        arguments = ["server", f"--address={address}", f"--certs-dir={directory}/certs"]
        self._store = ServerProcess(
            Path(os.environ["MINIO_SERVER"]), directory, address, [*arguments, f"{directory}/data"]
        )
        (self._store.data_directory / BUCKET).mkdir(parents=True)
        arguments = ["archive", "run", "--interval", "1s"]
        arguments += ["--bootstrap", self.session.format_bootstrap()]
        self._archivers = [
            ServerProcess(options.executable, options.directory / f"archiver-{i}", "", arguments)
            for i in range(2)
        ]
        self._servers = list(self.cluster.processes)
        self.cluster.processes.append(self._store)
        self._archived_logs: list[JsonObject] = []

    async def prepare_clients(self) -> list[Client]:
        topic = self.session.topic
        await self._store.wait_until_listening(60)
        await self.run_chainlog("topic", "set-archive", topic, URL, "--yes")
        limits = {"retention_bytes": RETENTION_BYTES, "retention_ms": 0}
        await self.session.apply_change(type="SetRetention", topic=topic, preview=False, **limits)
        self.cluster.processes += self._archivers
        self.cluster.start_processes()
        return await super().prepare_clients()

    def list_faults(self) -> Faults:
        faults: Faults = [
            ("kill_archiver_and_head", self._kill_archiver_and_head),
            ("pause_archivers", self._pause_archivers),
            ("kill_store_and_head", self._kill_store_and_head),
            ("pause_store_and_wipe_head", self._pause_store_and_wipe_head),
            *self.select_faults("pause_processes", "overlap_faults", "kill_all_controllers"),
            *self.select_faults("kill_all_processes", "corrupt_files_head", "wipe_two_nodes"),
        ]
        self.generator.shuffle(faults)
        waits: Faults = [("wait_for_trims", self._wait_for_trims)]
        middle = len(faults) // 2
        faults = waits + faults[:middle] + waits + faults[middle:] + waits
        return [*faults, ("stop_archivers", self._stop_archivers)]

    def count_evidence(self) -> dict[str, int]:
        trimmed_count = sum(log["trim_offset"] for log in self._archived_logs)
        return super().count_evidence() | {"trimmed entries": trimmed_count}

    def _list_archived_logs(self, status: JsonObject) -> list[JsonObject]:
        archives = [a for a in status["archives"] if a["topic"]["name"] == self.session.topic]
        return [log for archive in archives for log in archive["logs"]]

    async def _wait_for_trims(self) -> None:
        end_offsets = list(self.session.end_offsets)
        trims = self.session.wait_for_status(
            lambda status: (
                sum(
                    log["trim_offset"] >= end_offsets[log["log"]]
                    for log in self._list_archived_logs(status)
                )
                == LOG_COUNT
            )
        )
        await self.wait_for_result(trims, 120, f"trims to {end_offsets}")

    async def _kill_archiver_and_head(self) -> None:
        await stop_processes([self.generator.choice(self._archivers), self.injector.choose_head()])
        await self.injector.sleep_up_to(2)

    async def _pause_archivers(self) -> None:
        for _ in range(3):
            await asyncio.gather(*(self.injector.pause_process(p, 4) for p in self._archivers))
            await self.injector.sleep_up_to(1)

    async def _kill_store_and_head(self) -> None:
        await stop_processes([self._store, self.injector.choose_head()])
        await self.wait_for_new_append("cli-600s", 20)
        await asyncio.sleep(2)

    async def _pause_store_and_wipe_head(self) -> None:
        with suspend_processes([self._store]):
            await self.injector.scenarios["wipe_head"]()
            await asyncio.sleep(4)

    async def _stop_archivers(self) -> None:
        await stop_processes(self._archivers)
        self.cluster.processes[:] = [*self._servers, self._store]
        await asyncio.sleep(2)
        self._archived_logs = self._list_archived_logs(await self.session.wait_for_status())

    async def finish_history(self) -> None:
        self.injector.record_fault("destroy_servers")
        await stop_processes(self._servers)
        for server in self._servers:
            server.wipe_directory()
        self.cluster.start_processes()
        await self.run_chainlog("archive", "verify", URL, uses_cluster=False)
        for log, rows in enumerate(await self.read_logs("--archive", URL)):
            record_rows(self.session, log, "archive", time.monotonic(), 0, rows)
        session = await self.create_session()
        await self._restore_cluster(session)
        await self.retry_appends(session)
        self.injector.record_fault("resume_archive")
        await self.run_chainlog("archive", "resume", "--yes")
        self.cluster.processes += self._archivers
        self.cluster.start_processes()
        await session.wait_for_status(
            lambda status: all(
                log["archived_offset"] >= session.end_offsets[log["log"]]
                for log in self._list_archived_logs(status)
            )
        )
        await self.run_chainlog("archive", "verify")
        archived_offsets = [log["archived_offset"] for log in self._archived_logs]
        for options in ((), ("--archive", URL)):
            await self.record_logs(session, archived_offsets, *options)

    async def _restore_cluster(self, session: Session) -> None:
        """Kills a node as soon as the logs exist, and another once they accept appends."""
        self.injector.record_fault("restore_and_kill_nodes")
        first_node, second_node = self.generator.sample(self.cluster.nodes, 2)

        async def restart_node() -> None:
            await session.wait_for_status(lambda status: bool(status["logs"]))
            await self.injector.sleep_up_to(1)
            await stop_processes([first_node])
            first_node.start_process()

        await asyncio.gather(self.run_chainlog("archive", "restore", URL, "--yes"), restart_node())
        await session.wait_for_status(lambda status: status["whole"])
        await stop_processes([second_node])
        second_node.start_process()

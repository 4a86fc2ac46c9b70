"""The processes of a local cluster and of clients, and damage to data directories."""

import asyncio
import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import AsyncIterator
from pathlib import Path

from .security import ClientSecurity

LOCAL_CLUSTER_SIZE = 4


class ServerProcess:
    def __init__(self, executable: Path, directory: Path, address: str, options: list[str]) -> None:
        self.name = directory.name
        self.address = address
        self.data_directory = directory / "data"
        self.log_file = directory / "output.log"
        self._backup_directory = directory / "backup"
        self._command = [str(executable), self.name.split("-")[0], "run", "--id", self.name]
        self._command += ["--data-dir", str(self.data_directory), *options]
        self._process: subprocess.Popen[bytes] | None = None
        directory.mkdir(parents=True)

    def start_process(self) -> None:
        if self._process is None:
            with self.log_file.open("ab") as output:
                self._process = subprocess.Popen(
                    self._command, stdin=subprocess.DEVNULL, stdout=output, stderr=output
                )

    def send_signal(self, signal_number: signal.Signals) -> None:
        if self._process is not None:
            self._process.send_signal(signal_number)

    def get_exit_status(self) -> int | None:
        """Returns the status of a process that has exited and was not waited for, or None."""
        return self._process.poll() if self._process else None

    async def wait_for_exit(self) -> None:
        while self._process is not None and self._process.poll() is None:
            await asyncio.sleep(0.005)
        self._process = None

    async def wait_until_listening(self, timeout_s: float) -> bool:
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            try:
                _, writer = await asyncio.open_connection(*self.address.split(":"))
            except OSError:
                await asyncio.sleep(0.1)
            else:
                writer.close()
                return True
        return False

    async def create_backup(self) -> None:
        """Copies the data directory of the paused process, which equals its state at a crash."""
        shutil.rmtree(self._backup_directory, ignore_errors=True)
        self.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.02)
        await asyncio.to_thread(shutil.copytree, self.data_directory, self._backup_directory)
        self.send_signal(signal.SIGCONT)

    def restore_backup(self) -> None:
        self.wipe_directory()
        self._backup_directory.rename(self.data_directory)

    def wipe_directory(self) -> None:
        # A process that is killed just after a wipe has not created the directory yet.
        if self.data_directory.exists():
            shutil.rmtree(self.data_directory)

    def delete_files(self, generator: random.Random) -> list[str]:
        paths = self._choose_files(generator)
        for path in paths:
            path.unlink(missing_ok=True)
        return [path.name for path in paths]

    def corrupt_files(self, generator: random.Random) -> list[str]:
        """Overwrites a byte, a sector or 16 pages, before each file's preallocated zeros."""
        descriptions = []
        for path in self._choose_files(generator):
            try:
                with path.open("r+b") as file:
                    length = len(file.read().rstrip(b"\0"))
                    position = generator.randint(0, max(0, length - 1))
                    count = min(generator.choice([1, 512, 65536]), length - position)
                    file.seek(position)
                    file.write(generator.choice([bytes(count), generator.randbytes(count)]))
                    descriptions.append(f"{path.name}@{position}+{count}/{length}")
            except FileNotFoundError:
                continue  # The running process deleted the file after it was listed.
        return descriptions

    def _choose_files(self, generator: random.Random) -> list[Path]:
        paths = sorted(path for path in self.data_directory.rglob("*") if path.is_file())
        return generator.sample(paths, generator.randint(1, (len(paths) + 1) // 2))


class LocalCluster:
    """Each process has three consecutive ports on loopback, the controllers first."""

    def __init__(
        self,
        executable: Path,
        directory: Path,
        base_port: int,
        controller_count: int,
        common_options: list[str],
    ) -> None:
        ports = [base_port + 3 * index for index in range(controller_count + LOCAL_CLUSTER_SIZE)]
        peers = ",".join(
            f"controller-{index}=127.0.0.1:{port}:{port + 1}"
            for index, port in enumerate(ports[:controller_count])
        )
        self.controllers = [
            ServerProcess(
                executable,
                directory / f"controller-{index}",
                f"127.0.0.1:{port}",
                ["--peers", peers, *common_options],
            )
            for index, port in enumerate(ports[:controller_count])
        ]
        self.nodes: list[ServerProcess] = []
        for index, port in enumerate(ports[controller_count:]):
            address = f"127.0.0.1:{port}"
            options = ["--controllers", ",".join(peer.address for peer in self.controllers)]
            options += ["--client-address", address, "--peer-address", f"127.0.0.1:{port + 1}"]
            options += ["--http-address", f"127.0.0.1:{port + 2}", *common_options]
            self.nodes.append(
                ServerProcess(executable, directory / f"node-{index}", address, options)
            )
        self.processes = self.controllers + self.nodes

    def start_processes(self) -> None:
        for process in self.processes:
            process.start_process()


@contextlib.asynccontextmanager
async def start_client_process(
    command: list[str], security: ClientSecurity, stderr: int
) -> AsyncIterator[asyncio.subprocess.Process]:
    """Kills the process at the end of the block, unless it has exited."""
    pipe, environment = asyncio.subprocess.PIPE, os.environ | security.environment
    process = await asyncio.create_subprocess_exec(
        *command, stdin=pipe, stdout=pipe, stderr=stderr, env=environment, limit=1 << 20
    )
    try:
        yield process
    finally:
        if process.returncode is None:
            process.kill()
        await process.wait()


async def stop_processes(
    processes: list[ServerProcess], signal_number: signal.Signals = signal.SIGKILL
) -> None:
    for process in processes:
        process.send_signal(signal_number)
    for process in processes:
        await process.wait_for_exit()

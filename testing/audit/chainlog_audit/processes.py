"""The processes of a local cluster and of clients, and damage to data directories."""

import asyncio
import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from .network import LOOPBACK, Host
from .security import ClientSecurity


class ServerProcess:
    """`address` is empty without a port. Each start uses the present `executable`."""

    def __init__(
        self,
        executable: Path,
        directory: Path,
        address: str,
        arguments: list[str],
        host: Host = LOOPBACK,
    ) -> None:
        self.executable = executable
        self.name = directory.name
        self.address = address
        self.host = host
        self.data_directory = directory / "data"
        self.log_file = directory / "output.log"
        self._backup_directory = directory / "backup"
        self._arguments = arguments
        self._process: subprocess.Popen[bytes] | None = None
        directory.mkdir(parents=True)

    def start_process(self) -> None:
        if self._process is None:
            command = [*self.host.prefix, str(self.executable), *self._arguments]
            with self.log_file.open("ab") as output:
                self._process = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=output, stderr=output
                )

    def set_processors(self, processors: set[int]) -> None:
        """Confines the threads of the running process, and those that they start."""
        if self._process is not None:
            for task in Path(f"/proc/{self._process.pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(task.name), processors)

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


@contextlib.contextmanager
def suspend_processes(processes: list[ServerProcess]) -> Iterator[None]:
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)


async def run_command(command: list[str], security: ClientSecurity) -> tuple[int, str, str]:
    """Returns the exit status, standard output and standard error."""
    async with start_client_process(command, security, asyncio.subprocess.PIPE) as process:
        output, errors = await process.communicate(b"")
        return await process.wait(), output.decode(), errors.decode()


async def stop_processes(
    processes: list[ServerProcess], signal_number: signal.Signals = signal.SIGKILL
) -> None:
    for process in processes:
        process.send_signal(signal_number)
    for process in processes:
        await process.wait_for_exit()

"""The programs in `java/`, compiled against the libraries of an installation."""

import asyncio
import contextlib
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path

from .processes import start_client_process
from .security import ClientSecurity

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1] / "java"


class JavaDrivers:
    def __init__(self, executable: Path, output_directory: Path, security: ClientSecurity) -> None:
        self.executable = executable
        self.output_directory = output_directory
        self._security = security
        home, classes = executable.resolve().parents[1], output_directory / "classes"
        java_home = subprocess.check_output([home / "bin/find-jdk"], text=True).strip()
        class_path = ["-cp", f"{home}/lib/*:{classes}"]
        sources = SOURCE_DIRECTORY.glob("*.java")
        subprocess.run([f"{java_home}/bin/javac", *class_path, "-d", classes, *sources], check=True)
        self._command = [f"{java_home}/bin/java", "-Xmx256m", "-XX:+UseSerialGC", *class_path]
        self._command += ["-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED"]
        self._command.append("-Dstdout.encoding=UTF-8")

    @contextlib.asynccontextmanager
    async def start_driver(
        self, class_name: str, mode: str, *arguments: str, prefix: tuple[str, ...] = ()
    ) -> AsyncIterator[asyncio.subprocess.Process]:
        """`prefix` is a command that runs the JVM. Standard error goes to `MODE.log`."""
        command = [*prefix, *self._command, class_name, mode, *arguments]
        with (self.output_directory / f"{mode}.log").open("ab") as errors:
            async with start_client_process(command, self._security, errors.fileno()) as process:
                yield process

"""Runs scenarios against a tarball, each in its own process and network namespace."""

import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]


def unpack_tarball(tarball: Path, directory: Path) -> Path:
    """Returns the executable."""
    directory.mkdir()
    subprocess.run(["tar", "-xzf", tarball, "-C", directory, "--strip-components=1"], check=True)
    subprocess.run([directory / "bin/create-aot-cache"], check=True)
    return directory / "bin/chainlog"


def build_previous_release() -> Path:
    script = ROOT / "testing/system-tests/build-previous-release"
    return Path(subprocess.check_output([script], text=True).strip()) / "bin/chainlog"


def run_suite(
    executable: Path, names: list[str], directory: Path, seed: int, job_count: int
) -> bool:
    """Keeps each scenario's report, and the data of those that fail. Returns whether all pass."""
    options = ["--chainlog", str(executable), "--seed", str(seed)]
    if "upgrade" in names:
        options += ["--previous-chainlog", str(build_previous_release())]
    # The optimizing compiler of each restarted server would take most of the processors.
    environment = {"CHAINLOG_JAVA_OPTS": "-Xmx512m -XX:TieredStopAtLevel=1", **os.environ}

    def run_scenario(name: str) -> bool:
        command = ["unshare", "--net", sys.executable, "-B", "-m", "chainlog_audit", "scenario"]
        command += [name, *options, "--output-directory", str(directory / name)]
        report_file, start = directory / f"{name}.txt", time.monotonic()
        with report_file.open("w") as report:
            status = subprocess.call(command, stdout=report, stderr=report, env=environment)
        result = f"FAILED, see {report_file}" if status else "passed"
        print(f"{name}: {result} ({time.monotonic() - start:.0f} s)", flush=True)
        if not status:
            shutil.rmtree(directory / name)
        return not status

    with ThreadPoolExecutor(job_count) as executor:
        return all(list(executor.map(run_scenario, names)))

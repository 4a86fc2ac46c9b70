"""The command line of the audit. The exit status is 1 if any promise was violated."""

import argparse
import asyncio
import contextlib
import gc
import logging
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from .checker import check_history
from .faults import RECOVERY_TIMEOUT_S, FaultInjector
from .history import History, Violation
from .java_drivers import JavaDrivers
from .local_cluster import LocalCluster, Topology
from .network import LOOPBACK
from .planted import plant_violations
from .processes import stop_processes
from .scenarios import SCENARIOS
from .scenarios.base import ScenarioOptions
from .security import ClientSecurity, create_local_security
from .session import Session
from .suite import run_suite, unpack_tarball
from .workload import WorkloadOptions, record_history

MAX_PRINTED_VIOLATIONS = 5
PROCESSORS_PER_SCENARIO = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="testing/audit/run", description=__doc__)
    modes = parser.add_subparsers(dest="mode", required=True)
    local = modes.add_parser("local", help="start a cluster on loopback and inject faults")
    local.add_argument("--base-port", type=int, default=12100, help="the first of 27 ports")
    local.add_argument("--controllers", type=int, choices=[3, 5], default=3)
    local.add_argument("--scenario", action="append", default=[], help="only this one; repeatable")
    local.add_argument("--secure", action="store_true", help="use TLS and a credential")
    record = modes.add_parser("record", help="use a running cluster, with faults from outside")
    record.add_argument("--bootstrap", required=True, help="HOST:PORT[,...]")
    record.add_argument("--recovery-timeout", type=float, default=90, help="in seconds")
    record.add_argument("--ca-file", type=Path, help="the cluster's ca.crt; turns on TLS")
    record.add_argument("--credential-file", type=Path, help="with every action, topic and client")
    suite = modes.add_parser("suite", help="run the scenarios of deployments; needs root")
    suite.add_argument("names", nargs="*", help=f"default: all of {', '.join(SCENARIOS)}")
    suite.add_argument("--tarball", type=Path, help="instead of --chainlog")
    job_count = max(1, len(os.sched_getaffinity(0)) // PROCESSORS_PER_SCENARIO)
    suite.add_argument("--jobs", type=int, default=job_count, help="scenarios at a time")
    scenario = modes.add_parser("scenario", help="internal: one of them, in an empty namespace")
    scenario.add_argument("name", choices=SCENARIOS)
    scenario.add_argument("--previous-chainlog", type=Path)
    for mode in (local, record, suite, scenario):
        mode.add_argument("--seed", type=int, default=1)
        mode.add_argument("--chainlog", type=Path, help="bin/chainlog of an installation")
        mode.add_argument("--output-directory", type=Path, help="a new directory, which is kept")
    for mode in (local, record):
        mode.add_argument("--duration", type=float, default=220, help="of the faults, in seconds")
        mode.add_argument("--retention-age", type=float, default=0, help="of the topic, in seconds")
    arguments = parser.parse_args()
    if arguments.mode == "record" and bool(arguments.ca_file) != bool(arguments.credential_file):
        parser.error("--ca-file and --credential-file require each other")
    if arguments.mode == "suite" and (unknown_names := set(arguments.names) - set(SCENARIOS)):
        parser.error(f"unknown scenarios {sorted(unknown_names)}; expected {list(SCENARIOS)}")
    return arguments


def build_checkout() -> Path:
    script = Path(__file__).resolve().parents[3] / "bin/build-checkout"
    return Path(subprocess.check_output([script], text=True).strip()) / "bin/chainlog"


async def audit_local_cluster(arguments: argparse.Namespace, directory: Path) -> History:
    executable = arguments.chainlog or build_checkout()
    security, server_options = ClientSecurity(), []
    if arguments.secure:
        security = create_local_security(executable, directory / "member", [LOOPBACK.address])
        server_options = ["--security-dir", str(directory / "member")]
    topology = Topology(arguments.controllers, base_port=arguments.base_port)
    role_options = dict.fromkeys(("controller", "node"), server_options)
    cluster = LocalCluster(executable, directory, topology, role_options)
    drivers = JavaDrivers(executable, directory, security)
    session = Session([node.address for node in cluster.nodes], "audit", security)
    injector = FaultInjector(session, cluster, random.Random(arguments.seed))
    if unknown_names := set(arguments.scenario) - set(injector.scenarios):
        sys.exit(f"unknown --scenario {sorted(unknown_names)}; expected {list(injector.scenarios)}")
    try:
        cluster.start_processes()
        await record_history(
            session,
            WorkloadOptions(arguments.seed, drivers, arguments.retention_age),
            RECOVERY_TIMEOUT_S,
            lambda: injector.inject_faults(arguments.duration, arguments.scenario),
        )
    finally:
        await stop_processes(cluster.processes)
    return session.history


async def audit_running_cluster(arguments: argparse.Namespace, directory: Path) -> History:
    security = ClientSecurity(arguments.ca_file, arguments.credential_file)
    session = Session(arguments.bootstrap.split(","), f"audit-{time.time_ns()}", security)

    async def trim_until_answered() -> None:
        while not session.is_stopping and not await session.trim_log():
            await asyncio.sleep(0.5)

    async def trim_twice() -> None:
        for _ in range(2):
            await asyncio.sleep(arguments.duration / 3)
            session.start_task(trim_until_answered())
        await asyncio.sleep(arguments.duration / 3)

    drivers = JavaDrivers(arguments.chainlog, directory, security) if arguments.chainlog else None
    options = WorkloadOptions(arguments.seed, drivers, arguments.retention_age)
    await record_history(session, options, arguments.recovery_timeout, trim_twice)
    return session.history


async def audit_scenario(arguments: argparse.Namespace, directory: Path) -> History:
    options = ScenarioOptions(
        arguments.chainlog, arguments.previous_chainlog, directory, arguments.seed
    )
    with contextlib.ExitStack() as cleanup:
        scenario = SCENARIOS[arguments.name](options, cleanup)
        await scenario.run_scenario()
    evidence = scenario.count_evidence()
    print("evidence:", evidence)
    for description in (description for description, count in evidence.items() if not count):
        scenario.session.record_failure("evidence", f"no {description}")
    return scenario.history


def check_planted_violations(history: History) -> list[Violation]:
    results = plant_violations(history)
    print("planted violations reported:", sum(results.values()), "of", len(results))
    missed_names = (name for name, is_reported in results.items() if not is_reported)
    return [Violation("checker", f"the planted {name} was not reported") for name in missed_names]


def print_report(history: History, violations: list[Violation]) -> None:
    printed_counts: Counter[str] = Counter()
    for promise, message in violations:
        printed_counts[promise] += 1
        if printed_counts[promise] <= MAX_PRINTED_VIOLATIONS:
            print(f"VIOLATION {promise}: {message}")
    print("append attempts:", dict(Counter(append.outcome for append in history.appends)))
    events = (
        f"{sequence.client_id.rstrip('-0123456789')} {event.outcome}"
        for sequence in history.sequences
        for event in sequence.events
    )
    print("library events:", dict(Counter(events)))
    print("checkpoint calls:", dict(Counter(call.outcome for call in history.checkpoint_calls)))
    print("queries:", dict(Counter(query.kind for query in history.queries)))
    print("entries read:", sum(len(read.entries) for read in history.reads))
    print("of them by HTTP follow:", sum(read.node.endswith(" follow") for read in history.reads))
    print("final offsets:", {replica.log: replica[2:] for replica in history.replicas})
    print("epochs seen:", len(history.heads))
    print("stop notices:", len(history.stop_notices))
    print("scenarios:", sum(not name.startswith(" ") for _, name in history.faults))
    print("violations:", len(violations), dict(printed_counts))


def run_audit() -> int:
    arguments = parse_arguments()
    directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="chainlog-audit-"))
    directory.mkdir(parents=True, exist_ok=True)
    if arguments.mode == "suite":
        executable = arguments.chainlog
        if arguments.tarball:
            executable = unpack_tarball(arguments.tarball, directory / "installation")
        names, executable = arguments.names or list(SCENARIOS), executable or build_checkout()
        return 0 if run_suite(executable, names, directory, arguments.seed, arguments.jobs) else 1
    # The history only grows, and a full collection of it would pause every client.
    gc.disable()
    # A TLS transport warns of each write after its peer was killed.
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    modes = {"local": audit_local_cluster, "record": audit_running_cluster}
    history = asyncio.run(modes.get(arguments.mode, audit_scenario)(arguments, directory))
    violations = check_history(history) or check_planted_violations(history)
    print_report(history, violations)
    if violations:
        history.write_file(directory / "history.jsonl.gz")
        print(f"The history is in {directory}")
    elif arguments.output_directory is None:
        shutil.rmtree(directory)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(run_audit())

"""Checks in a trace of system calls that a disk queue syncs each event before it confirms it.

A kill keeps unsynced writes, so the log alone would not show a missing sync.
"""

import re
from collections.abc import Iterator

from .history import SystemCall

SYNC_CALLS = ("fsync", "fdatasync")
TRACE_OPTIONS = ["-f", "-y", "-qq", "--seccomp-bpf", "-s", "1000000", "-e", "signal=none"]
TRACE_OPTIONS += ["-e", "trace=write,pwrite64,writev,fsync,fdatasync"]

_CALL_START = re.compile(r"(\d+) +(\w+)\((\d+)<([^>]*)>")
_PAYLOAD = re.compile(r"event-\d{7}")
_RESULT = re.compile(r"\) += \d+$")


def parse_trace(text: str) -> list[SystemCall]:
    """Returns the calls on files and standard output. One that did not succeed has no end."""
    calls: list[SystemCall] = []
    last_calls: dict[str, SystemCall] = {}
    for index, line in enumerate(text.splitlines()):
        if match := _CALL_START.match(line):
            thread, name, descriptor, path = match.groups()
            call = SystemCall(name, path, descriptor == "1", _PAYLOAD.findall(line), index)
            last_calls[thread] = call
            if call.is_output or path.startswith("/"):
                calls.append(call)
        if _RESULT.search(line) and (ended_call := last_calls.pop(line.split()[0], None)):
            ended_call.end_index = index
    return calls


def check_syncs(calls: list[SystemCall]) -> Iterator[str]:
    syncs = [call for call in calls if call.name in SYNC_CALLS]
    synced_indexes: dict[str, float] = {}
    for call in calls:
        if call.is_output:
            for payload in call.payloads:
                if synced_indexes.get(payload, float("inf")) > call.start_index:
                    yield f"{payload} was confirmed at line {call.start_index} before its sync"
        elif call.payloads:
            later_syncs = (
                s for s in syncs if s.path == call.path and s.start_index > call.end_index
            )
            end_index = min((sync.end_index for sync in later_syncs), default=float("inf"))
            for payload in call.payloads:
                synced_indexes[payload] = min(end_index, synced_indexes.get(payload, end_index))

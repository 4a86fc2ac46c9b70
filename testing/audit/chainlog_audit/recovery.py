"""The one wait for an operator that the audit's faults may cause."""

import re
from typing import Any


class ChainHistory:
    """The members of each epoch. One status has only recent changes, and no fenced members."""

    def __init__(self) -> None:
        self._members: dict[tuple[str, int, int], set[str]] = {}

    def record_status(self, status: dict[str, Any]) -> None:
        for log in status["logs"]:
            members = {member["node"] for member in log["members"]}
            self._members[log["topic"], log["log"], log["epoch"]] = members
        for change in status["changes"]:
            self._members[change["topic"], change["log"], change["epoch"]] = set(change["members"])

    def is_sole_survivor_waiting(self, log: dict[str, Any], damaged_node: str) -> bool:
        """An epoch with two intact disks must resume without the directory of `damaged_node`."""
        match = re.match(r"epoch (\d+) is not covered", log["wait_reason"])
        if not match or f"start {damaged_node} on the earlier data" not in log["resolution"]:
            return False
        members = self._members.get((log["topic"], log["log"], int(match[1])), set())
        return damaged_node in members and len(members) == 2

    def awaits_resumption(self, log: dict[str, Any], damaged_node: str) -> bool:
        """The same survivor then waits for the statement that its disk is current."""
        match = re.match(
            r"only the restarted disk of (\S+) is left of epoch (\d+)", log["wait_reason"]
        )
        if not match or match[1] == damaged_node:
            return False
        members = self._members.get((log["topic"], log["log"], int(match[2])), set())
        return members == {match[1], damaged_node}

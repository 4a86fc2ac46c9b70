"""The one wait for an operator that the audit's faults may cause."""

import re
from typing import Any


def find_awaited_directories(status: dict[str, Any], damaged_nodes: set[str]) -> set[str]:
    """Returns the damaged nodes whose earlier directory a restarted sole survivor waits for.

    An epoch with two intact disks must resume by itself, so its wait is not ended.
    """
    members_by_epoch = {
        (change["topic"], change["log"], change["epoch"]): change["members"]
        for change in status["changes"]
    }
    awaited_nodes: set[str] = set()
    for log in status["logs"]:
        if match := re.match(r"epoch (\d+) is not covered", log["wait_reason"]):
            # `changes` has neither old epochs nor a log's first one.
            members = members_by_epoch.get(
                (log["topic"], log["log"], int(match[1])),
                [member["node"] for member in log["members"]],
            )
            if len(set(members) - damaged_nodes) == 1:
                awaited_nodes.update(
                    node
                    for node in damaged_nodes
                    if f"start {node} on the earlier data directory" in log["resolution"]
                )
    return awaited_nodes

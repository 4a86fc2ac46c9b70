"""A rolling upgrade from the previous release, a rollback, and a finalized second upgrade."""

import asyncio
import signal
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from ..processes import ServerProcess, stop_processes
from .base import Faults, Scenario, ScenarioError, ScenarioOptions

CLUSTER_VERSION = 5


class UpgradeScenario(Scenario):
    is_secure = True
    has_fencing = False
    _finalization_count = 0

    def __init__(self, options: ScenarioOptions, cleanup: ExitStack) -> None:
        super().__init__(options, cleanup)
        assert options.previous_executable
        self._previous_executable = options.previous_executable
        for process in self.cluster.processes:
            process.executable = options.previous_executable

    def list_faults(self) -> Faults:
        new, old = self.options.executable, self._previous_executable
        nodes, controllers = self.cluster.nodes, self.cluster.controllers
        groups = [[*pair] for pair in zip(nodes, controllers, strict=False)] + [nodes[-1:]]
        return [
            *self._list_restarts(groups[:2], new),
            *self.select_faults("kill_head", "pause_processes", "trim_log", "wipe_head"),
            ("finalize_too_early", self._finalize_too_early),
            *self._list_restarts(groups[2:], new),
            *self.select_faults("wipe_head", "trim_log"),
            *self._list_restarts(groups, old),
            *self.select_faults("kill_head"),
            *self._list_restarts(groups[::-1], new),
            ("finalize_and_kill_head", self._finalize_and_kill_head),
            ("start_previous_release", self._start_previous_release),
            *self.select_faults("trim_log", "kill_all_processes"),
        ]

    def count_evidence(self) -> dict[str, int]:
        return super().count_evidence() | {"finalizations": self._finalization_count}

    def _list_restarts(self, groups: list[list[ServerProcess]], executable: Path) -> Faults:
        action = "upgrade" if executable == self.options.executable else "roll_back"
        return [
            (f"{action} {group[0].name}", partial(self._restart_processes, group, executable))
            for group in groups
        ]

    async def _restart_processes(self, processes: list[ServerProcess], executable: Path) -> None:
        """A crash leaves the other release a directory that it must recover."""
        await stop_processes(processes, self.generator.choice([signal.SIGTERM, signal.SIGKILL]))
        for process in processes:
            process.executable = executable
            process.start_process()
        await self.injector.wait_until_started()
        await self.session.wait_for_status(
            lambda status: all(controller["up"] for controller in status["controllers"])
        )

    async def _finalize_too_early(self) -> None:
        answer = await self.session.send_admin_request(type="FinalizeUpgrade", preview=False)
        if answer and answer.get("applied"):
            raise ScenarioError(f"finalized while servers run the previous release: {answer}")

    async def _finalize_and_kill_head(self) -> None:
        """The paused node learns of the new version after its peers have begun to use it."""
        await self.session.wait_for_status(
            lambda status: all(
                server["latest_version"] == CLUSTER_VERSION
                for server in status["nodes"] + status["controllers"]
            )
        )
        pause = self.injector.pause_process(self.generator.choice(self.cluster.nodes), 1)
        await asyncio.gather(
            pause, self.session.apply_change(type="FinalizeUpgrade", preview=False)
        )
        await stop_processes([self.injector.choose_head()])
        await self.session.wait_for_status(lambda s: s["cluster_version"] == CLUSTER_VERSION)
        self._finalization_count += 1

    async def _start_previous_release(self) -> None:
        node = self.injector.choose_head()
        await stop_processes([node])
        node.executable = self._previous_executable
        node.start_process()
        await self.wait_for_result(node.wait_for_exit(), 45, "the exit of the previous release")
        node.executable = self.options.executable

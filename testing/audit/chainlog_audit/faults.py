"""Fault scenarios. Each starts on whole chains and stays inside the documented fault model."""

import asyncio
import random
import signal
import time
from collections.abc import Awaitable, Callable
from functools import partial

from .history import Outage
from .local_cluster import LocalCluster
from .processes import ServerProcess, stop_processes
from .session import LOG_COUNT, Session

RECOVERY_TIMEOUT_S = 45
# The documented 3 s, plus the clock tolerance and the delivery of the signals.
CONTROLLER_LEASE_S = 3.2
# A replica becomes idle after 2 s without a request.
IDLE_DELAY_S = 3.5
DAMAGE_KINDS = ("wipe", "roll_back", "delete_files", "corrupt_files")


Fault = Callable[[], Awaitable[None]]


class FaultInjector:
    def __init__(self, session: Session, cluster: LocalCluster, generator: random.Random) -> None:
        self._session = session
        self._cluster = cluster
        self._generator = generator
        nodes, controllers = cluster.nodes, cluster.controllers
        self.scenarios: dict[str, Fault] = {
            "kill_head": partial(self._stop_head, signal.SIGKILL),
            "terminate_head": partial(self._stop_head, signal.SIGTERM),
            "pause_processes": self._pause_processes,
            "terminate_head_and_controller": self._terminate_head_and_controller,
            "slow_down_node": self._slow_down_node,
            "kill_idle_head": partial(self._interrupt_idle_head, signal.SIGKILL),
            "pause_idle_head": partial(self._interrupt_idle_head, signal.SIGSTOP),
            "lose_majority_while_idle": self._lose_majority_while_idle,
            "overlap_faults": self._overlap_faults,
            "kill_all_controllers": partial(stop_processes, controllers),
            "kill_all_processes": partial(stop_processes, cluster.processes),
            "lose_controller_majority": self._lose_controller_majority,
            "leave_one_node": self._leave_one_node,
            "wipe_two_nodes": self._wipe_two_nodes,
            "corrupt_running_node": self._corrupt_running_node,
            "trim_log": self._trim_log,
            "drain_node": self._drain_node,
            "damage_controller": partial(self._damage_controller, []),
            "damage_controller_and_kill_all": partial(self._damage_controller, controllers),
        }
        for kind in DAMAGE_KINDS:
            self.scenarios[f"{kind}_head"] = partial(self._damage_head, kind, [])
            self.scenarios[f"{kind}_head_and_kill_all"] = partial(self._damage_head, kind, nodes)

    async def inject_faults(self, duration_s: float, names: list[str]) -> None:
        """Runs the scenarios `names`, or all, in shuffled rounds until one fails to recover."""
        deadline = time.monotonic() + duration_s
        remaining_names: list[str] = []
        while time.monotonic() < deadline:
            if not remaining_names:
                remaining_names = list(names or self.scenarios)
                self._generator.shuffle(remaining_names)
            name = remaining_names.pop()
            if not await self.inject_fault(name, self.scenarios[name]):
                return
        await self.wait_until_started()

    async def inject_fault(self, name: str, fault: Fault) -> bool:
        """Restarts the stopped processes afterwards, and returns whether the cluster recovers."""
        self.record_fault(name)
        await fault()
        self._cluster.start_processes()
        is_whole = await self._session.wait_until_whole(RECOVERY_TIMEOUT_S, name)
        return self._check_processes(name) and is_whole

    async def wait_until_started(self) -> None:
        """Chains become whole without a spare or a controller that hangs at its start."""
        for process in self._cluster.processes:
            if process.address and not await process.wait_until_listening(RECOVERY_TIMEOUT_S):
                self._session.record_failure("recovery", f"{process.name} has not started")

    def _check_processes(self, cause: str) -> bool:
        exited = [p for p in self._cluster.processes if p.get_exit_status() is not None]
        for process in exited:
            last_lines = process.log_file.read_text(errors="replace").splitlines()[-3:]
            message = f"{process.name} exited by itself after {cause}: {last_lines}"
            self._session.record_failure("recovery", message)
        return not exited

    def record_fault(self, description: str) -> None:
        self._session.history.faults.append((time.monotonic(), description))
        print(time.strftime("%H:%M:%S"), description, flush=True)

    async def sleep_up_to(self, duration_s: float) -> None:
        await asyncio.sleep(self._generator.uniform(0, duration_s))

    def choose_head(self) -> ServerProcess:
        address = self._session.get_head(self._generator.randrange(LOG_COUNT))
        nodes = self._cluster.nodes
        return next((node for node in nodes if node.address == address), nodes[0])

    async def _stop_head(self, signal_number: signal.Signals) -> None:
        await stop_processes([self.choose_head()], signal_number)
        await self.sleep_up_to(2)

    async def pause_process(self, process: ServerProcess, max_duration_s: float) -> None:
        process.send_signal(signal.SIGSTOP)
        await self.sleep_up_to(max_duration_s)
        process.send_signal(signal.SIGCONT)

    async def _pause_processes(self) -> None:
        for _ in range(5):
            victims = {self.choose_head(), self._generator.choice(self._cluster.processes)}
            await asyncio.gather(*(self.pause_process(victim, 1) for victim in victims))
            await self.sleep_up_to(0.3)

    async def _terminate_head_and_controller(self) -> None:
        victims = [self.choose_head(), self._generator.choice(self._cluster.controllers)]
        await stop_processes(victims, signal.SIGTERM)

    async def _slow_down_node(self) -> None:
        """Each pause is shorter than the silence timeout, so the node answers its heartbeats."""
        victim = self._generator.choice(self._cluster.nodes)
        deadline = time.monotonic() + 12
        while time.monotonic() < deadline:
            await self.pause_process(victim, 0.06)
            await asyncio.sleep(0.005)

    @staticmethod
    def _suspend_clients(duration_s: float) -> None:
        """Blocks the event loop, on which every recorded client runs."""
        time.sleep(duration_s)

    async def _interrupt_idle_head(self, signal_number: signal.Signals) -> None:
        victim = self.choose_head()
        self._suspend_clients(IDLE_DELAY_S)
        victim.send_signal(signal_number)
        self._suspend_clients(self._generator.uniform(0, 1))
        await self.sleep_up_to(1)
        if signal_number == signal.SIGKILL:
            await victim.wait_for_exit()
        else:
            victim.send_signal(signal.SIGCONT)

    async def _overlap_faults(self) -> None:
        """Kills and pauses processes without waiting for the previous reconfiguration."""
        for _ in range(12):
            victim = self._generator.choice([self.choose_head(), *self._cluster.processes])
            if self._generator.randrange(2):
                await stop_processes([victim])
                victim.start_process()
            else:
                await self.pause_process(victim, 0.4)
            await self.sleep_up_to(0.5)

    async def record_outage(self, duration_s: float, reason: str) -> None:
        start = time.monotonic()
        await asyncio.sleep(duration_s)
        self._session.history.outages.append(Outage(start, time.monotonic(), reason))

    async def _kill_controller_majority(self) -> None:
        controllers = self._cluster.controllers
        await stop_processes(self._generator.sample(controllers, len(controllers) // 2 + 1))

    async def _lose_majority_while_idle(self) -> None:
        self._suspend_clients(IDLE_DELAY_S)
        await self._kill_controller_majority()
        self._suspend_clients(CONTROLLER_LEASE_S)
        await self.record_outage(1, "no controller majority while idle")

    async def _lose_controller_majority(self) -> None:
        await self._kill_controller_majority()
        await asyncio.sleep(CONTROLLER_LEASE_S)
        await self.record_outage(1, "no controller majority")

    async def _leave_one_node(self) -> None:
        survivor = self.choose_head()
        await stop_processes([node for node in self._cluster.nodes if node is not survivor])
        await self.record_outage(1.5, "one node")

    async def _wipe_two_nodes(self) -> None:
        victims = self._generator.sample(self._cluster.nodes, 2)
        await stop_processes(victims)
        status = await self._session.fetch_status()
        names = {victim.name for victim in victims}
        # A chain that had just lost its third member would have no survivor, which P1 excludes.
        if status and all(
            any(m["node"] not in names and m["state"] == "SERVING" for m in log["members"])
            for log in status["logs"]
        ):
            for victim in victims:
                victim.wipe_directory()
            self.record_fault(f"  wiped {sorted(names)}")

    async def _corrupt_running_node(self) -> None:
        victim = self.choose_head()
        self.record_fault(f"  {victim.name} {victim.corrupt_files(self._generator)}")
        await asyncio.sleep(2)

    async def _trim_log(self) -> None:
        await self._session.trim_log()
        await self.sleep_up_to(0.5)
        await stop_processes([self.choose_head()])

    async def _drain_node(self) -> None:
        """Kills a head while replicas move, and leaves further moves to the next scenario."""
        node = self.choose_head().name
        await self._session.send_admin_request(type="DrainNode", node=node, preview=False)
        await self.sleep_up_to(2)
        await self._stop_head(signal.SIGKILL)
        self._cluster.start_processes()
        while not await self._session.send_admin_request(type="UndrainNode", node=node):
            await asyncio.sleep(0.1)
        await self._session.wait_until_whole(RECOVERY_TIMEOUT_S, "drain_node")
        await self._session.send_admin_request(type="Rebalance", preview=False)

    async def _damage_head(self, kind: str, other_victims: list[ServerProcess]) -> None:
        await self._damage_directory(self.choose_head(), kind, other_victims)

    async def _damage_controller(self, other_victims: list[ServerProcess]) -> None:
        victim = self._generator.choice(self._cluster.controllers)
        await self._damage_directory(victim, self._generator.choice(DAMAGE_KINDS), other_victims)
        # A reconfiguration needs a leader, and the wait lets the controller catch up.
        self._cluster.start_processes()
        await stop_processes([self.choose_head()])
        await asyncio.sleep(3)

    async def _damage_directory(
        self, victim: ServerProcess, kind: str, other_victims: list[ServerProcess]
    ) -> None:
        if kind == "roll_back":
            await victim.create_backup()
            await self.sleep_up_to(2)
        await stop_processes([victim, *other_victims])
        details: list[str] = []
        match kind:
            case "wipe":
                victim.wipe_directory()
            case "roll_back":
                victim.restore_backup()
            case "delete_files":
                details = victim.delete_files(self._generator)
            case "corrupt_files":
                details = victim.corrupt_files(self._generator)
        self.record_fault(f"  {victim.name} {kind} {details}")
        self._session.damaged_nodes.add(victim.name)
        # The damaged process starts first, which gives it a chance to decide alone.
        victim.start_process()
        await self.sleep_up_to(2)

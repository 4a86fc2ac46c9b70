"""All nodes return from backups, and an operator gives up the entries that those lack."""

import asyncio

from ..processes import stop_processes
from ..session import JsonObject, Session
from .base import Faults, ScenarioError
from .gaps import GapScenario


class LossScenario(GapScenario):
    def list_faults(self) -> Faults:
        return [
            *self.select_faults("kill_head", "pause_processes"),
            ("back_up_nodes", self._back_up_nodes),
            *self.select_faults("kill_head", "pause_processes"),
        ]

    async def _back_up_nodes(self) -> None:
        self._kept_offsets = list(self.session.end_offsets)
        await asyncio.gather(*(node.create_backup() for node in self.cluster.nodes))

    async def finish_history(self) -> None:
        nodes = self.cluster.nodes
        self.injector.record_fault("roll_back_nodes")
        await stop_processes(nodes)
        for node in nodes:
            node.restore_backup()
        self.cluster.start_processes()
        await self.injector.wait_until_started()
        session = await self.create_session()
        while not (status := await session.wait_for_status())["whole"]:
            for log in status["logs"]:
                if "accept-data-loss" in log["resolution"]:
                    await self._accept_loss(session, log)
            await asyncio.sleep(1)
        await self.retry_appends(session)
        await self.record_logs(session, self._kept_offsets)

        self.injector.record_fault("restart_nodes_and_wipe_one")
        await stop_processes(nodes)
        self.cluster.start_processes()
        await self.retry_appends(session)
        await self._wipe_head(session)
        await self.retry_appends(session)
        await self.record_logs(session, self._kept_offsets)
        await self._trim_inside_gap(session)
        for log in session.routes:
            await self.run_chainlog("log", "compare", "--topic", session.topic, "--log", str(log))

    async def _trim_inside_gap(self, session: Session) -> None:
        offset = self.session.end_offsets[0] + 1
        expected_rows = [row for row in (await self.read_logs())[0] if row["offset"] >= offset]
        await session.apply_change(
            type="TrimLog", topic=session.topic, log=0, offset=offset, preview=False
        )
        await self._wipe_head(session)
        if (rows := (await self.read_logs())[0]) != expected_rows:
            raise ScenarioError(
                f"after a trim to {offset=}: {len(rows)} of {len(expected_rows)} rows"
            )

    async def _wipe_head(self, session: Session) -> None:
        """Returns once the gaps have been copied to another node, or to the same one."""
        await session.wait_for_status(lambda status: status["whole"])
        head = next(node for node in self.cluster.nodes if node.address == session.get_head(0))
        epoch = session.routes[0].epoch
        await stop_processes([head])
        head.wipe_directory()
        head.start_process()
        await session.wait_for_status(lambda _: session.routes[0].epoch > epoch)
        await session.wait_for_status(lambda status: status["whole"])

    async def _accept_loss(self, session: Session, log: JsonObject) -> None:
        request = {"type": "AcceptDataLoss", "topic": log["topic"], "log": log["log"]}
        request |= {"min_resume_offset": 0, "max_lost_entries": 1 << 62}
        if revision := await session.send_admin_request(type="GetRevision"):
            await session.send_admin_request(**request, preview=True)
            answer = await session.send_admin_request(
                **request, preview=False, preview_revision=revision["revision"]
            )
            self.injector.record_fault(f"  {log['topic']}/{log['log']}: {answer}")

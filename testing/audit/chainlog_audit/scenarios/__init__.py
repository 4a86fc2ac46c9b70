"""Deployments with their own clients and faults. Each runs in a private network namespace."""

from .archive import ArchiveScenario
from .base import Scenario
from .client_ids import ClientIdScenario
from .compaction import CompactionScenario
from .devices import DeviceScenario, ForwardedDeviceScenario
from .gateways import GatewayScenario
from .loss import LossScenario
from .nodes import NetworkScenario, ProcessScenario, StarvationScenario
from .queue import QueueScenario
from .sites import SiteScenario
from .trims import TrimScenario
from .upgrade import UpgradeScenario

# The longest come first, so that parallel runs end together.
SCENARIOS: dict[str, type[Scenario]] = {
    "processes": ProcessScenario,
    "sites": SiteScenario,
    "archive": ArchiveScenario,
    "upgrade": UpgradeScenario,
    "gateways": GatewayScenario,
    "client-ids": ClientIdScenario,
    "network": NetworkScenario,
    "trims": TrimScenario,
    "compaction": CompactionScenario,
    "starvation": StarvationScenario,
    "forwarded-devices": ForwardedDeviceScenario,
    "devices": DeviceScenario,
    "loss": LossScenario,
    "queue": QueueScenario,
}

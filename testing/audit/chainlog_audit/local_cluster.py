"""The servers of a cluster on this machine."""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from .network import LOOPBACK, Host
from .processes import ServerProcess


class Topology(NamedTuple):
    """The servers of each role are assigned to `sites` in turn."""

    controller_count: int = 3
    node_count: int = 4
    gateway_count: int = 0
    sites: tuple[str, ...] = ()
    has_kafka: bool = False
    base_port: int = 12100


class LocalCluster:
    """Each server has three consecutive ports, the controllers first. The Kafka ports follow.

    `options` has further arguments by role. `locate_host` gets a server's site, or else its name.
    """

    def __init__(
        self,
        executable: Path,
        directory: Path,
        topology: Topology,
        options: dict[str, list[str]],
        locate_host: Callable[[str], Host] = lambda _: LOOPBACK,
    ) -> None:
        counts = {
            "controller": topology.controller_count,
            "node": topology.node_count,
            "gateway": topology.gateway_count,
        }
        roles = {f"{role}-{index}": role for role in counts for index in range(counts[role])}
        self.sites = {
            name: topology.sites[int(name.split("-")[1]) % len(topology.sites)]
            for name in (roles if topology.sites else [])
        }
        hosts = {name: locate_host(self.sites.get(name, name)) for name in roles}
        ports = {name: topology.base_port + 3 * index for index, name in enumerate(roles)}
        addresses = {name: f"{hosts[name].address}:{ports[name]}" for name in roles}
        controllers = [name for name in roles if roles[name] == "controller"]
        peers = ",".join(f"{name}={addresses[name]}:{ports[name] + 1}" for name in controllers)

        self.processes: list[ServerProcess] = []
        # Of the gateways if there are any, because they are then the only brokers.
        self.kafka_addresses: list[str] = []
        for index, (name, role) in enumerate(roles.items()):
            host, port = hosts[name], ports[name]
            arguments = [role, "run", "--id", name, *options.get(role, [])]
            if role != "gateway":
                arguments += ["--data-dir", str(directory / name / "data")]
            if name in self.sites:
                arguments += ["--site", self.sites[name]]
            if role == "controller":
                arguments += ["--peers", peers]
            else:
                arguments += ["--controllers", ",".join(map(addresses.__getitem__, controllers))]
                for port_index, kind in enumerate(("client", "peer", "http")):
                    arguments += [f"--{kind}-address", f"{host.address}:{port + port_index}"]
            if topology.has_kafka and role == ("gateway" if counts["gateway"] else "node"):
                kafka_port = topology.base_port + 3 * len(roles) + index
                self.kafka_addresses.append(f"{host.address}:{kafka_port}")
                arguments += ["--kafka-address", self.kafka_addresses[-1]]
            self.processes.append(
                ServerProcess(executable, directory / name, addresses[name], arguments, host)
            )
        self.controllers, self.nodes, self.gateways = (
            [process for process in self.processes if roles[process.name] == role]
            for role in counts
        )

    def start_processes(self) -> None:
        for process in self.processes:
            process.start_process()

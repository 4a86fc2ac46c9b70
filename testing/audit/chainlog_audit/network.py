"""Hosts in network namespaces, on a bridge in the caller's own private namespace."""

import subprocess
from contextlib import ExitStack
from dataclasses import dataclass

UNUSED_MAC_ADDRESS = "02:00:00:00:00:ff"


@dataclass(frozen=True)
class Host:
    index: int
    # The command prefix that runs a program on this host.
    prefix: tuple[str, ...]

    @property
    def address(self) -> str:
        return "127.0.0.1" if self is LOOPBACK else f"192.0.2.{self.index + 1}"

    def run_ip(self, arguments: str) -> None:
        subprocess.run([*self.prefix, "ip", *arguments.split()], check=True)

    def set_link(self, destination: "Host", is_up: bool) -> None:
        """Drops silently what this host sends to `destination`, or stops dropping it."""
        target = f"{destination.address} dev eth0"
        self.run_ip(
            f"neighbour del {target}"
            if is_up
            else f"neighbour replace {target} lladdr {UNUSED_MAC_ADDRESS} nud permanent"
        )


LOOPBACK = Host(-1, ())


def create_bridge() -> Host:
    """Returns the host of the calling process."""
    host = Host(0, ())
    host.run_ip("link add eth0 type bridge")
    configure_interfaces(host)
    return host


def create_host(bridge: Host, index: int, cleanup: ExitStack) -> Host:
    """The namespace lasts as long as a process that waits for the end of its input."""
    command = ["unshare", "--net", "sh", "-c", "echo && read line"]
    owner = cleanup.enter_context(
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    )
    assert owner.stdout is not None
    owner.stdout.readline()
    bridge.run_ip(f"link add port{index} master eth0 up type veth peer name eth0 netns {owner.pid}")
    host = Host(index, ("nsenter", f"--net=/proc/{owner.pid}/ns/net"))
    configure_interfaces(host)
    return host


def configure_interfaces(host: Host) -> None:
    host.run_ip(f"address add {host.address}/24 dev eth0")
    host.run_ip(f"link set eth0 address 02:00:00:00:00:{host.index + 1:02x} up")
    host.run_ip("link set lo up")

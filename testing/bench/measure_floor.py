#!/usr/bin/env python3
"""Measures the floor of an append's latency: its network hops plus one sync, without chainlog.

A 1 KiB message goes from the client through a head, a middle and a tail, back to the head and to
the client. Only the tail syncs, because the members of a real chain sync in parallel.
The servers have no authentication, so bind them only to a test network.
"""

import argparse
import json
import mmap
import os
import socket
import tempfile
import time
from pathlib import Path

MESSAGE_BYTES = 1024
PAGE_BYTES = 4096
PAGE_COUNT = 256
INTERVAL_S = 0.01
CONNECT_TIMEOUT_S = 60


def parse_address(text: str) -> tuple[str, int]:
    host, port = text.rsplit(":", 1)
    return host, int(port)


def disable_coalescing(connection: socket.socket) -> socket.socket:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def open_connection(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_S
    while True:
        try:
            return disable_coalescing(socket.create_connection(address))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def receive_message(connection: socket.socket) -> bytes:
    """Returns an empty message once the peer has closed the connection."""
    return connection.recv(MESSAGE_BYTES, socket.MSG_WAITALL)


def run_head(arguments: argparse.Namespace) -> None:
    listener = socket.create_server(arguments.listen)
    middle = open_connection(arguments.next)
    tail = disable_coalescing(listener.accept()[0])
    client = disable_coalescing(socket.create_server(arguments.client_listen).accept()[0])
    while message := receive_message(client):
        middle.sendall(message)
        client.sendall(receive_message(tail))


def run_follower(arguments: argparse.Namespace) -> None:
    previous = disable_coalescing(socket.create_server(arguments.listen).accept()[0])
    successor = open_connection(arguments.next)
    descriptor = create_synced_file(arguments.directory) if arguments.role == "tail" else None
    page = mmap.mmap(-1, PAGE_BYTES)
    message_count = 0
    while message := receive_message(previous):
        if descriptor is not None:
            os.pwrite(descriptor, page, message_count % PAGE_COUNT * PAGE_BYTES)
            os.fdatasync(descriptor)
        successor.sendall(message)
        message_count += 1


def create_synced_file(directory: Path) -> int:
    """Writes every page first, so that a later sync changes no metadata."""
    with tempfile.NamedTemporaryFile(dir=directory) as file:
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT)
    os.write(descriptor, mmap.mmap(-1, PAGE_BYTES * PAGE_COUNT))
    os.fsync(descriptor)
    return descriptor


def run_client(arguments: argparse.Namespace) -> None:
    head = open_connection(arguments.head)
    latencies_ms = []
    deadline = time.monotonic() + arguments.duration
    while (start := time.monotonic()) < deadline:
        head.sendall(bytes(MESSAGE_BYTES))
        if not receive_message(head):
            raise ConnectionError(f"the head at {arguments.head} closed the connection")
        latencies_ms.append((time.monotonic() - start) * 1000)
        time.sleep(INTERVAL_S)
    latencies_ms.sort()
    count = len(latencies_ms)
    indexes = {"p50_ms": count // 2, "p99_ms": count * 99 // 100, "max_ms": count - 1}
    percentiles = {name: round(latencies_ms[index], 2) for name, index in indexes.items()}
    print(json.dumps({"count": count, **percentiles}))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    roles = parser.add_subparsers(dest="role", required=True)
    head, middle, tail, client = map(roles.add_parser, ["head", "middle", "tail", "client"])
    for server in (head, middle, tail):
        server.add_argument("--listen", type=parse_address, required=True, help="HOST:PORT")
        server.add_argument("--next", type=parse_address, required=True, help="the next --listen")
        server.set_defaults(run=run_head if server is head else run_follower)
    head.add_argument("--client-listen", type=parse_address, required=True, help="HOST:PORT")
    tail.add_argument("--directory", type=Path, required=True, help="on the disk to measure")
    client.add_argument("--head", type=parse_address, required=True, help="its --client-listen")
    client.add_argument("--duration", type=float, default=30, help="in seconds")
    client.set_defaults(run=run_client)
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    parsed_arguments.run(parsed_arguments)

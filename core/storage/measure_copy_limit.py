#!/usr/bin/env python3
"""Measures the disk and network limits of a copy, without chainlog. Prints MB/s for each second.

`disk` reads one file and writes and syncs others on the same disk, with direct I/O. `send` and
`receive` measure TCP. The receiver has no authentication, so bind it only to a test network.
"""

import argparse
import itertools
import mmap
import os
import socket
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

BLOCK_BYTES = 2 << 20
SOURCE_BLOCK_COUNT = 128
BLOCKS_PER_SYNC = 16
DISK_THREAD_COUNT = 4


def parse_address(text: str) -> tuple[str, int]:
    host, port = text.rsplit(":", 1)
    return host, int(port)


def allocate_block() -> mmap.mmap:
    """Returns an aligned, incompressible buffer, in a huge page if the kernel has one."""
    block = mmap.mmap(-1, BLOCK_BYTES, flags=mmap.MAP_PRIVATE)
    block.madvise(mmap.MADV_HUGEPAGE)
    block.write(os.urandom(BLOCK_BYTES))
    return block


def open_temporary_file(directory: str) -> int:
    with tempfile.NamedTemporaryFile(dir=directory) as file:
        return os.open(file.name, os.O_RDWR | os.O_DIRECT)


def create_source_file(directory: str) -> int:
    source = open_temporary_file(directory)
    block = allocate_block()
    for _ in range(SOURCE_BLOCK_COUNT):
        os.write(source, block)
    os.fdatasync(source)
    return source


def copy_blocks(source: int, directory: str) -> Iterator[int]:
    target = open_temporary_file(directory)
    block = allocate_block()
    for index in itertools.count(1):
        os.preadv(source, [block], index % SOURCE_BLOCK_COUNT * BLOCK_BYTES)
        byte_count = os.write(target, block)
        if index % BLOCKS_PER_SYNC == 0:
            os.fdatasync(target)
        yield byte_count


def receive_blocks(connection: socket.socket) -> Iterator[int]:
    block = allocate_block()
    while byte_count := connection.recv_into(block):
        yield byte_count


def send_blocks(address: tuple[str, int]) -> None:
    """Sends until the receiver closes the connection."""
    block = allocate_block()
    with socket.create_connection(address) as connection:
        try:
            while True:
                connection.sendall(block)
        except (BrokenPipeError, ConnectionResetError):
            pass


def print_rates(transfers: list[Iterator[int]], duration_s: int) -> None:
    start_time = time.monotonic()

    def count_bytes(transfer: Iterator[int]) -> list[int]:
        byte_counts = [0] * duration_s
        for byte_count in transfer:
            second = int(time.monotonic() - start_time)
            if second >= duration_s:
                break
            byte_counts[second] += byte_count
        return byte_counts

    with ThreadPoolExecutor(len(transfers)) as pool:
        rates = [round(sum(counts) / 1e6) for counts in zip(*pool.map(count_bytes, transfers))]
    print(f"mean {sum(rates) // duration_s} MB/s, by second {rates}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=int, default=10)
    modes = parser.add_subparsers(dest="mode", required=True)
    modes.add_parser("disk").add_argument("directory")
    modes.add_parser("send").add_argument("address", type=parse_address)
    receiver = modes.add_parser("receive")
    receiver.add_argument("address", type=parse_address)
    receiver.add_argument("--sender-count", type=int, default=2)
    arguments = parser.parse_args()

    if arguments.mode == "disk":
        source = create_source_file(arguments.directory)
        transfers = [copy_blocks(source, arguments.directory) for _ in range(DISK_THREAD_COUNT)]
        print_rates(transfers, arguments.duration_s)
    elif arguments.mode == "receive":
        with socket.create_server(arguments.address) as server:
            transfers = [receive_blocks(server.accept()[0]) for _ in range(arguments.sender_count)]
            print_rates(transfers, arguments.duration_s)
    else:
        send_blocks(arguments.address)


if __name__ == "__main__":
    main()

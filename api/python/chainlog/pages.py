"""Reads the B-trees of a corrupt SQLite file, as sqlite.org/fileformat.html describes them.

SQLite ends a scan at the first corrupt page, and reports a failed read as corruption too. Here a
failed read raises OSError, and corrupt bytes affect only their own cell or page.
"""

import os
from collections.abc import Iterator
from typing import BinaryIO, NamedTuple

INDEX_INTERIOR, TABLE_INTERIOR, INDEX_LEAF, TABLE_LEAF = 2, 5, 10, 13
# An outbox has SQLite's default size, so a corrupt header does not hide it.
PAGE_BYTES = 4096
FREELIST_INDEX = 32
INTEGER_BYTES = (0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0)
MAX_COLUMN_COUNT = 5
FILE_MAGIC = b"SQLite format 3\0"

Value = int | bytes | str | None


class Cell(NamedTuple):
    """A corrupt cell has wrong values, or too few."""

    row_id: int | None
    values: list[Value]


class Tree(NamedTuple):
    """The pages that hold records, and whether those are all of them."""

    page_numbers: list[int]
    is_complete: bool


class PageReader:
    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self.page_count = -(-os.fstat(file.fileno()).st_size // PAGE_BYTES)
        self.free_pages = self._list_free_pages()

    def read_page(self, page_number: int) -> bytes:
        """Returns zeros for a page that the file lacks."""
        if not 1 <= page_number <= self.page_count:
            return bytes(PAGE_BYTES)
        self._file.seek((page_number - 1) * PAGE_BYTES)
        return self._file.read(PAGE_BYTES).ljust(PAGE_BYTES, b"\0")

    def is_cut_in_first_page(self) -> bool:
        self._file.seek(0)
        content = self._file.read(PAGE_BYTES)
        return 0 < len(content) < PAGE_BYTES and FILE_MAGIC.startswith(content[: len(FILE_MAGIC)])

    def walk_tree(self, root_page: int, interior_type: int, leaf_type: int) -> Tree:
        page_numbers = []
        is_complete = True
        # A free page keeps its former records.
        excluded_pages = self.free_pages - {root_page}
        stack = [root_page]
        while stack:
            page = self.read_page(page_number := stack.pop())
            if page_number in excluded_pages or page[0] not in (interior_type, leaf_type):
                is_complete = False
                continue
            excluded_pages.add(page_number)
            if page[0] != TABLE_INTERIOR:
                page_numbers.append(page_number)
            if page[0] == interior_type:
                child_indexes = [*list_cell_indexes(page), 8]
                stack += [read_integer(page, index) for index in reversed(child_indexes)]
        return Tree(page_numbers, is_complete)

    def read_cells(self, page_number: int) -> Iterator[Cell]:
        page = self.read_page(page_number)
        for index in list_cell_indexes(page):
            payload_bytes, index = read_varint(page, index + 4 * (page[0] == INDEX_INTERIOR))
            if page[0] == TABLE_LEAF:
                row_id, index = read_varint(page, index)
                yield Cell(row_id, parse_record(self._read_payload(page, index, payload_bytes)))
            else:
                yield Cell(None, parse_record(page[index : index + payload_bytes]))

    def _read_payload(self, page: bytes, index: int, payload_bytes: int) -> bytes:
        max_local_bytes = PAGE_BYTES - 35
        if payload_bytes <= max_local_bytes:
            return page[index : index + payload_bytes]
        min_local_bytes = (PAGE_BYTES - 12) * 32 // 255 - 23
        local_bytes = min_local_bytes + (payload_bytes - min_local_bytes) % (PAGE_BYTES - 4)
        end_index = index + (local_bytes if local_bytes <= max_local_bytes else min_local_bytes)
        payload = bytearray(page[index:end_index])
        page_number = read_integer(page, end_index)
        visited_pages = {0}
        while len(payload) < payload_bytes and page_number not in visited_pages:
            visited_pages.add(page_number)
            page = self.read_page(page_number)
            payload += page[4:]
            page_number = read_integer(page, 0)
        return bytes(payload[:payload_bytes])

    def _list_free_pages(self) -> set[int]:
        free_pages: set[int] = set()
        trunk_number = read_integer(self.read_page(1), FREELIST_INDEX)
        while trunk_number and trunk_number not in free_pages:
            trunk = self.read_page(trunk_number)
            leaf_count = read_integer(trunk, 4)
            if 8 + 4 * leaf_count > PAGE_BYTES:
                break
            free_pages.add(trunk_number)
            free_pages.update(read_integer(trunk, 8 + 4 * index) for index in range(leaf_count))
            trunk_number = read_integer(trunk, 0)
        return free_pages


def list_cell_indexes(page: bytes) -> list[int]:
    start_index = 12 if page[0] in (INDEX_INTERIOR, TABLE_INTERIOR) else 8
    end_index = min(start_index + 2 * read_integer(page, 3, 2), PAGE_BYTES)
    return [read_integer(page, index, 2) for index in range(start_index, end_index, 2)]


def parse_record(payload: bytes) -> list[Value]:
    header_bytes, type_index = read_varint(payload, 0)
    value_index = header_bytes
    values: list[Value] = []
    while type_index < header_bytes and len(values) < MAX_COLUMN_COUNT:
        serial_type, type_index = read_varint(payload, type_index)
        byte_count = INTEGER_BYTES[serial_type] if serial_type < 12 else (serial_type - 12) // 2
        content = payload[value_index : value_index + byte_count]
        value_index += byte_count
        if serial_type >= 12:
            values.append(content.decode(errors="replace") if serial_type % 2 else content)
        elif 1 <= serial_type <= 6:
            values.append(int.from_bytes(content, "big", signed=True))
        else:
            values.append({8: 0, 9: 1}.get(serial_type))
    return values


def read_varint(content: bytes, index: int) -> tuple[int, int]:
    """Returns the unsigned value and the index after it."""
    value = 0
    for byte_count, byte in enumerate(content[index : index + 8], 1):
        value = value << 7 | byte & 0x7F
        if byte < 0x80:
            return value, index + byte_count
    return value << 8 | read_integer(content, index + 8, 1), index + 9


def read_integer(content: bytes, byte_index: int, byte_count: int = 4) -> int:
    return int.from_bytes(content[byte_index : byte_index + byte_count], "big")

"""Finds the events of a corrupt outbox."""

import re
from collections.abc import Iterator

from .pages import INDEX_INTERIOR, INDEX_LEAF, TABLE_INTERIOR, TABLE_LEAF, Cell, PageReader
from .schema import (
    CORRUPTION,
    EVENTS_ROOT_PAGE,
    INDEX_ROOT_PAGE,
    OUTBOX_ROOT_PAGE,
    EventRow,
    Owner,
    is_intact,
)

# Stands for any number of events that neither the table nor its index names.
UNKNOWN_REQUEST_ID = 0
MAX_REQUEST_ID = 2**63 - 1


def find_owner(pages: PageReader) -> tuple[Owner | None, int]:
    """Also returns the last request id, or 0."""
    for cell in pages.read_cells(OUTBOX_ROOT_PAGE):
        match cell:
            case Cell(1, [str(topic), str(client_id), int(last_request_id)]):
                return Owner(topic, client_id), last_request_id
    return None, 0


def is_outbox(pages: PageReader, owner: Owner) -> bool:
    return (
        b"events_by_error" in pages.read_page(1)
        or pages.is_cut_in_first_page()
        or find_owner(pages)[0] == owner
        or any(row.checksum is not None for row in salvage_rows(pages))
    )


def salvage_rows(pages: PageReader) -> Iterator[EventRow]:
    """Yields each intact event once, and an undeliverable row for each other one.

    Deleted rows remain in the file, so an event needs the table or the index as its evidence.
    """
    table = pages.walk_tree(EVENTS_ROOT_PAGE, TABLE_INTERIOR, TABLE_LEAF)
    indexed_ids, is_index_complete = read_index(pages)
    found_ids: set[int] = set()
    corrupt_ids: set[int] = set()
    cell_count = 0
    for page_number in table.page_numbers:
        for cell in pages.read_cells(page_number):
            cell_count += 1
            if (row := parse_row(cell)) is None:
                corrupt_ids.add(convert_request_id(cell.row_id))
            elif row.request_id not in found_ids:
                found_ids.add(row.request_id)
                yield row if row.request_id in indexed_ids else row.mark_recovered()
    table_count = len(found_ids)
    lacks_evidence = not (table.is_complete or is_index_complete)
    if lacks_evidence or not indexed_ids <= found_ids:
        for row, is_free in scan_other_pages(pages, set(table.page_numbers)):
            is_indexed = row.request_id in indexed_ids
            if row.request_id not in found_ids and (is_indexed or lacks_evidence and not is_free):
                found_ids.add(row.request_id)
                yield row if is_indexed and not is_free else row.mark_recovered()
    lost_ids = indexed_ids - found_ids
    if table.is_complete and len(found_ids) == table_count == cell_count >= len(indexed_ids):
        # The table is intact, so these ids are corrupt in the index.
        lost_ids = set()
    elif not is_index_complete or not lost_ids:
        lost_ids |= corrupt_ids - found_ids
    for request_id in sorted(lost_ids | ({UNKNOWN_REQUEST_ID} if lacks_evidence else set())):
        yield EventRow(request_id, b"", None, CORRUPTION.code, str(CORRUPTION))


def read_index(pages: PageReader) -> tuple[set[int], bool]:
    """Returns the request ids, and whether they are all."""
    page_numbers, is_complete = pages.walk_tree(INDEX_ROOT_PAGE, INDEX_INTERIOR, INDEX_LEAF)
    request_ids = set()
    for page_number in page_numbers:
        for cell in pages.read_cells(page_number):
            match cell.values:
                case [None | str(), int(request_id)] if request_id >= 0:
                    request_ids.add(request_id)
                case _:
                    is_complete = False
    return request_ids, is_complete


def scan_other_pages(pages: PageReader, table_pages: set[int]) -> Iterator[tuple[EventRow, bool]]:
    """Yields the intact rows, and whether their page is free. Such outdated pages come last."""
    other_pages = set(range(EVENTS_ROOT_PAGE, pages.page_count + 1)) - table_pages
    for is_free, page_number in sorted((each in pages.free_pages, each) for each in other_pages):
        if pages.read_page(page_number)[0] == TABLE_LEAF:
            for row in filter(None, map(parse_row, pages.read_cells(page_number))):
                yield row, is_free


def parse_row(cell: Cell) -> EventRow | None:
    """The line repeats the request id, which may be the corrupt part of its row."""
    _, line, checksum, error_code, message = (cell.values + [None] * 5)[:5]
    if not (isinstance(line, bytes) and isinstance(checksum, int)):
        return None
    prefix = re.match(rb'{"request_id":(\d{1,19}),', line)
    if not (prefix and is_intact(request_id := int(prefix[1]), line, checksum)):
        return None
    if isinstance(error_code, str) and error_code:
        return EventRow(request_id, line, checksum, error_code, str(message))
    return EventRow(request_id, line, checksum, None, message if isinstance(message, str) else None)


def convert_request_id(row_id: int | None) -> int:
    return row_id if row_id is not None and row_id <= MAX_REQUEST_ID else UNKNOWN_REQUEST_ID

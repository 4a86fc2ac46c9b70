"""Checks P9 for each scan of a compacted log."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from .history import TOMBSTONE_DIGEST, KeyedScan, KeyedWrite
from .log_model import LogModel

DELETE_RETENTION_S = 6
MIN_COMPACTION_LAG_S = 1


def _check_rows(scan: KeyedScan, writes_by_key: dict[str, list[KeyedWrite]]) -> Iterator[str]:
    for previous_row, row in itertools.pairwise(scan.rows):
        if row.offset <= previous_row.offset:
            yield f"got {row} after {previous_row}"
    for row in scan.rows:
        if not any(
            write.payload_digest == row.payload_digest and write.offset in (row.offset, -1)
            for write in writes_by_key.get(row.key, [])
        ):
            yield f"got {row}, which was not written"


def _check_removals(scan: KeyedScan, writes_by_key: dict[str, list[KeyedWrite]]) -> Iterator[str]:
    offsets, keys = {row.offset for row in scan.rows}, {row.key for row in scan.rows}
    for writes in writes_by_key.values():
        for write, successor in itertools.zip_longest(writes, writes[1:]):
            if write.offset in offsets or not 0 <= write.offset < scan.end_offset:
                continue
            age_s = scan.end - write.start
            if age_s < MIN_COMPACTION_LAG_S:
                yield f"lacks {write} at {age_s=}"
            elif successor and successor.start < scan.end:
                continue
            elif write.payload_digest != TOMBSTONE_DIGEST:
                yield f"lacks {write}, the latest value of its key"
            elif age_s < DELETE_RETENTION_S:
                yield f"lacks the tombstone {write} at {age_s=}"
            elif write.key in keys and scan.end - scan.start < DELETE_RETENTION_S:
                yield f"got a value, but lacks its tombstone {write}"


def check_keyed_scans(model: LogModel) -> Iterator[str]:
    """The writes of a key are sequential, and only its last one may be a tombstone."""
    writes_by_key = defaultdict(list)
    for write in model.history.keyed_writes:
        if write.log == model.log:
            writes_by_key[write.key].append(write)
    for scan in model.history.keyed_scans:
        if scan.log == model.log:
            for check in (_check_rows, _check_removals):
                for message in check(scan, writes_by_key):
                    yield f"the scan of {scan.reader} from {scan.start} to {scan.end} {message}"

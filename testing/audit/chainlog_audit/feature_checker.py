"""Checks of Kafka consumers, exact trims, sites and restores."""

import itertools
from collections import Counter
from collections.abc import Iterator

from .history import ACKNOWLEDGED
from .log_model import LogModel, Timeline

MIN_SITES = 2


def check_kafka_reads(model: LogModel) -> Iterator[str]:
    for read in model.history.kafka_reads:
        if read.log != model.log:
            continue
        for expected_offset, (offset, request, digest) in enumerate(
            read.records, read.expected_offset
        ):
            entry = model.entries.get(offset)
            if offset != expected_offset:
                yield f"a consumer at offset {expected_offset} got offset {offset}"
                break
            if entry is None and offset < model.trim_offset:
                continue
            if entry is None or entry.payload_digest != digest:
                yield f"a consumer got {digest=} at offset {offset}, which holds {entry}"
            elif request not in ("", f"{entry.client_id}/{entry.request_id}"):
                yield f"a consumer got {request=} at offset {offset}, which holds {entry}"


def check_exact_trims(model: LogModel) -> Iterator[str]:
    trims = [trim for trim in model.history.trims if trim.log == model.log]
    if not trims:
        return
    start_offsets = Timeline(((trim.time, trim.offset) for trim in trims), 0)
    reads = itertools.chain(
        ((read.node, read.start, read.expected_offset) for read in model.reads),
        (
            ("Kafka", read.start, read.expected_offset)
            for read in model.history.kafka_reads
            if read.log == model.log
        ),
    )
    for source, start, offset in reads:
        if offset < (start_offset := start_offsets.get_maximum_before(start)):
            yield f"{source} served offset {offset} to a read at {start=}, below {start_offset=}"
    for replica in model.replicas:
        if replica.start_offset < trims[-1].offset:
            yield f"{replica} starts below {trims[-1]}"


def check_sites(model: LogModel) -> Iterator[str]:
    epochs = {epoch for log, epoch, _, _ in model.history.batches if log == model.log}
    for epoch in sorted(epochs):
        sites = model.history.epoch_sites.get((model.log, epoch))
        if sites and len(set(sites)) < MIN_SITES:
            yield f"epoch {epoch} stored entries with its members in {sites=}"


def check_restore(model: LogModel) -> Iterator[str]:
    """`model` describes the log before its loss."""
    former_end_offset = model.final_end_offset or 0
    for restore in (restore for restore in model.history.restores if restore.log == model.log):
        kept_count = sum(offset < former_end_offset for offset in restore.entries)
        for offset in range(max(kept_count, restore.kept_offset)):
            entry = restore.entries.get(offset)
            if entry != model.entries[offset]:
                yield f"offset {offset} holds {entry} instead of {model.entries[offset]}"
        for request, count in Counter(entry[:2] for entry in restore.entries.values()).items():
            if count > 1:
                yield f"{request} is at {count} offsets"
        if restore.kafka_offsets != list(restore.entries):
            offsets = sorted(restore.entries.keys() ^ restore.kafka_offsets)
            yield f"a Kafka consumer got another order, or differs at the offsets {offsets[:10]}"
        for retry in restore.retries:
            if retry.outcome != ACKNOWLEDGED or restore.entries.get(retry.offset) != retry.entry:
                yield f"{retry}, but that offset holds {restore.entries.get(retry.offset)}"

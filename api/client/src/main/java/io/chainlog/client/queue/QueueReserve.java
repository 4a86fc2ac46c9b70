package io.chainlog.client.queue;

import io.chainlog.platform.DiskOperation;
import io.chainlog.platform.SpaceReserve;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Divides the last space of a file system between the queue's writes. Sending frees space only
 * after some writes of its own, so new events must never take the last bytes. Thread-safe.
 */
final class QueueReserve {
  /** A copy-on-write file system allocates a block for an overwrite. ZFS has up to 128 KiB. */
  private static final int SEND_RESERVE_BYTES = 128 << 10;

  private final SpaceReserve sharedReserve;

  /** No copy takes this space, because that of an undeliverable event would never release it. */
  private final SpaceReserve sendReserve;

  QueueReserve(Path directory, long maxBytes) {
    long segmentBytes = Math.min(EventJournal.SEGMENT_BYTES, maxBytes / 4);
    sharedReserve = new SpaceReserve(directory.resolve("reserve"), (64 << 10) + segmentBytes);
    sendReserve = new SpaceReserve(directory.resolve("send-reserve"), SEND_RESERVE_BYTES);
  }

  /** Runs the write of a new event, which gets no reserved space. */
  synchronized void runAppend(DiskOperation append) throws IOException {
    sendReserve.allocateSpace();
    sharedReserve.allocateSpace();
    append.runOperation();
  }

  /**
   * Runs a repeatable copy of events, for which sending does not wait. It excludes appends, because
   * a copy that does not fit fills the file system until it has failed.
   */
  synchronized void runCopy(DiskOperation copy) throws IOException {
    sharedReserve.runWrite(
        () -> {
          sendReserve.allocateSpace();
          copy.runOperation();
        });
  }

  /** Runs a repeatable write that may take all reserved space. */
  void runWrite(DiskOperation write) throws IOException {
    try {
      sharedReserve.runWrite(write);
    } catch (IOException e) {
      sendReserve.runWrite(write);
    }
  }
}

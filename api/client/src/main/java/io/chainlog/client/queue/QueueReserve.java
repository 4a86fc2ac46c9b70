package io.chainlog.client.queue;

import io.chainlog.platform.DiskOperation;
import io.chainlog.platform.SpaceReserve;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Divides the last space of a file system between the queue's writes. Sending frees space only
 * after some writes of its own, so new events must never take the last bytes. Thread-safe.
 */
final class QueueReserve {
  /** A copy-on-write file system allocates a block for an overwrite. ZFS has up to 128 KiB. */
  private static final int SEND_RESERVE_BYTES = 128 << 10;

  private final File directory;
  private final SpaceReserve sharedReserve;

  /** No write of an event takes this space, so that marks remain possible. */
  private final SpaceReserve sendReserve;

  /** Only a segment's rewrite takes this space, and returns at least as much. */
  private final SpaceReserve rewriteReserve;

  QueueReserve(Path directory, long maxBytes) {
    this(directory.toFile(), maxBytes);
  }

  /** {@code directory} also reports the free space. */
  QueueReserve(File directory, long maxBytes) {
    this.directory = directory;
    long segmentBytes = Math.min(EventJournal.SEGMENT_BYTES, maxBytes / 4);
    sharedReserve =
        new SpaceReserve(directory.toPath().resolve("reserve"), (64 << 10) + segmentBytes);
    sendReserve = new SpaceReserve(directory.toPath().resolve("send-reserve"), SEND_RESERVE_BYTES);
    rewriteReserve = new SpaceReserve(directory.toPath().resolve("rewrite-reserve"), segmentBytes);
  }

  /** Runs the write of a new event, which gets no reserved space. */
  synchronized void runAppend(DiskOperation append) throws IOException {
    sendReserve.allocateSpace();
    rewriteReserve.allocateSpace();
    sharedReserve.allocateSpace();
    append.runOperation();
  }

  /**
   * Runs the write of a resent event. It may take the shared reserve, because the event's former
   * space is freed afterwards.
   */
  synchronized void runResend(long byteCount, DiskOperation append) throws IOException {
    sendReserve.allocateSpace();
    sharedReserve.runWrite(rewriteReserve::allocateSpace);
    try {
      sharedReserve.runWrite(() -> requireFreeBytes(byteCount + SEND_RESERVE_BYTES));
    } catch (IOException e) {
      // The write decides, because a privileged process can exceed the usable space.
    }
    append.runOperation();
  }

  /**
   * Runs the copy of an undeliverable event, which gets no reserved space. Files of small events
   * take far more than their records, so those also leave the space of one segment for appends.
   */
  synchronized void runSave(long byteCount, DiskOperation save) throws IOException {
    long requiredBytes =
        byteCount < EventJournal.SEGMENT_BYTES ? byteCount + EventJournal.SEGMENT_BYTES : byteCount;
    // The first check keeps each retry from allocating the reserve that a resend has released.
    requireFreeBytes(requiredBytes);
    runAppend(
        () -> {
          requireFreeBytes(requiredBytes);
          save.runOperation();
        });
  }

  /**
   * Runs a repeatable rewrite of a segment, for which sending does not wait. It excludes appends,
   * because a copy that does not fit fills the file system until it has failed.
   */
  synchronized void runCopy(DiskOperation copy) throws IOException {
    DiskOperation write =
        () -> {
          sendReserve.allocateSpace();
          copy.runOperation();
        };
    try {
      sharedReserve.runWrite(write);
    } catch (IOException e) {
      rewriteReserve.runWrite(write);
    }
  }

  /** Runs a repeatable write that may take all reserved space. */
  void runWrite(DiskOperation write) throws IOException {
    try {
      sharedReserve.runWrite(write);
    } catch (IOException e) {
      sendReserve.runWrite(write);
    }
  }

  /** Passes if the file system reports no size. */
  private void requireFreeBytes(long requiredBytes) throws IOException {
    long freeBytes = directory.getUsableSpace();
    if (freeBytes < requiredBytes && directory.getTotalSpace() > 0) {
      throw new IOException(
          "queue directory=%s has freeBytes=%d, expected at least %d"
              .formatted(directory, freeBytes, requiredBytes));
    }
  }
}

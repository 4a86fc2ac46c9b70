package io.chainlog.storage.io;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;

/**
 * Reads and writes at any position of a file whose transfers must be aligned. A write that starts
 * inside a page rewrites that page's earlier bytes unchanged, as the page cache would, and a write
 * that ends inside a page pads it with zeros, so aligned files are only appended to.
 */
final class OpenFile {
  static final int PAGE_BYTES = 4096;

  /**
   * These bound one transfer, and so the time for which it can occupy the disk ahead of an append.
   */
  static final int BUFFER_BYTES = 512 << 10;

  private static final int DIRECT_WRITE_BYTES = 1 << 20;

  private static final byte[] ZEROS = new byte[16 << 10];
  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(
          () ->
              ByteBuffer.allocateDirect(BUFFER_BYTES + PAGE_BYTES)
                  .alignedSlice(PAGE_BYTES)
                  .slice(0, BUFFER_BYTES));

  /** In a huge page, a direct write is one segment for the device and pins one page, not 128. */
  private static final ThreadLocal<ByteBuffer> DIRECT_WRITE_BUFFER =
      ThreadLocal.withInitial(() -> allocateHugePage().slice(0, DIRECT_WRITE_BYTES));

  final FileChannel channel;

  /** The number of running operations. Guarded by the directory's lock. */
  int useCount;

  /** Whether a write awaits its sync, which must use this descriptor to see a writeback error. */
  volatile boolean unsynced;

  /** Whether the next append needs {@code tailBytes}, so that the file must stay open. */
  volatile boolean hasPartialPage;

  private final int alignment;
  private final boolean fillsZeros;
  private final ZeroFillPolicy fillPolicy = new ZeroFillPolicy(System.nanoTime());

  /** The bytes between the last page boundary and {@code tailPosition}, where a write ended. */
  private byte[] tailBytes = new byte[0];

  private long tailPosition;

  /** The end of the pages that were written, zeros included. */
  private long filledPosition;

  OpenFile(FileChannel channel, boolean direct, boolean fillsZeros) {
    this.fillsZeros = fillsZeros;
    this.channel = channel;
    this.alignment = direct ? PAGE_BYTES : 1;
  }

  int readBytes(long position, byte[] target) throws IOException {
    ByteBuffer buffer = BUFFER.get();
    int count = 0;
    while (count < target.length) {
      int skipped = (int) ((position + count) % alignment);
      int length = Math.min(BUFFER_BYTES - skipped, target.length - count);
      buffer.clear().limit(alignUp(skipped + length));
      int readCount = Math.min(length, channel.read(buffer, position + count - skipped) - skipped);
      if (readCount <= 0) {
        break;
      }
      buffer.get(skipped, target, count, readCount);
      count += readCount;
    }
    return count;
  }

  /** Fills one range, or ascending ranges whose pages total at most {@link #BUFFER_BYTES}. */
  void readSpan(List<FileRange> span) throws IOException {
    long start = span.getFirst().position / alignment * alignment;
    ByteBuffer buffer = BUFFER.get().clear();
    int readCount =
        span.size() == 1
            ? 0
            : channel.read(
                buffer.limit(alignUp((int) (span.getLast().getEndPosition() - start))), start);
    for (FileRange range : span) {
      if (range.getEndPosition() - start <= readCount) {
        buffer.get((int) (range.position - start), range.bytes);
      } else {
        readBytes(range.position, range.bytes);
      }
    }
  }

  synchronized void writeBytes(long position, List<byte[]> parts) throws IOException {
    unsynced = true;
    if (position != tailPosition) {
      if (position % alignment != 0) {
        // A read of the page could not be verified, and its result would replace synced records.
        throw new IllegalStateException(
            "position=%d is inside a page, and the last write ended at tailPosition=%d"
                .formatted(position, tailPosition));
      }
      tailBytes = new byte[0];
      tailPosition = position;
    }
    long bufferPosition = position - tailBytes.length;
    ByteBuffer buffer =
        (alignment == 1 ? BUFFER : DIRECT_WRITE_BUFFER).get().clear().put(tailBytes);
    for (byte[] part : parts) {
      for (int index = 0; index < part.length; ) {
        if (!buffer.hasRemaining()) {
          writeBuffer(buffer, bufferPosition);
          bufferPosition += buffer.capacity();
        }
        int length = Math.min(buffer.remaining(), part.length - index);
        buffer.put(part, index, length);
        index += length;
      }
    }
    int length = buffer.position();
    int alignedLength = alignUp(length);
    long startNanos = System.nanoTime();
    int fillBytes =
        limitFillBytes(
            bufferPosition + alignedLength,
            Math.min(
                fillsZeros
                    ? fillPolicy.computeFillBytes(bufferPosition + length - position, startNanos)
                    : 0,
                buffer.capacity() - alignedLength));
    int paddedLength = alignedLength + fillBytes;
    while (buffer.position() < paddedLength) {
      buffer.put(ZEROS, 0, Math.min(ZEROS.length, paddedLength - buffer.position()));
    }
    writeBuffer(buffer, bufferPosition);
    if (fillBytes > 0) {
      fillPolicy.recordFill(fillBytes, startNanos, System.nanoTime());
    }
    filledPosition = Math.max(filledPosition, bufferPosition + paddedLength);
    tailBytes = new byte[length % alignment];
    buffer.get(length - tailBytes.length, tailBytes);
    tailPosition = bufferPosition + length;
    hasPartialPage = tailBytes.length > 0;
  }

  /** Only unwritten, preallocated pages of a direct file are filled. */
  private int limitFillBytes(long end, int maxBytes) throws IOException {
    if (alignment == 1 || end <= filledPosition || maxBytes == 0) {
      return 0;
    }
    return Math.clamp(channel.size() - end, 0, maxBytes) / PAGE_BYTES * PAGE_BYTES;
  }

  private void writeBuffer(ByteBuffer buffer, long position) throws IOException {
    buffer.flip();
    while (buffer.hasRemaining()) {
      channel.write(buffer, position + buffer.position());
    }
    buffer.clear();
  }

  private static ByteBuffer allocateHugePage() {
    int pageBytes = LinuxCalls.HUGE_PAGE_BYTES;
    ByteBuffer page =
        ByteBuffer.allocateDirect(2 * pageBytes).alignedSlice(pageBytes).limit(pageBytes);
    if (DiskDirectory.IS_LINUX) {
      LinuxCalls.tryUseHugePage(MemorySegment.ofBuffer(page));
    }
    return page;
  }

  private int alignUp(int length) {
    return Math.ceilDiv(length, alignment) * alignment;
  }
}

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
  private static final int BUFFER_BYTES = 512 << 10;

  private static final int DIRECT_WRITE_BYTES = 1 << 20;

  /** Above this rate, writing every page twice costs more than it saves. */
  private static final long MAX_FILL_BYTES_PER_SECOND = 32 << 20;

  private static final int RATE_SAMPLE_BYTES = 1 << 20;
  private static final int ZERO_FILL_BYTES = 256 << 10;
  private static final byte[] ZEROS = new byte[ZERO_FILL_BYTES + PAGE_BYTES];
  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(
          () ->
              ByteBuffer.allocateDirect(BUFFER_BYTES + PAGE_BYTES)
                  .alignedSlice(PAGE_BYTES)
                  .slice(0, BUFFER_BYTES));

  /** In a huge page, a direct write is one segment for the device and pins one page, not 128. */
  private static final ThreadLocal<ByteBuffer> DIRECT_WRITE_BUFFER =
      ThreadLocal.withInitial(OpenFile::allocateHugePageBuffer);

  private static final ThreadLocal<ByteBuffer> SMALL_PAGES = ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(DIRECT_WRITE_BYTES + PAGE_BYTES).alignedSlice(PAGE_BYTES).slice(0, DIRECT_WRITE_BYTES));
  final FileChannel channel;

  /** The number of running operations. Guarded by the directory's lock. */
  int useCount;

  /** Whether a write awaits its sync, which must use this descriptor to see a writeback error. */
  volatile boolean unsynced;

  private final int alignment;

  /** The bytes between the last page boundary and {@code tailPosition}, where a write ended. */
  private byte[] tailBytes = new byte[0];

  private long tailPosition;

  /** The end of the pages that were written, zeros included. */
  private long filledPosition;

  /** The start of the present sample of the write rate. */
  private long samplePosition;

  private long sampleNanos = System.nanoTime();
  private boolean writesSlowly = true;

  OpenFile(FileChannel channel, boolean direct) {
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

  synchronized void writeBytes(long position, List<byte[]> parts) throws IOException {
    unsynced = true;
    io.chainlog.protocol.Ablation.applySlice();
    if (position != tailPosition) {
      var storedBytes = new byte[(int) (position % alignment)];
      readBytes(position - storedBytes.length, storedBytes);
      tailBytes = storedBytes;
      tailPosition = position;
    }
    long bufferPosition = position - tailBytes.length;
    ByteBuffer buffer =
        (alignment == 1 ? BUFFER : io.chainlog.protocol.Ablation.variant.equals("nohuge") ? SMALL_PAGES : DIRECT_WRITE_BUFFER).get().clear().put(tailBytes);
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
    sampleWriteRate(bufferPosition + length);
    int paddedLength =
        alignUp(length) + countFillBytes(bufferPosition + alignUp(length), buffer.remaining());
    writeBuffer(buffer.put(ZEROS, 0, paddedLength - length), bufferPosition);
    filledPosition = Math.max(filledPosition, bufferPosition + paddedLength);
    tailBytes = new byte[length % alignment];
    buffer.get(length - tailBytes.length, tailBytes);
    tailPosition = bufferPosition + length;
  }

  /**
   * The first write to a preallocated page changes metadata, so its sync commits the file system's
   * journal. At a low rate such a write also zeroes the following pages, so the next ones avoid
   * that.
   */
  private int countFillBytes(long end, int freeBufferBytes) throws IOException {
    if (alignment == 1 || end <= filledPosition || !writesSlowly) {
      return 0;
    }
    int maxBytes = Math.min(ZERO_FILL_BYTES, freeBufferBytes / PAGE_BYTES * PAGE_BYTES);
    return Math.clamp((channel.size() - end) / PAGE_BYTES * PAGE_BYTES, 0, maxBytes);
  }

  private void sampleWriteRate(long end) {
    if (end - samplePosition >= RATE_SAMPLE_BYTES) {
      long nowNanos = System.nanoTime();
      writesSlowly =
          (double) (end - samplePosition) * 1e9
              <= (double) MAX_FILL_BYTES_PER_SECOND * (double) (nowNanos - sampleNanos);
      samplePosition = end;
      sampleNanos = nowNanos;
    }
  }

  private void writeBuffer(ByteBuffer buffer, long position) throws IOException {
    buffer.flip();
    while (buffer.hasRemaining()) {
      channel.write(buffer, position + buffer.position());
    }
    buffer.clear();
  }

  private static ByteBuffer allocateHugePageBuffer() {
    int pageBytes = LinuxCalls.HUGE_PAGE_BYTES;
    ByteBuffer page =
        ByteBuffer.allocateDirect(2 * pageBytes).alignedSlice(pageBytes).limit(pageBytes);
    if (DiskDirectory.IS_LINUX) {
      LinuxCalls.tryUseHugePage(MemorySegment.ofBuffer(page));
    }
    return page.slice(0, DIRECT_WRITE_BYTES);
  }

  private int alignUp(int length) {
    return Math.ceilDiv(length, alignment) * alignment;
  }
}

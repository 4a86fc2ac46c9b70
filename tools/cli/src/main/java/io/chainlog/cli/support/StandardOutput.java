package io.chainlog.cli.support;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Buffered standard output that, unlike {@code System.out}, reports write errors. Thread-safe. */
public final class StandardOutput {
  private static final int BUFFER_BYTES = 64 << 10;

  private final FileOutputStream stream = new FileOutputStream(FileDescriptor.out);
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

  public void writeLine(String line) {
    writeLine(ByteBuffer.wrap(line.getBytes(StandardCharsets.UTF_8)));
  }

  /** Writes the remaining bytes of {@code line} and a line feed. */
  public synchronized void writeLine(ByteBuffer line) {
    while (line.remaining() >= buffer.remaining()) {
      int byteCount = buffer.remaining();
      buffer.put(line.slice(line.position(), byteCount));
      line.position(line.position() + byteCount);
      flushOutput();
    }
    buffer.put(line).put((byte) '\n');
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated here, at array offset 0.
  public synchronized void flushOutput() {
    try {
      stream.write(buffer.array(), 0, buffer.position());
    } catch (IOException e) {
      // The JDK exposes errno only through the message.
      if (String.valueOf(e.getMessage()).contains("Broken pipe")) {
        throw new OutputClosedException(e);
      }
      throw new CommandException("cannot write to standard output: " + e.getMessage());
    } finally {
      buffer.clear();
    }
  }
}

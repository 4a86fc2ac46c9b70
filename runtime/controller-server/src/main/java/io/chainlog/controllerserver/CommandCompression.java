package io.chainlog.controllerserver;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.protocol.MalformedDataException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Compresses the JSON of a large command, which follows the byte with its cluster version. The TLS
 * of the Raft port has no native code on a controller's JVM, and takes about ten times as long for
 * each follower as zlib takes once. See {@code journal/many-logs-failover.md}.
 */
final class CommandCompression {
  private static final int MIN_COMMAND_BYTES = 4096;

  /** The first byte of a zlib stream with a 32 KiB window. JSON starts with a brace. */
  private static final byte ZLIB_HEADER = 0x78;

  private CommandCompression() {}

  static byte[] compressCommand(byte[] command) {
    if (command.length < MIN_COMMAND_BYTES || command[0] < ClusterVersion.RELEASE_1_3) {
      return command;
    }
    var bytes = new ByteArrayOutputStream();
    bytes.write(command[0]);
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var output = new DeflaterOutputStream(bytes, deflater)) {
      output.write(command, 1, command.length - 1);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }

  /** Returns an entry that is not compressed as it is. */
  static byte[] decompressCommand(byte[] entry) {
    if (entry.length < 2 || entry[1] != ZLIB_HEADER) {
      return entry;
    }
    var bytes = new ByteArrayOutputStream();
    bytes.write(entry[0]);
    try (var input =
        new InflaterInputStream(new ByteArrayInputStream(entry, 1, entry.length - 1))) {
      input.transferTo(bytes);
    } catch (IOException exception) {
      throw new MalformedDataException("invalid compressed command: " + exception.getMessage());
    }
    return bytes.toByteArray();
  }
}

package io.chainlog.cluster;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The last write of a process that was shut down: where each of its logs had durably ended.
 *
 * <p>A directory whose logs reach these positions has every entry that the process acknowledged,
 * wherever it was copied, and that process acknowledges no more. An older image has no record that
 * names this process. The record needs no expiry, because the next epoch names another process.
 *
 * <pre>
 * file := crc32c:u32 storage_id:i64 count:i32 incarnation:i64* (log_id:i32 epoch:i64 offset:i64)*
 * </pre>
 *
 * @param incarnations the writer and its predecessors that were shut down, oldest first
 */
public record ShutdownRecord(
    long storageId, List<Long> incarnations, Map<Integer, LogPosition> positionsByLogId) {
  public static final String FILE_NAME = "shutdown";

  private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;
  private static final int POSITION_BYTES = Integer.BYTES + 2 * Long.BYTES;

  /** Returns whether the logs that end at {@code endsByLogId} have all recorded writes. */
  public boolean isContainedIn(Map<Integer, LogPosition> endsByLogId) {
    return positionsByLogId.entrySet().stream()
        .noneMatch(
            recorded ->
                endsByLogId
                    .getOrDefault(recorded.getKey(), LogPosition.ZERO)
                    .isBefore(recorded.getValue()));
  }

  public byte[] encodeRecord() {
    ByteBuffer output =
        ByteBuffer.allocate(
            HEADER_BYTES
                + Long.BYTES * incarnations.size()
                + POSITION_BYTES * positionsByLogId.size());
    output.putInt(0).putLong(storageId).putInt(incarnations.size());
    incarnations.forEach(output::putLong);
    positionsByLogId.forEach(
        (logId, position) ->
            output.putInt(logId).putLong(position.epoch()).putLong(position.offset()));
    return output.putInt(0, computeChecksum(output.array())).array();
  }

  /** Returns null if {@code bytes} are empty or damaged. */
  public static @Nullable ShutdownRecord decodeRecord(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES || input.getInt() != computeChecksum(bytes)) {
      return null;
    }
    long storageId = input.getLong();
    List<Long> incarnations = Stream.generate(input::getLong).limit(input.getInt()).toList();
    var positionsByLogId = new TreeMap<Integer, LogPosition>();
    while (input.hasRemaining()) {
      positionsByLogId.put(input.getInt(), new LogPosition(input.getLong(), input.getLong()));
    }
    return new ShutdownRecord(storageId, incarnations, positionsByLogId);
  }

  private static int computeChecksum(byte[] file) {
    var checksum = new CRC32C();
    checksum.update(file, Integer.BYTES, file.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}

package io.chainlog.storage.io;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.chainlog.protocol.BigEndian;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * The write paths of other layouts, for measurement in the node. Recovery supports none of them.
 * {@code -Dchainlog.layout} is preallocated, recycled, buffered, journal or per-log.
 */
final class LayoutPrototype {
  static final String LAYOUT = System.getProperty("chainlog.layout", "");
  static final int SPARE_FILE_COUNT = Integer.getInteger("chainlog.spares", 7);

  private final Path path;
  private final Map<Integer, FileChannel> logFiles = new ConcurrentHashMap<>();
  private final ExecutorService pool =
      Executors.newFixedThreadPool(
          LAYOUT.equals("journal") ? 1 : 32, Thread.ofPlatform().daemon().factory());
  private long unsyncedBytes;

  LayoutPrototype(Path path) {
    this.path = path;
  }

  /** Writes one round of the stream to a file for each log. */
  void writeLogFiles(List<byte[]> parts) throws IOException {
    boolean perLog = LAYOUT.equals("per-log");
    if (!perLog && !LAYOUT.equals("journal")) {
      return;
    }
    var bytesByLog = new HashMap<Integer, ByteArrayOutputStream>();
    int logId = 0;
    for (byte[] part : parts) {
      if (part.length == 64 && part[4] == 'C' && part[5] == 'L') {
        logId = BigEndian.getInt(part, 8);
      }
      bytesByLog.computeIfAbsent(logId, _ -> new ByteArrayOutputStream()).writeBytes(part);
      unsyncedBytes += part.length;
    }
    boolean syncs = perLog || unsyncedBytes >= 32 << 20;
    unsyncedBytes = syncs ? 0 : unsyncedBytes;
    var tasks = new ArrayList<Callable<Integer>>();
    bytesByLog.forEach((id, bytes) -> tasks.add(() -> writeLogFile(id, bytes, syncs)));
    try {
      for (Future<Integer> result : tasks.stream().map(pool::submit).toList()) {
        if (perLog) {
          result.get();
        }
      }
    } catch (InterruptedException | ExecutionException e) {
      throw new IOException(e);
    }
  }

  private int writeLogFile(int logId, ByteArrayOutputStream bytes, boolean syncs)
      throws IOException {
    FileChannel file = logFiles.get(logId);
    if (file == null) {
      file = FileChannel.open(path.resolve("log-" + logId), CREATE, WRITE);
      logFiles.put(logId, file);
    }
    int byteCount = file.write(ByteBuffer.wrap(bytes.toByteArray()));
    if (syncs) {
      file.force(false);
    }
    return byteCount;
  }
}

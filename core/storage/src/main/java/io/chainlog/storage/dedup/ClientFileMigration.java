package io.chainlog.storage.dedup;

import io.chainlog.storage.dedup.ClientKey.Kind;
import io.chainlog.storage.format.MirroredFileReader;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.DiskFullException;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/**
 * Converts the client files of format version 1 to runs, in bounded memory. Those files have each
 * client's highest id and highest trimmed id. Every id below the latter is undecidable, because the
 * trimmed ids themselves were not recorded.
 */
public final class ClientFileMigration {
  private static final int MAX_RANGES_PER_RUN = 1 << 16;

  private final StorageDirectory directory;
  private final StorageDirectory fallbackDirectory;
  private final Supplier<StoreFile> runFileAllocator;
  private final List<IdRange> ranges = new ArrayList<>();
  private final List<ClientRun> runs = new ArrayList<>();

  /** {@code fallbackDirectory} takes the runs for which {@code directory} has no space. */
  public ClientFileMigration(
      StorageDirectory directory,
      StorageDirectory fallbackDirectory,
      Supplier<StoreFile> runFileAllocator) {
    this.directory = directory;
    this.fallbackDirectory = fallbackDirectory;
    this.runFileAllocator = runFileAllocator;
  }

  /**
   * Converts one file: for each log, its id, which becomes its index id, and a list of a client id
   * and both values.
   *
   * @throws io.chainlog.protocol.MalformedDataException if both copies of a chunk are damaged
   */
  public void convertFile(StoreFile file) throws IOException {
    MirroredFileReader reader = MirroredFileReader.openFile(directory, file);
    for (ByteBuffer header = reader.readItem(); header.hasRemaining(); header = reader.readItem()) {
      int indexId = header.getInt();
      for (int remaining = header.getInt(); remaining > 0; remaining--) {
        convertItem(indexId, reader.readItem());
      }
    }
  }

  /** Returns the synced runs. */
  public List<ClientRun> finishRuns() throws IOException {
    if (!ranges.isEmpty()) {
      writeRun();
    }
    return runs;
  }

  private void convertItem(int indexId, ByteBuffer item) throws IOException {
    var clientId = new byte[item.get() & 0xff];
    item.get(clientId);
    ranges.add(
        new IdRange(new ClientKey(indexId, Kind.IMPORTED_HIGHEST, clientId), 0, item.getLong()));
    long highestTrimmedId = item.getLong();
    if (highestTrimmedId != ClientIndex.NO_ID) {
      ranges.add(
          new IdRange(
              new ClientKey(indexId, Kind.EXACT, clientId), highestTrimmedId, highestTrimmedId));
      ranges.add(
          new IdRange(new ClientKey(indexId, Kind.UNDECIDABLE, clientId), 0, highestTrimmedId));
    }
    if (ranges.size() >= MAX_RANGES_PER_RUN) {
      writeRun();
    }
  }

  private void writeRun() throws IOException {
    Collections.sort(ranges);
    var writer = new ClientRunWriter(runFileAllocator.get(), () -> IdRange.openSource(ranges));
    try {
      writer.writeRun(directory);
    } catch (DiskFullException _) {
      writer.writeRun(fallbackDirectory);
    }
    runs.add(writer.getRun());
    ranges.clear();
  }
}

package io.chainlog.storage.dedup;

import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.dedup.ClientKey.Kind;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers each client's highest id from the runs of a store whose checkpoint is lost. The exact
 * ids are not recovered: a run may be absent, and an id's entry may be lost instead of trimmed.
 */
public final class ClientRunSalvage {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientRunSalvage.class);

  private final StorageDirectory directory;
  private final List<ClientRun> intactRuns = new ArrayList<>();
  private final Map<Integer, Integer> logIdsByIndexId = new TreeMap<>();
  private int nextIndexId;

  public ClientRunSalvage(StorageDirectory directory) {
    this.directory = directory;
  }

  /** Reads a run, and skips it if it is damaged or was not completely written. */
  public void addRun(StoreFile file) throws IOException {
    var run = new ClientRun(file, 0);
    var reader = new ClientRunReader(directory, List.of(run));
    try {
      reader.seekRange(ClientKey.createSectionStart(0, Kind.HIGHEST), 0);
      for (IdRange range; (range = reader.readRange()) != null; ) {
        nextIndexId = Math.max(nextIndexId, range.key().getIndexId() + 1);
        if (range.key().getKind() == Kind.LOG_ID) {
          logIdsByIndexId.put(range.key().getIndexId(), Math.toIntExact(range.firstId()));
        }
      }
      intactRuns.add(run);
    } catch (MalformedDataException e) {
      if (reader.hasReadError()) {
        throw new IOException("cannot read file=" + file.name(), e);
      }
      LOGGER.warn("skipping the request ids of file={}: {}", file.name(), e.getMessage());
    }
  }

  /** Returns an index id above those of all added runs. */
  public int getNextIndexId() {
    return nextIndexId;
  }

  /** Writes the highest ids of each replica of {@code logId} as imported into {@code indexId}. */
  public List<ClientRun> writeRuns(int logId, int indexId, Supplier<StoreFile> fileAllocator)
      throws IOException {
    var runs = new ArrayList<ClientRun>();
    for (Map.Entry<Integer, Integer> entry : logIdsByIndexId.entrySet()) {
      if (entry.getValue() == logId) {
        ClientRunWriter writer =
            new ClientRunWriter(fileAllocator.get(), () -> openHighestIds(entry.getKey(), indexId))
                .withLogIds(Map.of(indexId, logId));
        writer.writeRun(directory);
        runs.add(writer.getRun());
      }
    }
    return runs;
  }

  private IdRange.Source openHighestIds(int sourceIndexId, int indexId) throws IOException {
    var reader = new ClientRunReader(directory, intactRuns);
    ClientKey start = ClientKey.createSectionStart(sourceIndexId, Kind.HIGHEST);
    reader.seekRange(start, 0);
    return () -> {
      IdRange range = reader.readRangeInSection(start);
      return range == null ? null : range.deriveRange(indexId, Kind.IMPORTED_HIGHEST);
    };
  }
}

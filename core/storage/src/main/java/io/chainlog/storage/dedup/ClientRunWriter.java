package io.chainlog.storage.dedup;

import io.chainlog.cluster.archive.ArchivedIds;
import io.chainlog.storage.dedup.ClientKey.Kind;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.format.TreeFileWriter;
import io.chainlog.storage.format.TreeRow;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes one run in bounded steps, which block. After an exception it starts again. */
public final class ClientRunWriter {
  private static final int STEP_BYTES = 256 << 10;

  interface SourceFactory {
    IdRange.Source openSource() throws IOException;
  }

  private record Progress(IdRowEncoder rows, TreeFileWriter output) {}

  private final StoreFile file;
  private final SourceFactory sourceFactory;
  private @Nullable Progress progress;
  private long byteCount;

  ClientRunWriter(StoreFile file, SourceFactory sourceFactory) {
    this.file = file;
    this.sourceFactory = sourceFactory;
  }

  /**
   * Prepares the union of the reader's runs, without the rows of deleted replicas and of client ids
   * that expired before their replica's limit.
   *
   * @param expiryLimitsMs has a limit for the index id of each replica that exists
   */
  public static ClientRunWriter prepareMerge(
      StoreFile file, ClientRunReader reader, Map<Integer, Long> expiryLimitsMs) {
    return new ClientRunWriter(
        file,
        () -> {
          reader.seekRange(ClientKey.createSectionStart(0, Kind.HIGHEST), 0);
          return () -> {
            for (IdRange range; (range = reader.readRange()) != null; ) {
              int indexId = range.key().getIndexId();
              Long limitMs = expiryLimitsMs.get(indexId);
              if (limitMs == null) {
                reader.seekRange(ClientKey.createSectionStart(indexId + 1, Kind.HIGHEST), 0);
              } else if (range.key().parseExpiryMs() >= limitMs) {
                return range;
              }
            }
            return null;
          };
        });
  }

  /** Prepares a run in which every id up to its client's highest imported id is undecidable. */
  public static ClientRunWriter prepareExpiry(StoreFile file, ClientRunReader reader, int indexId) {
    ClientKey start = ClientKey.createSectionStart(indexId, Kind.IMPORTED_HIGHEST);
    return new ClientRunWriter(
        file,
        () -> {
          reader.seekRange(start, 0);
          return () -> {
            for (IdRange range; (range = reader.readRangeInSection(start)) != null; ) {
              if (range.key().getKind() == Kind.IMPORTED_HIGHEST) {
                return range.deriveRange(indexId, Kind.UNDECIDABLE);
              }
            }
            return null;
          };
        });
  }

  /**
   * Prepares a run with the highest ids of {@code ids}, and with their exact ones if it has them.
   */
  public static ClientRunWriter prepareImport(StoreFile file, int indexId, ArchivedIds ids) {
    return new ClientRunWriter(
        file,
        () -> {
          var ranges = new ArrayList<IdRange>();
          for (ArchivedIds.ClientIds client : ids.clients()) {
            ranges.add(
                new IdRange(
                    new ClientKey(indexId, Kind.IMPORTED_HIGHEST, client.clientId()),
                    0,
                    client.getHighestId()));
            var key = new ClientKey(indexId, Kind.EXACT, client.clientId());
            for (int index = 0; ids.exact() && index < client.bounds().length; index += 2) {
              ranges.add(new IdRange(key, client.bounds()[index], client.bounds()[index + 1]));
            }
          }
          Collections.sort(ranges);
          return IdRange.openSource(ranges);
        });
  }

  /** Returns the output. Its size is 0 until the last step has run. */
  public ClientRun getRun() {
    return new ClientRun(file, byteCount);
  }

  /** Runs all steps. */
  public void writeRun(StorageDirectory directory) throws IOException {
    for (boolean finished = false; !finished; ) {
      finished = writeRows(directory);
    }
  }

  /** Runs one step, and returns whether the run is complete and synced. */
  public boolean writeRows(StorageDirectory directory) throws IOException {
    Progress current = progress;
    progress = null;
    if (current == null) {
      var rows = new IdRowEncoder(sourceFactory.openSource());
      current = new Progress(rows, new TreeFileWriter(directory, file));
    }
    for (int stepBytes = 0; stepBytes < STEP_BYTES; ) {
      TreeRow row = current.rows.encodeRow();
      if (row == null) {
        byteCount = current.output.finishFile();
        return true;
      }
      current.output.addRow(row);
      stepBytes += row.key().length + row.value().length;
    }
    progress = current;
    return false;
  }

  /** Returns a writer whose run also names the log of each replica that has rows in it. */
  public ClientRunWriter withLogIds(Map<Integer, Integer> logIdsByIndexId) {
    return new ClientRunWriter(
        file, () -> new LogIdInserter(sourceFactory.openSource(), logIdsByIndexId));
  }
}

package io.chainlog.storage.destruction;

import io.chainlog.cluster.OffsetRange;
import java.util.EnumMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts what a node has destroyed since its start. It belongs to the core thread. */
public final class DestructionRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(DestructionRecorder.class);

  private final Map<DestructionReason, Long> entryCounts = new EnumMap<>(DestructionReason.class);

  private long dataFileCount;
  private Listener listener = (_, _, _) -> {};

  /** Observes a removal before the log changes. The simulator checks it against all disks. */
  public interface Listener {
    void handleRemoval(DestructionReason reason, int logId, OffsetRange range);
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /** Records the removal of the offsets in {@code range}, unless it is empty. */
  public void recordEntries(DestructionReason reason, int logId, OffsetRange range, long epoch) {
    if (range.countEntries() > 0) {
      listener.handleRemoval(reason, logId, range);
      entryCounts.merge(reason, range.countEntries(), Long::sum);
      LOGGER.info(
          "logId={} epoch={}: removing fromOffset={} toOffset={} reason={}",
          logId,
          epoch,
          range.fromOffset(),
          range.toOffset(),
          reason.getLabel());
    }
  }

  /** Records the deletion of a data file in which no log holds or suspects an entry. */
  public void recordDataFile(String name) {
    dataFileCount++;
    LOGGER.info("deleting file={} reason=unreferenced", name);
  }

  public long getDataFileCount() {
    return dataFileCount;
  }

  public long getEntryCount(DestructionReason reason) {
    return entryCounts.getOrDefault(reason, 0L);
  }
}

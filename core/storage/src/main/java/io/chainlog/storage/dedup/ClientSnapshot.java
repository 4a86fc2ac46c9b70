package io.chainlog.storage.dedup;

import io.chainlog.storage.format.MirroredFileReader;
import io.chainlog.storage.format.MirroredFileWriter;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Some clients of one table at one moment, which another thread can write. A client file holds, for
 * each log, its id and an item count (i32 each) and then the items.
 */
public final class ClientSnapshot {
  private final int logId;
  private final BitSet clients;
  private final int[] idStarts;
  private final byte[] idBytes;
  private final long[] highestIds;
  private final long[] trimmedIdLimits;

  /** Copies the values. The ids are shared, because the table only appends to them. */
  ClientSnapshot(
      int logId,
      BitSet clients,
      int[] idStarts,
      byte[] idBytes,
      long[] highestIds,
      long[] trimmedIdLimits) {
    this.logId = logId;
    this.clients = clients;
    this.idStarts = idStarts;
    this.idBytes = idBytes;
    this.highestIds = Arrays.copyOf(highestIds, clients.length());
    this.trimmedIdLimits =
        Arrays.copyOf(trimmedIdLimits, Math.min(trimmedIdLimits.length, clients.length()));
  }

  public int getClientCount() {
    return clients.cardinality();
  }

  public static void writeFile(
      StorageDirectory directory, StoreFile file, List<ClientSnapshot> snapshots)
      throws IOException {
    var writer = new MirroredFileWriter(directory, file);
    for (ClientSnapshot snapshot : snapshots) {
      snapshot.writeItems(writer);
    }
    writer.finishFile();
  }

  /**
   * Merges a client file into the tables of its logs, and returns its item count.
   *
   * @throws io.chainlog.protocol.MalformedDataException if both copies of a chunk are damaged
   */
  public static long mergeFile(
      StorageDirectory directory, StoreFile file, IntFunction<ClientTable> tableOfLog)
      throws IOException {
    MirroredFileReader reader = MirroredFileReader.openFile(directory, file);
    long itemCount = 0;
    for (ByteBuffer item = reader.readItem(); item.hasRemaining(); item = reader.readItem()) {
      ClientTable table = tableOfLog.apply(item.getInt());
      for (int remaining = item.getInt(); remaining > 0; remaining--) {
        table.mergeItem(reader.readItem());
        itemCount++;
      }
    }
    return itemCount;
  }

  private void writeItems(MirroredFileWriter writer) throws IOException {
    writer.beginItem(2 * Integer.BYTES).putInt(logId).putInt(getClientCount());
    for (int client = clients.nextSetBit(0); client >= 0; client = clients.nextSetBit(client + 1)) {
      ClientTable.putClientId(
              writer.beginItem(ClientTable.MAX_ITEM_BYTES), idStarts, idBytes, client)
          .putLong(highestIds[client])
          .putLong(ClientTable.getTrimmedId(trimmedIdLimits, client));
    }
  }
}

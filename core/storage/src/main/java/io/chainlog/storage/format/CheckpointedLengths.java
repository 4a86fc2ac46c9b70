package io.chainlog.storage.format;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.format.StoreFile.Kind;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** Reads the list of data files that begins a checkpoint of every format version. */
public final class CheckpointedLengths {
  private CheckpointedLengths() {}

  /** Returns the length of each data file that an intact part of any checkpoint lists. */
  public static Map<StoreFile, Integer> readLengths(StorageDirectory directory) throws IOException {
    var lengths = new HashMap<StoreFile, Integer>();
    for (String name : directory.listFiles()) {
      StoreFile file = StoreFile.parseName(name);
      if (file != null && isCheckpoint(file)) {
        try {
          addLengths(MirroredFileReader.openFile(directory, getOriginal(file)), file, lengths);
        } catch (MalformedDataException _) {
          // A damaged checkpoint proves nothing about the remaining files.
        }
      }
    }
    return lengths;
  }

  public static boolean isCheckpoint(StoreFile file) {
    return file.kind() == Kind.CHECKPOINT || file.kind() == Kind.CHECKPOINT_MIRROR;
  }

  private static StoreFile getOriginal(StoreFile copy) {
    return StoreFile.createIdentity(copy.storageId(), Kind.CHECKPOINT, copy.number());
  }

  private static void addLengths(
      MirroredFileReader reader, StoreFile checkpoint, Map<StoreFile, Integer> lengths)
      throws IOException {
    ByteBuffer header = reader.readItem();
    if (header.getInt() > ClusterVersion.LATEST) {
      return;
    }
    // The cluster id and two file numbers follow the version.
    header.position(header.position() + 3 * Long.BYTES);
    for (int remaining = reader.readItem().getInt(); remaining > 0; remaining--) {
      ByteBuffer item = reader.readItem();
      Kind kind = item.get() == 1 ? Kind.COPY : Kind.STREAM;
      StoreFile file = StoreFile.createIdentity(checkpoint.storageId(), kind, item.getLong());
      lengths.put(file, item.getInt());
      // The counts of batch bytes and index rows follow the length.
      item.position(item.position() + 2 * Integer.BYTES);
    }
  }
}

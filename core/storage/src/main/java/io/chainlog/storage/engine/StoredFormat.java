package io.chainlog.storage.engine;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.format.MirroredFileReader;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/** Reads the format version of a node's directory, and changes nothing in it. */
public final class StoredFormat {
  private StoredFormat() {}

  /**
   * Returns whether opening the store would raise its format without a committed cluster version.
   */
  public static boolean needsConversion(StorageDirectory directory) throws IOException {
    List<StoreFile> files =
        directory.listFiles().stream().map(StoreFile::parseName).filter(Objects::nonNull).toList();
    for (StoreFile checkpoint : CheckpointSelector.listCheckpoints(files)) {
      try {
        return MirroredFileReader.openFile(directory, checkpoint).readItem().getInt()
            < ClusterVersion.OLDEST;
      } catch (MalformedDataException _) {
        // Recovery also continues with the checkpoint before an incomplete one.
      }
    }
    return false;
  }
}

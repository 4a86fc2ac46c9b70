package io.chainlog.storage.engine;

import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.format.StoreFile.Kind;
import io.chainlog.storage.io.ReadRetryDirectory;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the checkpoint that recovery starts from. A directory holds files of several storage ids if
 * a start once found no checkpoint. The store that it then created lists the others as abandoned.
 */
final class CheckpointSelector {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointSelector.class);

  private final ReadRetryDirectory directory;

  CheckpointSelector(ReadRetryDirectory directory) {
    this.directory = directory;
  }

  /**
   * Returns the state in the newest intact checkpoint of each store that no other has abandoned.
   *
   * @throws IOException if a read error hides a checkpoint, because an older one would lose entries
   */
  List<StoreState> readNewestStates(List<StoreFile> files) throws IOException {
    var statesByStorageId = new LinkedHashMap<Long, StoreState>();
    var abandonedIds = new HashSet<Long>();
    for (StoreFile checkpoint : listCheckpoints(files)) {
      if (!statesByStorageId.containsKey(checkpoint.storageId())
          && !abandonedIds.contains(checkpoint.storageId())) {
        StoreState state = tryReadState(checkpoint);
        if (state != null) {
          statesByStorageId.put(state.storageId, state);
          abandonedIds.addAll(state.abandonedStorageIds);
        }
      }
    }
    statesByStorageId.keySet().removeAll(abandonedIds);
    return List.copyOf(statesByStorageId.values());
  }

  /** Returns the checkpoints of which a copy exists, from the highest number down. */
  static List<StoreFile> listCheckpoints(List<StoreFile> files) {
    return files.stream()
        .filter(file -> file.kind() == Kind.CHECKPOINT || file.kind() == Kind.CHECKPOINT_MIRROR)
        .map(file -> StoreFile.createIdentity(file.storageId(), Kind.CHECKPOINT, file.number()))
        .distinct()
        .sorted(Comparator.comparingLong(StoreFile::number).reversed())
        .toList();
  }

  @Nullable StoreState tryReadState(StoreFile checkpoint) throws IOException {
    List<String> names = List.of(checkpoint.name(), checkpoint.getCompanion().name());
    try {
      StoreState state = Checkpoint.readState(directory, checkpoint);
      syncAnyCopy(names);
      return state;
    } catch (MalformedDataException e) {
      directory.checkReadsSucceeded(names);
      LOGGER.warn("ignoring an incomplete checkpoint: {}", e.getMessage());
      return null;
    }
  }

  private void syncAnyCopy(List<String> names) throws IOException {
    var errors = new ArrayList<IOException>();
    for (String name : names) {
      try {
        directory.syncFile(name);
      } catch (FileSystemException e) {
        LOGGER.warn("cannot open file={}: {}", name, e.toString());
        errors.add(e);
      }
    }
    if (errors.size() == names.size()) {
      throw errors.getFirst();
    }
  }
}

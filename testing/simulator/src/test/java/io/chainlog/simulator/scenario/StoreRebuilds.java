package io.chainlog.simulator.scenario;

import io.chainlog.simulator.cluster.SimulatedNode;
import io.chainlog.storage.engine.CheckpointRebuilder;
import io.chainlog.storage.format.RecordScanner;
import io.chainlog.storage.format.ScannedRecord;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Does what {@code node rebuild} does to a simulated node. */
final class StoreRebuilds {
  private StoreRebuilds() {}

  /** Restarts {@code node} without the data files that end before {@code firstKeptOffset}. */
  static void rebuildStore(SimulatedNode node, long firstKeptOffset, RandomGenerator random)
      throws IOException {
    long clusterId = node.getProcess().getStore().getClusterId();
    node.crashProcess();
    StorageDirectory directory = node.getDirectory();
    var dataFiles = new ArrayList<StoreFile>();
    for (String name : directory.listFiles()) {
      StoreFile file = StoreFile.parseName(name);
      if (file != null && file.isDataFile() && findEndOffset(directory, file) >= firstKeptOffset) {
        dataFiles.add(file);
      } else if (file == null || !file.isClientRun()) {
        directory.deleteFile(name);
      }
    }
    CheckpointRebuilder.rebuildCheckpoint(
        directory,
        dataFiles,
        Set.of(Scenario.LOG_ID),
        /* assumesComplete= */ false,
        new CheckpointRebuilder.Identity(clusterId, random.nextLong(1, Long.MAX_VALUE)),
        random);
    node.startProcess();
  }

  private static long findEndOffset(StorageDirectory directory, StoreFile file) throws IOException {
    var scanner = new RecordScanner(directory, file, directory.getFileSize(file.name()));
    long endOffset = 0;
    for (ScannedRecord record; (record = scanner.readRecord()) != null; ) {
      endOffset =
          Math.max(
              endOffset,
              record.batch() == null ? record.frame().offset() : record.batch().getEndOffset());
    }
    return endOffset;
  }
}

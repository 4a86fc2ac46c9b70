package io.chainlog.storage.engine;

import io.chainlog.storage.dedup.ClientRun;
import io.chainlog.storage.dedup.ClientRunReader;
import io.chainlog.storage.dedup.ClientRunWriter;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Merges the runs of the client index, and rewrites them after damage to one copy or the deletion
 * of a replica.
 */
final class ClientMerger {
  /** The size of a data file divided by that of its checkpoint's run, for entries of 1 KB. */
  private static final int DATA_BYTES_PER_RUN_BYTE = 128;

  private final StoreRuntime runtime;
  private final StoreState storeState;
  private final CheckpointRequests checkpoints;
  private final DiskSpace space;
  private final MergeSelector<ClientRun> selector;
  private Set<Integer> indexIds = Set.of();

  ClientMerger(
      StoreRuntime runtime,
      StoreState storeState,
      CheckpointRequests checkpoints,
      DiskSpace space,
      long dataFileBytes) {
    this.runtime = runtime;
    this.storeState = storeState;
    this.checkpoints = checkpoints;
    this.space = space;
    this.selector =
        new MergeSelector<>(
            Math.ceilDiv(dataFileBytes, DATA_BYTES_PER_RUN_BYTE), ClientRun::byteCount);
  }

  void repairRun(ClientRun run) {
    selector.requestRewrite(run);
    startMerges();
  }

  void startMerges() {
    Set<Integer> previousIndexIds = indexIds;
    indexIds = storeState.getLogIdsByIndexId().keySet();
    if (!indexIds.containsAll(previousIndexIds)) {
      storeState.clients.getRuns().forEach(selector::requestRewrite);
    }
    for (List<ClientRun> inputs :
        selector.selectMerges(storeState.clients.getRuns(), Long.MAX_VALUE)) {
      if (space.hasSpaceFor(2 * inputs.stream().mapToLong(ClientRun::byteCount).sum())) {
        startMerge(inputs);
      }
    }
  }

  /** Writes a run from {@code reader} in background steps, and passes whether that succeeded. */
  void writeRun(ClientRunReader reader, ClientRunWriter writer, Consumer<Boolean> callback) {
    runtime
        .tasks()
        .runRead(
            TaskQueue.BACKGROUND,
            () -> writer.writeRows(runtime.directory()),
            finished -> {
              if (finished) {
                callback.accept(true);
              } else {
                writeRun(reader, writer, callback);
              }
            },
            () -> {
              if (reader.hasReadError()) {
                runtime
                    .scheduler()
                    .schedule(
                        runtime.getCheckpointDelayNanos(),
                        () -> writeRun(reader, writer, callback));
                return;
              }
              storeState.abandonClientRun(reader.getUnreadableRun());
              callback.accept(false);
            });
  }

  private void startMerge(List<ClientRun> inputs) {
    selector.recordStart(inputs);

    var reader = new ClientRunReader(runtime.directory(), inputs);
    StoreFile outputFile = storeState.allocateFile(StoreFile.Kind.CLIENT_RUN);
    ClientRunWriter writer =
        ClientRunWriter.prepareMerge(outputFile, reader, indexIds)
            .withLogIds(storeState.getLogIdsByIndexId());
    writeRun(reader, writer, _ -> finishMerge(inputs, writer.getRun()));
  }

  /** A merge that failed has lost one of its inputs. */
  private void finishMerge(List<ClientRun> inputs, ClientRun output) {
    if (storeState.clients.getRuns().containsAll(inputs)) {
      storeState.clients.replaceRuns(inputs, List.of(output));
      inputs.forEach(storeState::retireClientRun);
    } else {
      storeState.retireClientRun(output);
    }
    checkpoints.requestCheckpoint(selector.recordEnd(inputs));
    startMerges();
  }
}

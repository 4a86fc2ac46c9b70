package io.chainlog.storage.engine;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.storage.dedup.ClientRun;
import io.chainlog.storage.dedup.ClientRunReader;
import io.chainlog.storage.dedup.ClientRunWriter;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageExecutor.TaskQueue;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Merges the runs of the client index, and rewrites them after damage to one copy or the deletion
 * of a replica.
 */
final class ClientMerger {
  /** The size of a data file divided by that of its checkpoint's run, for entries of 1 KB. */
  private static final int DATA_BYTES_PER_RUN_BYTE = 128;

  private static final long READ_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(256);

  /** Another replica may import this index while its clock and its last timestamp are behind. */
  private static final long EXPIRY_MARGIN_MS = TimeUnit.DAYS.toMillis(1);

  private final StoreRuntime runtime;
  private final StoreState storeState;
  private final CheckpointRequests checkpoints;
  private final DiskSpace space;
  private final MergeSelector<ClientRun> selector;

  /** The value of {@link StoreState#deletedLogCount} at the last selection of merges. */
  private long deletedLogCount;

  /** Runs with a recent read error. Merges omit them, so that the other runs do not accumulate. */
  private final Set<ClientRun> unreadableRuns = new HashSet<>();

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
    this.deletedLogCount = storeState.deletedLogCount;
    this.selector =
        new MergeSelector<>(
            Math.ceilDiv(dataFileBytes, DATA_BYTES_PER_RUN_BYTE), ClientRun::byteCount);
  }

  void repairRun(ClientRun run) {
    selector.requestRewrite(run);
    startMerges();
  }

  void startMerges() {
    if (deletedLogCount != storeState.deletedLogCount) {
      deletedLogCount = storeState.deletedLogCount;
      storeState.clients.getRuns().forEach(selector::requestRewrite);
    }
    List<ClientRun> readableRuns =
        storeState.clients.getRuns().stream().filter(run -> !unreadableRuns.contains(run)).toList();
    for (List<ClientRun> inputs : selector.selectMerges(readableRuns, Long.MAX_VALUE)) {
      if (space.hasSpaceFor(2 * inputs.stream().mapToLong(ClientRun::byteCount).sum())) {
        startMerge(inputs);
      }
    }
  }

  /** Writes a run from {@code reader} in background steps, and passes whether that succeeded. */
  void writeRun(ClientRunReader reader, ClientRunWriter writer, Consumer<Boolean> callback) {
    writeRows(
        reader,
        writer,
        callback,
        () ->
            runtime
                .scheduler()
                .schedule(
                    runtime.getCheckpointDelayNanos(), () -> writeRun(reader, writer, callback)));
  }

  private void writeRows(
      ClientRunReader reader,
      ClientRunWriter writer,
      Consumer<Boolean> callback,
      Runnable readErrorHandler) {
    runtime
        .tasks()
        .runRead(
            TaskQueue.BACKGROUND,
            () -> writer.writeRows(runtime.directory()),
            finished -> {
              if (finished) {
                callback.accept(true);
              } else {
                writeRows(reader, writer, callback, readErrorHandler);
              }
            },
            () -> {
              if (reader.hasReadError()) {
                readErrorHandler.run();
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
        ClientRunWriter.prepareMerge(outputFile, reader, computeExpiryLimitsMs())
            .withLogIds(storeState.getLogIdsByIndexId());
    writeRows(
        reader,
        writer,
        isWritten -> finishMerge(inputs, writer.getRun(), isWritten),
        () -> {
          postponeRun(reader.getUnreadableRun());
          finishMerge(inputs, writer.getRun(), /* isWritten= */ false);
        });
  }

  /**
   * A head of release 1.1.0 refuses no expired client id, so none is forgotten while it can run.
   */
  private Map<Integer, Long> computeExpiryLimitsMs() {
    boolean mayForget = storeState.clusterVersion >= ClusterVersion.RELEASE_1_2;
    return storeState.logs.values().stream()
        .collect(
            Collectors.toMap(
                log -> log.clients.indexId,
                log -> mayForget ? log.lastTimestampMs - EXPIRY_MARGIN_MS : 0));
  }

  private void postponeRun(ClientRun run) {
    unreadableRuns.add(run);
    runtime
        .scheduler()
        .schedule(
            READ_RETRY_DELAY_NANOS,
            () -> {
              unreadableRuns.remove(run);
              repairRun(run);
            });
  }

  private void finishMerge(List<ClientRun> inputs, ClientRun output, boolean isWritten) {
    if (isWritten && storeState.clients.getRuns().containsAll(inputs)) {
      storeState.clients.replaceRuns(inputs, List.of(output));
      inputs.forEach(storeState::retireClientRun);
    } else {
      storeState.retireClientRun(output);
    }
    checkpoints.requestCheckpoint(selector.recordEnd(inputs));
    startMerges();
  }
}

package io.chainlog.storage.engine;

import io.chainlog.storage.dedup.ClientRun;
import io.chainlog.storage.dedup.ClientRunReader;
import io.chainlog.storage.dedup.ClientRunWriter;
import io.chainlog.storage.format.StoreFile;
import io.chainlog.storage.io.StorageExecutor.Lane;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Merges the runs of the client index, and rewrites a run of which one copy is damaged. */
final class ClientMerger {
  /** The size of a data file divided by that of its checkpoint's run, for entries of 1 KB. */
  private static final int DATA_BYTES_PER_RUN_BYTE = 128;

  private final SharedFileStore store;
  private final StoreState state;
  private final MergeSelector<ClientRun> selector;

  ClientMerger(SharedFileStore store, StoreState state, long dataFileBytes) {
    this.store = store;
    this.state = state;
    this.selector =
        new MergeSelector<>(
            Math.ceilDiv(dataFileBytes, DATA_BYTES_PER_RUN_BYTE), ClientRun::byteCount);
  }

  void repairRun(ClientRun run) {
    selector.addDamagedRun(run);
    startMerges();
  }

  void startMerges() {
    for (List<ClientRun> inputs : selector.selectMerges(state.clients.getRuns())) {
      if (store.hasSpaceFor(2 * inputs.stream().mapToLong(ClientRun::byteCount).sum())) {
        startMerge(inputs);
      }
    }
  }

  /** Writes a run from {@code reader} in background steps, and passes whether that succeeded. */
  void writeRun(ClientRunReader reader, ClientRunWriter writer, Consumer<Boolean> callback) {
    store.tasks.runRead(
        Lane.BACKGROUND,
        () -> writer.writeRows(store.directory),
        finished -> {
          if (finished) {
            callback.accept(true);
          } else {
            writeRun(reader, writer, callback);
          }
        },
        () -> {
          state.abandonClientRun(reader.getUnreadableRun());
          callback.accept(false);
        });
  }

  private void startMerge(List<ClientRun> inputs) {
    selector.recordStart(inputs);
    Set<Integer> indexIds =
        state.logs.values().stream().map(log -> log.clients.indexId).collect(Collectors.toSet());
    var reader = new ClientRunReader(store.directory, inputs);
    StoreFile outputFile = state.allocateFile(StoreFile.Kind.CLIENT_RUN);
    ClientRunWriter writer = ClientRunWriter.prepareMerge(outputFile, reader, indexIds);
    writeRun(reader, writer, _ -> finishMerge(inputs, writer.getRun()));
  }

  /** A merge that failed has lost one of its inputs. */
  private void finishMerge(List<ClientRun> inputs, ClientRun output) {
    if (state.clients.getRuns().containsAll(inputs)) {
      state.clients.replaceRuns(inputs, List.of(output));
      inputs.forEach(state::retireClientRun);
    } else {
      state.retireClientRun(output);
    }
    store.checkpointer.requestCheckpoint(selector.recordEnd(inputs));
    startMerges();
  }
}

package io.chainlog.simulator.compaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogName;
import io.chainlog.client.core.ClientCore;
import io.chainlog.cluster.TopicConfig;
import io.chainlog.cluster.TopicSetting;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.Request;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.invariant.ReferenceLog;
import io.chainlog.simulator.runtime.EventLoop;
import io.chainlog.simulator.workload.ClientMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writers, readers and competing compactors of the first log of a compacted topic. */
public final class CompactionWorkload implements AutoCloseable {
  public static final int KEY_COUNT = 40;
  public static final String CLIENT_MACHINE = "application";
  static final LogName LOG = new LogName(Operator.TOPIC, 0);

  private static final String CLIENT_ID = "writer";
  private static final int COMPACTOR_COUNT = 3;
  private static final int WRITER_COUNT = 3;
  private static final int MAX_READER_COUNT = 4;

  private final EventLoop loop;
  private final ReferenceLog log;
  private final ClientCore client;
  private final long deleteRetentionMs;
  private final List<SimulatedCompactor> compactors = new ArrayList<>();
  private final ArrayDeque<RestoringReader> readers = new ArrayDeque<>();
  private long nextRequestId;
  private boolean hasLoad;

  /** The topic must exist with {@code config}. */
  public CompactionWorkload(SimulatedCluster cluster, Operator operator, TopicConfig config) {
    this(cluster, operator, config, "", 100);
  }

  /**
   * Creates a workload with other machines or compactors.
   *
   * @param machinePrefix a client keeps to its first cluster, so a restored one needs new machines
   * @param minKeyBytes the least memory that a compactor has for keys
   */
  public CompactionWorkload(
      SimulatedCluster cluster,
      Operator operator,
      TopicConfig config,
      String machinePrefix,
      long minKeyBytes) {
    loop = cluster.getLoop();
    log = cluster.getChecker().getLog(cluster.getChains().getFirst().logId());
    deleteRetentionMs = config.getNumber(TopicSetting.DELETE_RETENTION_MS);
    client =
        new ClientMachine(cluster, machinePrefix + CLIENT_MACHINE, ClientOptions.UNLIMITED_TIMEOUT)
            .createClient(CLIENT_ID);
    for (int index = 0; index < COMPACTOR_COUNT; index++) {
      compactors.add(
          new SimulatedCompactor(
              cluster, operator, machinePrefix + "compactor" + index, minKeyBytes));
    }
  }

  public ReferenceLog getLog() {
    return log;
  }

  public void startCompactors() {
    compactors.forEach(SimulatedCompactor::startProcess);
  }

  /** Starts random appends and readers, and the faults of the compactors. */
  public void startLoad() {
    hasLoad = true;
    compactors.forEach(compactor -> compactor.setFaultProbability(0.05));
    // Concurrent appends share batches, which a compaction then splits.
    for (int index = 0; index < WRITER_COUNT; index++) {
      appendRandomEntry();
    }
    replaceReader();
  }

  public void stopLoad() {
    hasLoad = false;
    compactors.forEach(compactor -> compactor.setFaultProbability(0));
  }

  /** A null {@code payload} makes it a tombstone. */
  public CompletableFuture<Long> appendEntry(@Nullable String key, byte @Nullable [] payload) {
    var extension =
        new EntryExtension(key == null ? null : key.getBytes(UTF_8), List.of(), payload == null, 0);
    return client.appendGroup(
        LOG,
        Request.NO_REQUEST_ID,
        Request.AppendGroup.NO_LIMIT,
        EntryFormat.encodeEntry(
            CLIENT_ID.getBytes(UTF_8),
            nextRequestId++,
            payload == null ? new byte[0] : payload,
            extension),
        /* sender= */ null);
  }

  public RestoringReader startReader() {
    return new RestoringReader(
        loop, client, new LatestEntryOfKeyPersists(loop, log, deleteRetentionMs));
  }

  /** Ends the compactors' threads, and the random readers. */
  @Override
  public void close() {
    compactors.forEach(SimulatedCompactor::killProcess);
    readers.forEach(RestoringReader::closeReader);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The reference log has each outcome.
  private void appendRandomEntry() {
    if (!hasLoad) {
      return;
    }
    String key = "key-" + (loop.drawLogUniform(1, KEY_COUNT) - 1);
    var payload = new byte[(int) loop.drawLogUniform(1, 600)];
    loop.getRandom().nextBytes(payload);
    appendEntry(loop.drawChance(0.02) ? null : key, loop.drawChance(0.15) ? null : payload)
        .whenComplete(
            (_, _) ->
                loop.schedule(
                    EventLoop.convertMillis(loop.drawLogUniform(1, 100)), this::appendRandomEntry));
  }

  private void replaceReader() {
    if (!hasLoad) {
      return;
    }
    if (readers.size() == MAX_READER_COUNT) {
      readers.remove().closeReader();
    }
    readers.add(startReader());
    readers.getLast().setPauses(loop.getRandom().nextDouble(0.3), loop.drawLogUniform(1, 500));
    loop.schedule(EventLoop.convertMillis(loop.drawLogUniform(20, 1000)), this::replaceReader);
  }
}

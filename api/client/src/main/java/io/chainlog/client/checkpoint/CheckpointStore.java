package io.chainlog.client.checkpoint;

import static java.util.Objects.requireNonNull;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.protocol.TopicNames;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Keeps readers' positions as entries of a topic, so checkpoints are as durable as appends and the
 * controllers never see them. Nothing is saved unless the application asks. Thread-safe.
 *
 * <p>The checkpoint {@code NAME} of log {@code TOPIC/INDEX} is the register {@code
 * NAME:TOPIC:INDEX:LOG_ID} of a {@link CheckpointTopic}.
 */
public final class CheckpointStore {
  public static final String DEFAULT_TOPIC = TopicNames.CHECKPOINTS;

  private final ChainlogClient client;
  private final CheckpointTopic topic;
  private final CheckpointedLogs logs;
  private final CheckpointLister lister;
  private final Map<CheckpointId, CheckpointWriter> writers = new ConcurrentHashMap<>();

  /** Uses the topic {@value #DEFAULT_TOPIC}, which an operator creates once. */
  public CheckpointStore(ChainlogClient client) {
    this(client, DEFAULT_TOPIC);
  }

  /** Only the default topic is compacted by the nodes and protected from trims. */
  public CheckpointStore(ChainlogClient client, String checkpointTopic) {
    this.client = client;
    this.topic = new CheckpointTopic(client, checkpointTopic);
    this.logs = new CheckpointedLogs(client);
    this.lister = new CheckpointLister(topic, logs);
  }

  /**
   * Makes loads and saves for {@code log} fail with {@code UNKNOWN_TOPIC} unless it has {@code
   * logId}. Otherwise the first of them determines the id.
   */
  public void pinLogId(LogName log, int logId) {
    logs.pinLogId(log, logId);
  }

  /** Returns the offset of {@link #loadPosition}. */
  public CompletableFuture<OptionalLong> loadOffset(String name, LogName log) {
    return loadPosition(name, log)
        .thenApply(position -> position.stream().mapToLong(ReadPosition::offset).findAny());
  }

  /**
   * Returns the saved position, or empty if there never was one. It fails with {@code
   * HISTORY_CHANGED} if the log no longer holds the entry that the reader processed last.
   */
  public CompletableFuture<Optional<ReadPosition>> loadPosition(String name, LogName log) {
    return loadRecord(new CheckpointId(name, log))
        .thenApply(record -> record.map(CheckpointRecord::position));
  }

  /** Like {@link #loadPosition}, with the metadata. */
  public CompletableFuture<Optional<CheckpointRecord>> loadRecord(CheckpointId id) {
    return readRecord(id)
        .thenCompose(
            record -> {
              if (record.isEmpty()) {
                getWriter(id).recordLoad(null);
                return CompletableFuture.completedFuture(record);
              }
              return checkRecord(id.log(), record.get())
                  .thenApply(
                      unused -> {
                        getWriter(id).recordLoad(record.get());
                        return record;
                      });
            });
  }

  /** Fails with {@code HISTORY_CHANGED} if {@code record} belongs to another history of the log. */
  public CompletableFuture<Void> checkRecord(LogName log, CheckpointRecord record) {
    return logs.checkPosition(log, record.position(), record.epoch()).thenAccept(unused -> {});
  }

  /**
   * Like {@link #savePosition}. It reads the previous entry, and fails past the end of the log, or
   * with {@code HISTORY_CHANGED} if the log has lost the position that this store last loaded or
   * saved.
   */
  public CompletableFuture<Void> saveOffset(String name, LogName log, long nextOffset) {
    return savePosition(name, log, ReadPosition.ofOffset(nextOffset));
  }

  /**
   * Records that the application has processed every entry before {@code position}. It may be
   * called for each entry: ascending calls made during a save are merged into one save of the last
   * value. Closing the client waits for it, and a failure is logged.
   *
   * <p>It fails with {@code STALE_CHECKPOINT} if it would undo a change of another instance or an
   * operator that this store has not loaded.
   */
  public CompletableFuture<Void> savePosition(String name, LogName log, ReadPosition position) {
    return saveRecord(new CheckpointId(name, log), position, "");
  }

  /** Like {@link #savePosition}, with a text that {@link #loadRecord} returns. */
  public CompletableFuture<Void> saveRecord(
      CheckpointId id, ReadPosition position, String metadata) {
    return saveRecord(id, position, metadata, 0);
  }

  /**
   * If {@code maxEpoch} is above 0, the save does not read the log. A load then fails with {@code
   * HISTORY_CHANGED} if the entry before {@code position} is missing or has a higher epoch.
   */
  public CompletableFuture<Void> saveRecord(
      CheckpointId id, ReadPosition position, String metadata, long maxEpoch) {
    return saveRecord(id, position, metadata, maxEpoch, CompletableFuture::allOf);
  }

  /**
   * Like {@link #saveRecord(CheckpointId, ReadPosition, String, long)}, but it replaces a value
   * that this store has not loaded or saved only if that was stored before a successful call of
   * {@code guard}, and fails if a call fails.
   */
  public CompletableFuture<Void> saveRecord(
      CheckpointId id,
      ReadPosition position,
      String metadata,
      long maxEpoch,
      Supplier<CompletableFuture<?>> guard) {
    return getWriter(id)
        .submitSave(
            new CheckpointWriter.Save(position, metadata, /* isReset= */ false, guard, maxEpoch));
  }

  /** Sets a checkpoint whatever its value is. Running readers cannot undo that. */
  public CompletableFuture<Void> resetOffset(String name, LogName log, long nextOffset) {
    return resetRecord(new CheckpointId(name, log), ReadPosition.ofOffset(nextOffset), "");
  }

  /** Like {@link #resetOffset}, with a text that {@link #loadRecord} returns. */
  public CompletableFuture<Void> resetRecord(
      CheckpointId id, ReadPosition position, String metadata) {
    return replaceRecord(id, position, metadata, 0, CompletableFuture::allOf);
  }

  /**
   * Like {@link #resetRecord}, but it replaces only a value that was stored before a successful
   * call of {@code guard}, and fails if a call fails.
   *
   * @param maxEpoch as in {@link #saveRecord(CheckpointId, ReadPosition, String, long)}
   */
  public CompletableFuture<Void> replaceRecord(
      CheckpointId id,
      ReadPosition position,
      String metadata,
      long maxEpoch,
      Supplier<CompletableFuture<?>> guard) {
    return getWriter(id)
        .submitSave(
            new CheckpointWriter.Save(position, metadata, /* isReset= */ true, guard, maxEpoch));
  }

  /**
   * Deletes a checkpoint after this store's earlier saves, and returns whether it existed. The next
   * save of a store that has loaded or saved it fails with {@code STALE_CHECKPOINT}.
   */
  public CompletableFuture<Boolean> deleteCheckpoint(String name, LogName log) {
    return deleteCheckpoint(new CheckpointId(name, log), value -> CompletableFuture.allOf());
  }

  /** Like {@link #deleteCheckpoint(String, LogName)}, for a value that {@code guard} accepts. */
  public CompletableFuture<Boolean> deleteCheckpoint(
      CheckpointId id, CheckpointTopic.DeletionGuard guard) {
    CheckpointWriter writer = getWriter(id);
    return writer
        .awaitSaves()
        .thenCompose(unused -> logs.findCurrentClientId(id))
        .thenCompose(clientId -> topic.deleteRegister(clientId, guard))
        .thenApply(
            hasExisted -> {
              writer.recordLoad(null);
              return hasExisted;
            });
  }

  /**
   * Deletes every checkpoint with this name, those of deleted topics included, and the Kafka
   * consumer group of that name. Returns false if there was neither.
   *
   * <p>It fails with {@code INVALID_ARGUMENT} while that group has members.
   */
  public CompletableFuture<Boolean> deleteReader(String name) {
    CheckpointId.checkName(name);
    List<CheckpointWriter> ownWriters =
        writers.entrySet().stream()
            .filter(writer -> writer.getKey().name().equals(name))
            .map(Map.Entry::getValue)
            .toList();
    return Futures.mapConcurrently(ownWriters, CheckpointWriter::awaitSaves)
        .thenCompose(unused -> new ReaderDeletion(topic, name).deleteRegisters())
        .thenApply(
            hasExisted -> {
              ownWriters.forEach(writer -> writer.recordLoad(null));
              return hasExisted;
            });
  }

  /** Returns the checkpoint and the log's range after it, from which the lag follows. */
  public CompletableFuture<CheckpointStatus> getStatus(String name, LogName log) {
    var id = new CheckpointId(name, log);
    return readRecord(id)
        .thenCompose(
            record ->
                record.isEmpty()
                    ? logs.getOffsetRange(log)
                        .thenApply(range -> new CheckpointStatus(OptionalLong.empty(), range))
                    : lister
                        .findStatuses(Map.of(id, record))
                        .thenApply(statuses -> requireNonNull(statuses.get(id))))
        .exceptionallyCompose(
            failure ->
                CheckpointTopic.isValueLost(failure)
                    ? lister
                        .findStatuses(Map.of(id, Optional.empty()))
                        .thenApply(statuses -> requireNonNull(statuses.get(id)))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Returns every checkpoint whose log still has its name, by name and log. */
  public CompletableFuture<List<CheckpointId>> listCheckpoints() {
    return lister.listIds();
  }

  /**
   * Returns the unverified values of the listed checkpoints that match {@code filter}, in order. A
   * value is empty if it {@linkplain CheckpointStatus#isLost is lost}. The listing fails with
   * {@code OVERLOADED} if it exceeds an eighth of the heap.
   */
  public CompletableFuture<Map<CheckpointId, Optional<CheckpointRecord>>> listOptionalRecords(
      Predicate<CheckpointId> filter, boolean includesMetadata) {
    return lister.listRecords(filter, includesMetadata);
  }

  /** Like {@link #listOptionalRecords}, but it reads only the registers {@code clientIds}. */
  public CompletableFuture<Map<CheckpointId, Optional<CheckpointRecord>>> lookUpRecords(
      Set<String> clientIds) {
    return lister.lookUpRecords(clientIds);
  }

  /** Like {@link #listOptionalRecords}, but a lost value fails it with {@code REQUEST_EXPIRED}. */
  public CompletableFuture<Map<CheckpointId, CheckpointRecord>> listRecords(
      Predicate<CheckpointId> filter) {
    return listOptionalRecords(filter, /* includesMetadata= */ true)
        .thenApply(CheckpointLister::requireRecords);
  }

  /** Returns the status of every listed checkpoint, in order. */
  public CompletableFuture<Map<CheckpointId, CheckpointStatus>> listStatuses() {
    return lister
        .listRecords(id -> true, /* includesMetadata= */ false)
        .thenCompose(lister::findStatuses);
  }

  private CheckpointWriter getWriter(CheckpointId id) {
    return writers.computeIfAbsent(
        id, unused -> new CheckpointWriter(id, topic, logs, this::createSaveFuture));
  }

  /** Applications often discard this future. */
  private CompletableFuture<Void> createSaveFuture() {
    CompletableFuture<Void> future = client.createFuture();
    client.delayClose(future);
    return future;
  }

  /** Resolves the name again after the read, which may reveal that the cached log id is stale. */
  private CompletableFuture<Optional<CheckpointRecord>> readRecord(CheckpointId id) {
    return client
        .getLogId(id.log())
        .thenApply(id::formatClientId)
        .thenCompose(
            clientId ->
                topic
                    .readRegister(clientId)
                    .thenCompose(
                        value ->
                            logs.findCurrentClientId(id)
                                .thenCompose(
                                    currentClientId ->
                                        currentClientId.equals(clientId)
                                            ? CompletableFuture.completedFuture(
                                                value.map(CheckpointRecord::decodeRecord))
                                            : readRecord(id))));
  }
}

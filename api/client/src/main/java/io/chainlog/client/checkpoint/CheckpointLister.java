package io.chainlog.client.checkpoint;

import static java.util.Objects.requireNonNull;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.ReadPosition;
import io.chainlog.protocol.ErrorCode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists checkpoints with one query for each distinct log and position, however many there are. */
final class CheckpointLister {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointLister.class);
  private static final Comparator<CheckpointId> ORDER =
      Comparator.comparing(CheckpointId::name)
          .thenComparing(id -> id.log().topic())
          .thenComparingInt(id -> id.log().index());

  private record LogPosition(LogName log, ReadPosition position, long epoch) {}

  private final CheckpointTopic topic;
  private final CheckpointedLogs logs;

  CheckpointLister(CheckpointTopic topic, CheckpointedLogs logs) {
    this.topic = topic;
    this.logs = logs;
  }

  CompletableFuture<List<CheckpointId>> listIds() {
    return topic
        .listClientIds(clientId -> true)
        .thenCompose(this::findCurrentIds)
        .thenApply(ids -> List.copyOf(ids.keySet()));
  }

  /** A record is empty if it is lost. */
  CompletableFuture<Map<CheckpointId, Optional<CheckpointRecord>>> listRecords(
      Predicate<CheckpointId> filter, boolean includesMetadata) {
    return topic
        .readRegisters(createScan(filter, includesMetadata))
        .thenCompose(
            values ->
                findCurrentIds(values.keySet()).thenApply(ids -> collectRecords(ids, values)));
  }

  /** Like {@link #listRecords}, without a scan. */
  CompletableFuture<Map<CheckpointId, Optional<CheckpointRecord>>> lookUpRecords(
      Set<String> clientIds) {
    return findCurrentIds(clientIds)
        .thenCompose(
            ids ->
                topic
                    .lookUpRegisters(
                        ids.values(), createScan(id -> true, /* includesMetadata= */ true))
                    .thenApply(values -> collectRecords(ids, values)));
  }

  private static RegisterScan<Optional<CheckpointRecord>> createScan(
      Predicate<CheckpointId> filter, boolean includesMetadata) {
    return new RegisterScan<>(
        clientId -> CheckpointId.parseClientId(clientId).filter(filter).isPresent(),
        (clientId, entry) ->
            CheckpointRecord.decodeIfValid(entry)
                .map(record -> includesMetadata ? record : record.removeMetadata()),
        decoded -> decoded.map(record -> record.metadata().length()).orElse(0));
  }

  private static Map<CheckpointId, Optional<CheckpointRecord>> collectRecords(
      Map<CheckpointId, String> ids, Map<String, Optional<Optional<CheckpointRecord>>> values) {
    Map<CheckpointId, Optional<CheckpointRecord>> records = new LinkedHashMap<>();
    ids.forEach(
        (id, clientId) -> {
          var stored = values.get(clientId);
          if (stored == null) {
            return;
          }
          if (stored.isPresent() && stored.get().isEmpty()) {
            LOGGER.error("Omitting checkpoint {}, whose value is invalid", clientId);
          } else {
            records.put(id, stored.orElse(Optional.empty()));
          }
        });
    return records;
  }

  static Map<CheckpointId, CheckpointRecord> requireRecords(
      Map<CheckpointId, Optional<CheckpointRecord>> optionalRecords) {
    Map<CheckpointId, CheckpointRecord> records = new LinkedHashMap<>();
    optionalRecords.forEach(
        (id, record) -> {
          if (record.isEmpty()) {
            throw new ChainlogException(
                ErrorCode.REQUEST_EXPIRED,
                "checkpoint %s of log %s is lost and needs a reset".formatted(id.name(), id.log()));
          }
          records.put(id, record.get());
        });
    return records;
  }

  CompletableFuture<Map<CheckpointId, CheckpointStatus>> findStatuses(
      Map<CheckpointId, Optional<CheckpointRecord>> records) {
    Map<CheckpointId, LogPosition> positions = new HashMap<>();
    records.forEach(
        (id, stored) ->
            stored.ifPresent(
                record ->
                    positions.put(
                        id, new LogPosition(id.log(), record.position(), record.epoch()))));
    return queryDistinct(
            positions.values().stream(),
            saved -> logs.findRefusalCode(saved.log(), saved.position(), saved.epoch()))
        .thenCombine(
            queryDistinct(records.keySet().stream().map(CheckpointId::log), logs::getOffsetRange),
            (refusalCodes, ranges) -> {
              Map<CheckpointId, CheckpointStatus> statuses = new LinkedHashMap<>();
              for (CheckpointId id : records.keySet()) {
                LogPosition saved = positions.get(id);
                LogRange range = requireNonNull(ranges.get(id.log()));
                ErrorCode code =
                    saved == null ? null : requireNonNull(refusalCodes.get(saved)).orElse(null);
                statuses.put(
                    id,
                    new CheckpointStatus(
                        saved == null
                            ? OptionalLong.empty()
                            : OptionalLong.of(saved.position().offset()),
                        range,
                        /* hasHistoryChanged= */ code == ErrorCode.HISTORY_CHANGED,
                        /* isLost= */ saved == null,
                        /* isUnverifiable= */ code != null && code != ErrorCode.HISTORY_CHANGED));
              }
              return statuses;
            });
  }

  /**
   * Returns, in order, the checkpoints whose log name and log id still match, with their client
   * ids.
   */
  private CompletableFuture<Map<CheckpointId, String>> findCurrentIds(Set<String> clientIds) {
    var parsedIds = new HashMap<String, CheckpointId>();
    for (String clientId : clientIds) {
      CheckpointId.parseClientId(clientId).ifPresent(id -> parsedIds.put(clientId, id));
    }
    return queryDistinct(
            parsedIds.values().stream().map(id -> id.log().topic()), logs::findCurrentLogIds)
        .thenApply(
            logIdsByTopic -> {
              Map<CheckpointId, String> currentIds = new TreeMap<>(ORDER);
              parsedIds.forEach(
                  (clientId, id) -> {
                    List<Integer> logIds = requireNonNull(logIdsByTopic.get(id.log().topic()));
                    if (id.log().index() < logIds.size()
                        && id.formatClientId(logIds.get(id.log().index())).equals(clientId)) {
                      currentIds.put(id, clientId);
                    }
                  });
              return currentIds;
            });
  }

  private static <K, V> CompletableFuture<Map<K, V>> queryDistinct(
      Stream<K> keys, Function<K, CompletableFuture<V>> query) {
    return Futures.mapConcurrently(
            keys.distinct().toList(),
            key -> query.apply(key).thenApply(value -> Map.entry(key, value)))
        .thenApply(
            entries ->
                entries.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }
}

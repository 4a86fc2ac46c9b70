package io.chainlog.client.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.AppendResult;
import io.chainlog.client.AutomaticRequestIds;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.LogRange;
import io.chainlog.client.NewEntry;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Header;
import io.chainlog.protocol.KeyHash;
import io.chainlog.protocol.Request;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A topic as a set of compare-and-set registers. A register is a client id, and its value is the
 * entry with that id's highest request id. A write takes the request id after the one that it has
 * read, so deduplication lets only one of several concurrent writers succeed.
 *
 * <p>A register lives in the log above 0 to which its client id maps as a key. Log 0 is the
 * registry: each client id appends one empty entry to it before its first write. In a topic of one
 * log the writes are the registry. {@link RegisterDeletion} describes deleted ones. Thread-safe.
 */
public final class CheckpointTopic {
  private static final Set<ErrorCode> CONFLICT_CODES =
      EnumSet.of(
          ErrorCode.REQUEST_ID_REUSED,
          ErrorCode.REQUEST_EXPIRED,
          ErrorCode.REQUEST_UNDECIDABLE,
          ErrorCode.PREDECESSOR_MISSING);

  /**
   * What a writer needs to know of a register.
   *
   * @param value empty if it never had one, or was deleted
   */
  public record Register(Optional<NewEntry> value, long nextRequestId) {
    public boolean isDeleted() {
      return value.isEmpty() && nextRequestId > 0;
    }
  }

  /** Runs after each read of a deletion, and cancels it by failing. A lost value is empty. */
  public interface DeletionGuard {
    CompletableFuture<?> checkValue(Optional<NewEntry> value);
  }

  private final ChainlogClient client;
  private final LogName registryLog;
  private final SecureRandom random = new SecureRandom();

  public CheckpointTopic(ChainlogClient client, String topic) {
    this.client = client;
    this.registryLog = new LogName(topic, 0);
  }

  /**
   * Returns whether a read of a register failed because its newest value was given up or trimmed.
   */
  public static boolean isValueLost(Throwable failure) {
    ErrorCode code = ChainlogException.findErrorCode(failure);
    return code != null && code.isRequestIdRetired();
  }

  /** Names what ends the state in which every register without a later write counts as lost. */
  public static String formatGapAdvice(LogName log, long gapEndOffset) {
    return "log %s may have lost any write before offset=%d; set the checkpoints of all readers, then run: chainlog log trim --topic %s --log %d --before %d"
        .formatted(log, gapEndOffset, log.topic(), log.index(), gapEndOffset);
  }

  /** Returns the register's value, or empty if it has none. See also {@link #isValueLost}. */
  public CompletableFuture<Optional<NewEntry>> readRegister(String clientId) {
    return readForWrite(clientId).thenApply(Register::value);
  }

  /** Like {@link #readRegister}, with the request id for {@link #writeRegister}. */
  public CompletableFuture<Register> readForWrite(String clientId) {
    return findLog(clientId)
        .thenCompose(
            log ->
                readRegister(log, clientId, Request.NO_REQUEST_ID)
                    .thenCompose(register -> checkGaps(log, clientId, register)));
  }

  /**
   * Writes a register, and returns false if another writer has used {@code requestId}, or if the
   * log has lost the previous id. A gap would hide the writes that later fill it.
   */
  public CompletableFuture<Boolean> writeRegister(
      String clientId, long requestId, byte[] payload, List<Header> headers) {
    // Compaction repeats a value under the next request id. With the same producer id, a write of
    // that value would succeed as a retry of the copy, even after another writer has replaced it.
    long producerId = AutomaticRequestIds.chooseProducerId(random);
    CompletableFuture<?> append =
        findLog(clientId)
            .thenCompose(
                log ->
                    RegisterDeletion.isEndId(requestId - 1)
                        ? prepareCreation(log, clientId, requestId).thenApply(unused -> log)
                        : CompletableFuture.completedFuture(log))
            .thenCompose(
                log ->
                    client.appendGroup(
                        log,
                        requestId - 1,
                        NewEntry.of(log, payload)
                            .withRequestId(requestId)
                            .withHeaders(headers)
                            .withProducerId(producerId)
                            .encodeEntry(clientId.getBytes(UTF_8))));
    return detectConflict(append);
  }

  /** Deletes a register, even if its value is lost, and returns whether it existed. */
  public CompletableFuture<Boolean> deleteRegister(String clientId, DeletionGuard guard) {
    return readForWrite(clientId)
        .thenCompose(
            register ->
                register.value().isPresent()
                    ? deleteValue(clientId, register, guard)
                    : finishEarlierDeletion(clientId, register).thenApply(unused -> false))
        .exceptionallyCompose(
            failure ->
                isValueLost(failure)
                    ? getHighestRequestId(clientId)
                        .thenCompose(
                            highestId ->
                                RegisterDeletion.isEndId(highestId)
                                    ? CompletableFuture.completedFuture(false)
                                    : deleteValue(
                                        clientId,
                                        new Register(Optional.empty(), highestId + 1),
                                        guard))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Writes what follows the tombstone at {@code requestId}. Repeatable. */
  private CompletableFuture<?> finishDeletion(LogName log, String clientId, long requestId) {
    long endId = RegisterDeletion.findEndId(requestId);
    return appendEndId(log, clientId, endId)
        .thenCompose(unused -> deleteRegistration(log, clientId, endId));
  }

  /** The last step of a deletion in {@code valueLog}. Repeatable. */
  CompletableFuture<Boolean> deleteRegistration(LogName valueLog, String clientId, long endId) {
    return valueLog.equals(registryLog)
        ? CompletableFuture.completedFuture(false)
        : appendEndId(registryLog, clientId, endId);
  }

  /** Returns false if {@code append} lost the compare-and-set of its register. */
  static CompletableFuture<Boolean> detectConflict(CompletableFuture<?> append) {
    return append
        .thenApply(offset -> true)
        .exceptionallyCompose(
            failure ->
                CONFLICT_CODES.contains(ChainlogException.findErrorCode(failure))
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Returns the request id of the register's newest value, even if that value is lost. */
  public CompletableFuture<Long> getHighestRequestId(String clientId) {
    return findLog(clientId).thenCompose(log -> client.getHighestRequestId(log, clientId));
  }

  /**
   * Returns the values of the selected registers by client id. A value is empty if it is
   * {@linkplain #isValueLost lost}. A register is omitted if neither a value nor its registration
   * is left, or in a topic of one log none of its request ids.
   */
  public <V> CompletableFuture<Map<String, Optional<V>>> readRegisters(RegisterScan<V> scan) {
    return client
        .getLogCount(registryLog.topic())
        .thenCompose(logCount -> readRegisters(listValueLogIndexes(logCount), scan));
  }

  /**
   * Like {@link #readRegisters(RegisterScan)}, for the registers in the logs {@code logIndexes}.
   */
  <V> CompletableFuture<Map<String, Optional<V>>> readRegisters(
      List<Integer> logIndexes, RegisterScan<V> scan) {
    return new RegisterListing<>(client, this, registryLog, scan).readLogs(logIndexes);
  }

  /** Like {@link #readRegisters(RegisterScan)}, with queries for each of {@code clientIds}. */
  <V> CompletableFuture<Map<String, Optional<V>>> lookUpRegisters(
      Collection<String> clientIds, RegisterScan<V> scan) {
    return new RegisterListing<>(client, this, registryLog, scan).lookUpRegisters(clientIds);
  }

  static List<Integer> listValueLogIndexes(int logCount) {
    return IntStream.range(Math.min(1, logCount - 1), logCount).boxed().toList();
  }

  /** Returns the selected registers. It reads only the registry, if that is complete. */
  public CompletableFuture<Set<String>> listClientIds(Predicate<String> filter) {
    return CheckpointTable.readLog(client, registryLog, RegisterScan.createIdScan(filter))
        .thenCompose(
            registry ->
                registry.getStartOffset() == 0 && !registry.hasLostRange()
                    ? CompletableFuture.completedFuture(registry.getRows().keySet())
                    : readRegisters(RegisterScan.createIdScan(filter)).thenApply(Map::keySet));
  }

  /** Returns the index of the log that holds the register {@code clientId}. */
  public static int selectLogIndex(String clientId, int logCount) {
    return logCount == 1 ? 0 : 1 + KeyHash.selectLogIndex(clientId, logCount - 1);
  }

  private CompletableFuture<LogName> findLog(String clientId) {
    return client
        .getLogCount(registryLog.topic())
        .thenApply(
            logCount -> new LogName(registryLog.topic(), selectLogIndex(clientId, logCount)));
  }

  private CompletableFuture<Boolean> deleteValue(
      String clientId, Register register, DeletionGuard guard) {
    long requestId = register.nextRequestId();
    if (RegisterDeletion.findEndId(requestId) > CheckpointRules.MAX_UNLINKED_REQUEST_ID) {
      throw new ChainlogException(
          ErrorCode.INVALID_ARGUMENT,
          "checkpoint %s has requestId=%d, too high for a deletion".formatted(clientId, requestId));
    }
    return guard
        .checkValue(register.value())
        .thenCompose(unused -> findLog(clientId))
        .thenCompose(
            log ->
                detectConflict(
                        client.appendGroup(
                            log,
                            requestId - 1,
                            RegisterDeletion.encodeTombstone(log, clientId, requestId)))
                    .thenCompose(
                        isWritten ->
                            isWritten
                                ? finishDeletion(log, clientId, requestId).thenApply(unused -> true)
                                : deleteRegister(clientId, guard)));
  }

  private CompletableFuture<?> finishEarlierDeletion(String clientId, Register register) {
    return register.isDeleted()
        ? findLog(clientId)
            .thenCompose(log -> finishDeletion(log, clientId, register.nextRequestId() - 1))
        : CompletableFuture.allOf();
  }

  private CompletableFuture<Boolean> appendEndId(LogName log, String clientId, long endId) {
    return detectConflict(
        client.appendGroup(
            log, Request.NO_REQUEST_ID, RegisterDeletion.encodeTombstone(log, clientId, endId)));
  }

  /** The former block's end id comes first, so that the last entry always has the highest id. */
  private CompletableFuture<Void> prepareCreation(LogName log, String clientId, long firstId) {
    CompletableFuture<?> deletion =
        firstId == 0 ? CompletableFuture.allOf() : appendEndId(log, clientId, firstId - 1);
    return deletion.thenCompose(
        unused ->
            log.equals(registryLog)
                ? CompletableFuture.allOf()
                : client
                    .withClientId(clientId)
                    .append(registryLog, firstId, new byte[0])
                    .thenAccept(CheckpointTopic::checkRegistration));
  }

  /** Compaction may copy and trim the value between two of the queries, which raises its id. */
  private CompletableFuture<Register> readRegister(
      LogName log, String clientId, long trimmedRequestId) {
    return client
        .getHighestRequestId(log, clientId)
        .thenCompose(
            requestId ->
                readValue(log, clientId, requestId)
                    .exceptionallyCompose(
                        failure -> {
                          ErrorCode code = ChainlogException.findErrorCode(failure);
                          if (code == null
                              || !(code.isRequestIdRetired() || code.isEntryRemoved())) {
                            return CompletableFuture.failedFuture(failure);
                          }
                          if (requestId > trimmedRequestId) {
                            return readRegister(log, clientId, requestId);
                          }
                          // A member that has regained a lost entry finds it, and refuses the read.
                          throw new ChainlogException(
                              code.isEntryRemoved() ? ErrorCode.REQUEST_EXPIRED : code,
                              "checkpoint %s needs a reset: its newest entry is lost or trimmed, with requestId=%d in log %s"
                                  .formatted(clientId, requestId, log),
                              failure);
                        }));
  }

  /**
   * A gap without request ids may have held a write to any register, also to one without a value.
   * It is queried after the value, because the read may have waited until the loss was accepted.
   */
  private CompletableFuture<Register> checkGaps(LogName log, String clientId, Register register) {
    return client
        .getOffsetRange(log)
        .thenApply(LogRange::findEndOfLostIds)
        .thenCompose(
            gapEndOffset ->
                gapEndOffset == 0
                    ? CompletableFuture.completedFuture(register)
                    : findLastWrite(log, clientId, register)
                        .thenApply(
                            offset -> {
                              if (offset < gapEndOffset) {
                                throw new ChainlogException(
                                    ErrorCode.REQUEST_UNDECIDABLE,
                                    "checkpoint %s needs a reset: %s"
                                        .formatted(clientId, formatGapAdvice(log, gapEndOffset)));
                              }
                              return register;
                            }));
  }

  /** Returns the offset of the entry from which {@code register} was read, or -1. */
  private CompletableFuture<Long> findLastWrite(LogName log, String clientId, Register register) {
    return register.nextRequestId() == 0
        ? CompletableFuture.completedFuture(-1L)
        : client.findRequest(log, clientId, register.nextRequestId() - 1);
  }

  private CompletableFuture<Register> readValue(LogName log, String clientId, long requestId) {
    var absent = new Register(Optional.empty(), RegisterDeletion.findEndId(requestId) + 1);
    if (RegisterDeletion.isEndId(requestId)) {
      return CompletableFuture.completedFuture(absent);
    }
    return client
        .findRequest(log, clientId, requestId)
        .thenCompose(offset -> client.read(log, offset, 1))
        .thenApply(result -> CheckpointTable.copyEntry(log, result.entries().get(0)))
        .thenApply(
            entry ->
                RegisterDeletion.isTombstone(entry)
                    ? absent
                    : new Register(Optional.of(entry), requestId + 1));
  }

  private static void checkRegistration(AppendResult result) {
    ErrorCode code = result.errorCode();
    if (code != null && code != ErrorCode.REQUEST_ID_REUSED && !code.isRequestIdRetired()) {
      result.getOffsetOrThrow();
    }
  }
}

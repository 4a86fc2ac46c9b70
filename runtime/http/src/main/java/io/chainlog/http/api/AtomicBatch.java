package io.chainlog.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.client.TopicLayout;
import io.chainlog.http.server.HttpError;
import io.chainlog.protocol.EntryGroups;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import java.io.ByteArrayOutputStream;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/** Appends a batch as one group: all entries at consecutive offsets of one log, or none. */
final class AtomicBatch {
  /**
   * No earlier attempt can have stored the group. These depend only on it and the log, except for a
   * quota, which the client reports only without such an attempt.
   */
  private static final Set<ErrorCode> REFUSAL_CODES =
      EnumSet.of(
          ErrorCode.REQUEST_ID_REUSED,
          ErrorCode.REQUEST_EXPIRED,
          ErrorCode.REQUEST_UNDECIDABLE,
          ErrorCode.PAYLOAD_TOO_LARGE,
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.UNSUPPORTED_VERSION,
          ErrorCode.QUOTA_EXCEEDED,
          ErrorCode.UNKNOWN_LOG);

  private AtomicBatch() {}

  /** The future fails only before anything is sent. */
  static CompletableFuture<List<AppendResult>> appendEntries(
      ChainlogClient client, List<NewEntry> entries) {
    if (entries.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    String topic = entries.getFirst().destination().topic();
    return client
        .getTopicLayout(topic)
        .thenCompose(
            layout -> {
              try {
                return CompletableFuture.completedFuture(selectLog(layout, entries));
              } catch (HttpError | ChainlogException refusal) {
                // The cached layout may be that of a deleted topic, which getRoutes discards.
                return client
                    .getRoutes(topic)
                    .thenCompose(_ -> client.getTopicLayout(topic))
                    .thenApply(currentLayout -> selectLog(currentLayout, entries));
              }
            })
        .thenCompose(log -> appendGroup(client, log, entries));
  }

  private static CompletableFuture<List<AppendResult>> appendGroup(
      ChainlogClient client, LogName log, List<NewEntry> entries) {
    long firstId = entries.getFirst().requestId();
    return client
        .appendGroup(log, Request.NO_REQUEST_ID, encodeGroup(client.getClientId(), entries))
        .handle(
            (offset, failure) ->
                IntStream.range(0, entries.size())
                    .mapToObj(
                        index ->
                            failure == null
                                ? new AppendResult(
                                    AppendResult.Status.ACKNOWLEDGED,
                                    log.index(),
                                    firstId + index,
                                    offset + index,
                                    1,
                                    null,
                                    "")
                                : describeFailure(log, firstId + index, failure))
                    .toList());
  }

  private static AppendResult describeFailure(LogName log, long requestId, Throwable failure) {
    ErrorCode code = ChainlogException.findErrorCode(failure);
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return new AppendResult(
        REFUSAL_CODES.contains(code) ? AppendResult.Status.REFUSED : AppendResult.Status.UNKNOWN,
        log.index(),
        requestId,
        -1,
        1,
        code == null ? ErrorCode.UNAVAILABLE : code,
        String.valueOf(cause == null ? failure : cause.getMessage()));
  }

  private static LogName selectLog(TopicLayout layout, List<NewEntry> entries) {
    NewEntry first = entries.getFirst();
    LogName log = layout.selectLog(first.destination());
    for (int index = 1; index < entries.size(); index++) {
      NewEntry entry = entries.get(index);
      int logIndex = layout.selectLogIndex(entry.destination());
      if (logIndex != log.index() || entry.requestId() - first.requestId() != index) {
        throw HttpError.createInvalidArgument(
            "an atomic batch needs one log and consecutive request ids: log=%d request_id=%d follows log=%d request_id=%d"
                .formatted(
                    logIndex, entry.requestId(), log.index(), first.requestId() + index - 1));
      }
    }
    return log;
  }

  private static byte[] encodeGroup(String clientId, List<NewEntry> entries) {
    byte[] clientIdBytes = clientId.getBytes(UTF_8);
    var group = new ByteArrayOutputStream();
    for (NewEntry entry : entries) {
      group.writeBytes(entry.encodeEntry(clientIdBytes));
      if (group.size() > EntryGroups.MAX_BYTES) {
        throw new HttpError(
            ErrorCode.PAYLOAD_TOO_LARGE,
            "the entries of an atomic batch exceed maxBytes=" + EntryGroups.MAX_BYTES);
      }
    }
    return group.toByteArray();
  }
}

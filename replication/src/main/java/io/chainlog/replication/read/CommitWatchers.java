package io.chainlog.replication.read;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ClientConnection;
import io.chainlog.storage.LogStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Acknowledges each committed entry to the connection that watches its client id. */
final class CommitWatchers {
  private record Watcher(ClientConnection connection, int correlationId, String clientId) {}

  private final LogStore log;
  private final ReadRefusals refusals;
  private final Map<String, Watcher> byClientId = new HashMap<>();
  private final Map<ClientConnection, List<Watcher>> byConnection = new HashMap<>();
  private long nextOffset;

  CommitWatchers(LogStore log, ReadRefusals refusals) {
    this.log = log;
    this.refusals = refusals;
  }

  void addWatcher(ClientConnection connection, Request.WatchCommits request) {
    acknowledgeCommitted();
    var watcher = new Watcher(connection, request.correlationId(), request.clientId());
    Watcher replaced = byClientId.put(request.clientId(), watcher);
    if (replaced != null) {
      refuseWatcher(replaced);
    }
    byConnection.computeIfAbsent(connection, _ -> new ArrayList<>(1)).add(watcher);
    connection.sendResponse(new Response.Pong(request.correlationId()));
  }

  void handleClientClose(ClientConnection connection) {
    List<Watcher> watchers = byConnection.remove(connection);
    if (watchers != null) {
      watchers.forEach(watcher -> byClientId.remove(watcher.clientId(), watcher));
    }
  }

  void refuseWatchers() {
    byClientId.values().forEach(this::refuseWatcher);
    byClientId.clear();
    byConnection.clear();
  }

  void acknowledgeCommitted() {
    while (nextOffset < log.getCommitOffset() && !byClientId.isEmpty()) {
      RecordBatch batch = log.findCachedBatch(nextOffset);
      if (batch == null) {
        // The clients resend to the head, which answers a retry itself.
        refuseWatchers();
      } else {
        acknowledgeBatch(batch);
      }
    }
    nextOffset = log.getCommitOffset();
  }

  private void acknowledgeBatch(RecordBatch batch) {
    byte[] bytes = batch.getBytes();
    int index = batch.findEntryIndex(nextOffset);
    for (; nextOffset < batch.getEndOffset(); nextOffset++) {
      Watcher watcher = byClientId.get(EntryFormat.getClientId(bytes, index));
      if (watcher != null) {
        long requestId = EntryFormat.getRequestId(bytes, index);
        watcher.connection().sendAcknowledgement(watcher.correlationId(), requestId, nextOffset);
      }
      index += EntryFormat.getEntryLength(bytes, index);
    }
  }

  private void refuseWatcher(Watcher watcher) {
    refusals.refuseTemporarily(
        watcher.connection(), watcher.correlationId(), ErrorCode.NOT_SERVING);
  }
}

package io.chainlog.replication;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.InvariantViolationError;
import io.chainlog.protocol.LogRoute;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Response;
import io.chainlog.replication.DroppedAppends.Stage;
import io.chainlog.replication.chain.HeadTerm;
import io.chainlog.replication.copy.CopySources;
import io.chainlog.replication.dedup.HolderDirectory;
import io.chainlog.replication.dedup.RequestIdExchange;
import io.chainlog.storage.LogStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the parts of one replica share. */
public final class ReplicaContext implements HolderDirectory {
  private final NodeContext node;
  private final LogStore log;
  private final HeadTerm headTerm = new HeadTerm();
  private final Runnable flushRequester;
  private final RateMeter appendedBytes;
  private final RateMeter appendedEntries;
  private final RequestIdExchange requestIds;

  ReplicaContext(NodeContext node, LogStore log, Runnable flushRequester) {
    this.node = node;
    this.log = log;
    this.flushRequester = flushRequester;
    this.appendedBytes = new RateMeter(node.getNowNanos());
    this.appendedEntries = new RateMeter(node.getNowNanos());
    this.requestIds =
        new RequestIdExchange(log, this, node.getScheduler(), node::requestUrgentPoll);
  }

  public NodeContext getNode() {
    return node;
  }

  public HeadTerm getHeadTerm() {
    return headTerm;
  }

  public LogStore getLog() {
    return log;
  }

  public RequestIdExchange getRequestIds() {
    return requestIds;
  }

  @Override
  public long getEpoch() {
    ChainConfiguration chain = node.getTable().findChain(log.getLogId());
    return chain == null ? 0 : chain.epoch();
  }

  @Override
  public List<NodeIdentity> listHolders() {
    ChainConfiguration chain = node.getTable().findChain(log.getLogId());
    return chain == null
        ? List.of()
        : CopySources.listHolders(node.getTable(), chain, node.getIdentity());
  }

  @Override
  public void sendMessage(NodeIdentity holder, PeerMessage message) {
    node.sendMessage(holder, message);
  }

  /** Has the replica flushed after the present group of inputs. */
  public void requestFlush() {
    flushRequester.run();
  }

  public void appendBatch(RecordBatch batch) {
    log.appendBatch(batch);
    appendedBytes.addAmount(batch.getByteCount());
    appendedEntries.addAmount(batch.getEntryCount());
  }

  /** Raises the commit offset, unless it already covers {@code commitOffset}. */
  public void raiseCommitOffset(long commitOffset) {
    if (commitOffset > log.getEndOffset()) {
      throw new InvariantViolationError(
          "logId=%d: commitOffset=%d exceeds endOffset=%d"
              .formatted(log.getLogId(), commitOffset, log.getEndOffset()));
    }
    if (commitOffset > log.getCommitOffset()) {
      log.commitTo(commitOffset);
    }
  }

  public LogRoute createRoute() {
    return node.getTable().createRoute(log.getLogId());
  }

  /** Refuses a request that is not an append. */
  public void refuseRequest(
      ClientConnection connection, int correlationId, ErrorCode code, String message) {
    connection.sendResponse(
        new Response.Refused(correlationId, code, message, findRefusalRoute(code)));
  }

  public void refuseAppend(
      ClientConnection connection, AppendView append, Stage stage, ErrorCode code, String message) {
    AppendRefusals.refuseAppend(connection, append, stage, code, message, findRefusalRoute(code));
  }

  /** A retryable refusal carries the route, so that the client can move. */
  private @Nullable LogRoute findRefusalRoute(ErrorCode code) {
    return code.isRetryable() ? createRoute() : null;
  }

  long computeAppendBytesPerSecond() {
    return appendedBytes.computeRatePerSecond(node.getNowNanos());
  }

  long computeAppendsPerSecond() {
    return appendedEntries.computeRatePerSecond(node.getNowNanos());
  }
}

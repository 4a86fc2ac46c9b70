package io.chainlog.client.core;

import io.chainlog.client.ChainlogException;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;

/**
 * Finds out whether a node whose topic generation has fallen belongs to a restored cluster, or has
 * only restarted and has no chain table yet. Likewise, one with another cluster id may only have
 * joined controllers that have lost their disks, and then knows no topic yet. No session keeps a
 * connection to such a node.
 */
final class RollbackProbe implements ConnectionListener {
  private static final int FIRST_QUERY_ID = 1;

  /**
   * The table can arrive during the first query. If its generation differs, this one is refused.
   */
  private static final int SECOND_QUERY_ID = 2;

  private final CoreContext context;
  private final String topic;
  private final long earlierGeneration;
  private final Connection connection;
  private boolean isClosed;
  private boolean isRolledBack;

  /** {@code earlierGeneration} is one that the node at {@code address} has had. */
  RollbackProbe(
      CoreContext context,
      String address,
      Request.Hello hello,
      String topic,
      long earlierGeneration) {
    this.context = context;
    this.topic = topic;
    this.earlierGeneration = earlierGeneration;
    connection = context.connector.openConnection(address, this);
    connection.sendRequest(hello);
    context.scheduler.schedule(context.options.getRequestTimeoutNanos(), this::closeProbe);
  }

  boolean isRolledBack() {
    return isRolledBack;
  }

  boolean isInconclusive() {
    return isClosed && !isRolledBack;
  }

  @Override
  public void handleResponse(Response response) {
    if (isClosed) {
      return;
    }
    boolean hasTable =
        response instanceof Response.Topic
            || (response instanceof Response.Refused refused
                && refused.code() == ErrorCode.UNKNOWN_TOPIC);
    if (response instanceof Response.Welcome welcome
        && (welcome.clusterId() == context.clusterId.get()
            ? welcome.topicGeneration() < earlierGeneration
            : welcome.clusterId() != 0)) {
      connection.sendRequest(new Request.GetTopic(FIRST_QUERY_ID, topic));
    } else if (hasTable && response.correlationId() == FIRST_QUERY_ID) {
      connection.sendRequest(new Request.GetTopic(SECOND_QUERY_ID, topic));
    } else {
      isRolledBack = hasTable;
      closeProbe();
    }
  }

  @Override
  public void handlePartialResponse(int correlationId) {}

  @Override
  public void handleClose(ChainlogException cause) {
    closeProbe();
  }

  private void closeProbe() {
    if (!isClosed) {
      isClosed = true;
      connection.close();
    }
  }
}

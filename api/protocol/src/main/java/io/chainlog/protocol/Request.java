package io.chainlog.protocol;

/** A message from a client to a node. Each response repeats the request's correlation id. */
public sealed interface Request {
  /** In place of a request id: there is none. */
  long NO_REQUEST_ID = -1;

  int correlationId();

  /** A request about one log. */
  sealed interface LogRequest extends Request {
    int logId();
  }

  /** The first request on a connection, answered by {@link Response.Welcome}. */
  record Hello(int correlationId, int protocolVersion, String credential, ProtocolOptions options)
      implements Request {
    /** Requests the options that every supported node accepts. */
    public Hello(int correlationId, int protocolVersion, String credential) {
      this(correlationId, protocolVersion, credential, ProtocolOptions.RELEASE_1_1);
    }
  }

  /** Answered by {@link Response.Pong} from the thread that runs the replicas. */
  record Ping(int correlationId) implements Request {}

  /** Answered by {@link Response.Topic} from the node's copy of the chain table. */
  record GetTopic(int correlationId, String name) implements Request {}

  /** Answered by {@link Response.Route} from the node's copy of the chain table. */
  record GetRoute(int correlationId, int logId) implements LogRequest {}

  /**
   * A long poll, answered by {@link Response.Route} once the node has a route that is newer than
   * the client's, which has {@code epoch} and {@code addressCount}. It replaces the connection's
   * earlier poll of the same log, which is then never answered.
   *
   * @param watchesAllMembers if false, the node may ignore changes after the first two addresses
   */
  record WatchRoute(
      int correlationId, int logId, long epoch, int addressCount, boolean watchesAllMembers)
      implements LogRequest {}

  /**
   * Tells a follower that the head has acknowledged nothing for {@code waitedMs} beyond the link's
   * least round trip. It has no response.
   *
   * @param isConnected whether the client has a connection to that head
   * @param isRejected whether its last connection to that head failed authentication
   * @param isQueued whether other requests of the client are answered after a similar wait, so that
   *     this one does not show an unreachable head
   */
  record ReportLateAppend(
      int correlationId,
      int logId,
      String headAddress,
      int waitedMs,
      boolean isConnected,
      boolean isRejected,
      boolean isQueued)
      implements LogRequest {
    public ReportLateAppend(
        int correlationId, int logId, String headAddress, int waitedMs, boolean isConnected) {
      this(
          correlationId,
          logId,
          headAddress,
          waitedMs,
          isConnected,
          /* isRejected= */ false,
          /* isQueued= */ false);
    }
  }

  /**
   * Makes the connection's later {@link Append}s to the log valid only while this node has been its
   * head without interruption since {@code headEpoch}. It has no response.
   *
   * @param formerConnectionId 0, or a connection to this node of which no further append is
   *     admitted
   */
  record DeclareStream(int correlationId, int logId, long headEpoch, long formerConnectionId)
      implements LogRequest {}

  /**
   * Answered by {@link Response.Acknowledged} or {@link Response.Refused}. A head that loses its
   * role answers its uncommitted appends with {@link Response.OutcomeUnknown}.
   *
   * @param previousRequestId the same client's request that must be in the log before this one, or
   *     {@link #NO_REQUEST_ID}
   * @param entry see {@link EntryFormat}
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Append(int correlationId, int logId, long previousRequestId, byte[] entry)
      implements LogRequest {}

  /**
   * Appends all {@code entries} at consecutive offsets or none, and is answered like an {@link
   * Append} of the first one. Only {@code previousRequestId} orders it: an earlier refusal does
   * not.
   *
   * @param maxPriorRequestId a new group gets {@code PREDECESSOR_MISSING} if its client has a
   *     higher id in a committed entry, or in an uncommitted group that has such a limit too
   * @param entries see {@link EntryGroups}
   */
  @SuppressWarnings("ArrayRecordComponent")
  record AppendGroup(
      int correlationId, int logId, long previousRequestId, long maxPriorRequestId, byte[] entries)
      implements LogRequest {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    public AppendGroup(int correlationId, int logId, long previousRequestId, byte[] entries) {
      this(correlationId, logId, previousRequestId, NO_LIMIT, entries);
    }
  }

  /** Answered by one {@link Response.Entries}, which may stop early after {@code maxBytes}. */
  record Read(int correlationId, int logId, long fromOffset, int maxEntries, int maxBytes)
      implements LogRequest {
    /**
     * Returns a read that is answered by a {@link Response.QueryResult} with the entry's
     * fingerprint, or at the end of the log with {@link EntryFingerprints#UNKNOWN}. A node of
     * release 1.1.0 refuses it with {@link ErrorCode#INVALID_ARGUMENT}.
     */
    public static Read createFingerprintRead(int correlationId, int logId, long offset) {
      return new Read(correlationId, logId, offset, 1, 0);
    }

    public boolean isFingerprintRead() {
      return maxEntries == 1 && maxBytes == 0;
    }
  }

  /** Answered by {@link Response.OffsetRange}. */
  record GetOffsetRange(int correlationId, int logId) implements LogRequest {}

  /**
   * Answered by the first offset with this timestamp or a later one, else the latest offset.
   *
   * @param includesProducerTimestamps lowers the answer so that no entry below it has such a
   *     producer timestamp; needs cluster version 4
   */
  record FindTimestamp(
      int correlationId, int logId, long timestampMs, boolean includesProducerTimestamps)
      implements LogRequest {
    public FindTimestamp(int correlationId, int logId, long timestampMs) {
      this(correlationId, logId, timestampMs, /* includesProducerTimestamps= */ false);
    }
  }

  /** Answered by the offset to which a size limit of {@code byteCount} would trim the log. */
  record FindSizeBoundary(int correlationId, int logId, long byteCount) implements LogRequest {}

  /** Answered by the client's highest committed request id, or -1. */
  record GetHighestRequestId(int correlationId, int logId, String clientId) implements LogRequest {}

  /**
   * Answered by one page of the client index, a {@link Response.RequestIdPage}. Together the pages
   * cover the entries below {@code endOffset}, and may cover later ones. It needs cluster version
   * 4.
   *
   * @param exact whether the page is of all request ids, or of each client's highest
   * @param resumeKey that of the previous page, from any member, or empty for the first
   */
  @SuppressWarnings("ArrayRecordComponent")
  record ListRequestIds(
      int correlationId, int logId, long endOffset, boolean exact, byte[] resumeKey)
      implements LogRequest {}

  /** Answered by the committed offset of the request, or -1. */
  record FindRequest(int correlationId, int logId, String clientId, long requestId)
      implements LogRequest {}

  /**
   * Answered by a stream of {@link Response.Entries} while credit is positive, which ends with
   * {@link Response.Refused}. Each batch costs its byte count. A subscription that has been sent
   * nothing for 50 ms gets a response without batches after a read barrier, whatever its credit.
   */
  record Subscribe(int correlationId, int logId, long fromOffset, int creditBytes)
      implements LogRequest {}

  /** Adds credit to the subscription with this correlation id. It has no response. */
  record GrantCredit(int correlationId, int logId, int creditBytes) implements LogRequest {}

  /** Ends the subscription with this correlation id. It has no response. */
  record Unsubscribe(int correlationId, int logId) implements LogRequest {}

  /** A request that only a gateway may send to a node. */
  sealed interface GatewayRequest extends Request {}

  /**
   * Assigns the connection's later appends to a stream, which the node treats like a connection of
   * its own. It has no response.
   *
   * @param isNew replaces the stream at {@code streamIndex}, or adds one at the next unused index
   * @param principal the credential id of a new stream's device
   */
  record SelectStream(int correlationId, int streamIndex, boolean isNew, String principal)
      implements GatewayRequest {}

  /**
   * Names the credential for which a relay sends its later appends, or with an empty id its own. It
   * has no response.
   */
  record DeclareSender(int correlationId, String credentialId) implements GatewayRequest {}

  /** Answered by the bytes that the connection may have unanswered in each log. */
  record GetCredit(int correlationId) implements GatewayRequest {}

  /** An operator's request, which the node relays to the controller leader. */
  record Admin(int correlationId, String json) implements Request {}
}

package io.chainlog.replication;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Response;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection as the replicas see it; compared by identity. Sends are queued until the
 * driver has called {@link NodeCore#flushOutput}, and are dropped once the connection has closed.
 */
public interface ClientConnection {
  void sendResponse(Response response);

  /** Sends {@link Response.Acknowledged} without an allocation. */
  void sendAcknowledgement(int correlationId, long requestId, long offset);

  /** Returns whether the unsent responses are below their byte limit. */
  boolean isWritable();

  /** Returns the same object for the life of the connection. */
  DroppedAppends getDroppedAppends();

  /** Returns the options of the connection's Hello, which determine the size of its batches. */
  default ProtocolOptions getProtocolOptions() {
    return ProtocolOptions.ALL;
  }

  /** Returns the same object for the life of the connection. */
  AppendLoad getAppendLoad();

  /** Returns the same object for the life of the connection. */
  DeclaredEpochs getDeclaredEpochs();

  /** Returns the id of the client's credential, or an empty string without security. */
  default String getPrincipal() {
    return "";
  }

  /** Returns a value that is equal for connections which are known to be those of one device. */
  default Object getDeviceKey() {
    return this;
  }

  /**
   * Returns the same object for the life of the connection, or null unless it may be a gateway's.
   */
  default @Nullable ForwardedStreams findForwardedStreams() {
    return null;
  }

  /**
   * Returns whether the client is a server of the cluster, which has connected to the peer port.
   */
  default boolean isInternal() {
    return false;
  }

  /** Returns the sender of an append that arrives now: the selected stream, or this connection. */
  default ClientConnection getAppendSender() {
    ForwardedStreams streams = findForwardedStreams();
    return streams == null ? this : streams.getSelectedStream();
  }

  /** Returns the id of the credential for which an append that arrives now was sent. */
  default String getAppendPrincipal() {
    ForwardedStreams streams = findForwardedStreams();
    return streams == null ? getPrincipal() : streams.getSelectedPrincipal();
  }

  /** Returns the limit for new entries. A retry of a stored entry may exceed it. */
  default int getMaxPayloadBytes() {
    return EntryFormat.MAX_PAYLOAD_BYTES;
  }
}

package io.chainlog.replication;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A node's open client connections by the id in their {@code Welcome}. A client names the id of a
 * connection that it has replaced, whose delayed appends must not pass its later ones (P7).
 */
public final class ConnectionRegistry {
  private final Map<Long, ClientConnection> connectionsById = new ConcurrentHashMap<>();
  private final Map<ClientConnection, Long> idsByConnection = new ConcurrentHashMap<>();

  /** Safe on any thread. It must precede the {@code Welcome}. Clients cannot guess an id. */
  public void addConnection(long connectionId, ClientConnection connection) {
    idsByConnection.put(connection, connectionId);
    connectionsById.put(connectionId, connection);
  }

  /** No further append of the connection is admitted. An unknown one has closed already. */
  public void fenceConnection(long connectionId) {
    ClientConnection connection = connectionsById.get(connectionId);
    if (connection != null) {
      connection.getAppendLoad().markClosed();
    }
  }

  public void removeConnection(ClientConnection connection) {
    Long connectionId = idsByConnection.remove(connection);
    if (connectionId != null) {
      connectionsById.remove(connectionId);
    }
  }
}

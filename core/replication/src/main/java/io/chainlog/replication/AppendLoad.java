package io.chainlog.replication;

import java.util.HashMap;
import java.util.Map;

/**
 * The bytes that the heads of a node have admitted from one connection and not committed, for each
 * client id: a relay's connection carries those of many devices.
 */
public final class AppendLoad {
  /** Covers a device's events during a failover. */
  private static final int MAX_SPARSE_BYTES = 8 << 10;

  /** The load of one client id. */
  public final class ClientLoad {
    private String clientId = "";
    private long uncommittedBytes;

    public void releaseBytes(int byteCount) {
      uncommittedBytes -= byteCount;
      if (uncommittedBytes == 0 && this != firstLoad) {
        otherLoads.remove(clientId);
      }
    }
  }

  /** A device's only client id needs no lookup. Another id takes over when this load is 0. */
  private final ClientLoad firstLoad = new ClientLoad();

  private byte[] firstClientId = new byte[0];

  /** Each is positive. */
  private final Map<String, ClientLoad> otherLoads = new HashMap<>(0);

  private final ActivityCounter.User activity = new ActivityCounter.User();
  private boolean closed;

  public ActivityCounter.User getActivity() {
    return activity;
  }

  /** Returns whether {@code byteCount} more from the client of {@code append} are bulk traffic. */
  public boolean isBulk(AppendView append, int byteCount) {
    ClientLoad load =
        append.hasClientId(firstClientId)
            ? firstLoad
            : otherLoads.get(append.getSender().clientId());
    return (load == null ? 0 : load.uncommittedBytes) + byteCount > MAX_SPARSE_BYTES;
  }

  /** Charges {@code byteCount} to the client of {@code append}, and returns that client's load. */
  public ClientLoad addBytes(AppendView append, int byteCount) {
    ClientLoad load = append.hasClientId(firstClientId) ? firstLoad : openLoad(append);
    load.uncommittedBytes += byteCount;
    return load;
  }

  /** No head admits a further append of the connection, which has closed or was replaced. */
  public void markClosed() {
    closed = true;
  }

  public boolean isClosed() {
    return closed;
  }

  private ClientLoad openLoad(AppendView append) {
    String clientId = append.getSender().clientId();
    if (firstLoad.uncommittedBytes == 0 && !otherLoads.containsKey(clientId)) {
      firstClientId = append.copyClientIdBytes();
      return firstLoad;
    }
    ClientLoad load = otherLoads.computeIfAbsent(clientId, _ -> new ClientLoad());
    load.clientId = clientId;
    return load;
  }
}

package io.chainlog.client.core;

/** Opens connections to nodes. */
public interface Connector {
  /** Starts to connect. A failure is reported to {@code listener}, never inside this call. */
  Connection openConnection(String address, ConnectionListener listener);

  /** Announces that {@code address} may be needed at short notice, so that its name is resolved. */
  default void prepareAddress(String address) {}
}

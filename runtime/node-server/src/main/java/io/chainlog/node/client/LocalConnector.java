package io.chainlog.node.client;

import io.chainlog.client.core.Connection;
import io.chainlog.client.core.ConnectionListener;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Connects a client inside a server to that server. */
public interface LocalConnector {
  /**
   * {@code listener} runs on {@code clientLoop}. {@code socketOpener} connects to the peer port.
   */
  Connection openConnection(
      Executor clientLoop,
      ConnectionListener listener,
      Function<ConnectionListener, Connection> socketOpener);
}

package io.chainlog.gateway;

/** Opens a gateway's connections. The core owns their timeouts and reconnections. */
public interface LinkConnector {
  /**
   * Connects and sends {@code Hello}. A failure goes to {@code listener}, never inside this call.
   */
  Link openLink(String peerAddress, LinkListener listener);
}

package io.chainlog.controllerserver.raft;

import io.chainlog.transport.HostPort;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A loopback TCP proxy that can make its connections half-open, as a peer's power loss does. */
final class BlackholeProxy implements Closeable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private volatile HostPort target;
  private volatile long bytesPerSecond = Long.MAX_VALUE;
  private volatile boolean blackholesNewConnections;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Socket> blackholedSockets = ConcurrentHashMap.newKeySet();

  BlackholeProxy(String targetAddress) throws IOException {
    target = HostPort.parseAddress(targetAddress);
    Thread.ofVirtual().start(this::acceptConnections);
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** New connections go to {@code targetAddress}, as after a change of a DNS record. */
  void setTarget(String targetAddress) {
    target = HostPort.parseAddress(targetAddress);
  }

  /** Makes new connections half-open before their first byte, or stops doing so. */
  void setBlackholesNewConnections(boolean isEnabled) {
    blackholesNewConnections = isEnabled;
  }

  /** Limits each direction of each connection. */
  void setBytesPerSecond(long rate) {
    bytesPerSecond = rate;
  }

  int getBlackholedSocketCount() {
    return blackholedSockets.size();
  }

  /** The open connections pass neither bytes nor a close from now on. */
  void blackholeConnections() {
    blackholedSockets.addAll(sockets);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        connectToTarget(listener.accept());
      } catch (IOException _) {
        // The listener is closed or the target is down.
      }
    }
  }

  private void connectToTarget(Socket client) throws IOException {
    if (blackholesNewConnections) {
      sockets.add(client);
      blackholedSockets.add(client);
      return;
    }
    try {
      var server = new Socket(target.host(), target.port());
      sockets.addAll(Set.of(client, server));
      Thread.ofVirtual().start(() -> forwardBytes(client, server));
      Thread.ofVirtual().start(() -> forwardBytes(server, client));
    } catch (IOException exception) {
      client.close();
      throw exception;
    }
  }

  private void forwardBytes(Socket source, Socket destination) {
    byte[] buffer = new byte[16 << 10];
    try (Closeable _ = () -> closeUnlessBlackholed(destination)) {
      destination.setTcpNoDelay(true);
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(length) / bytesPerSecond);
        if (!blackholedSockets.contains(destination)) {
          destination.getOutputStream().write(buffer, 0, length);
        }
      }
    } catch (IOException _) {
      // One side has closed the connection.
    }
  }

  private void closeUnlessBlackholed(Socket socket) throws IOException {
    if (!blackholedSockets.contains(socket)) {
      sockets.remove(socket);
      socket.close();
    }
  }
}

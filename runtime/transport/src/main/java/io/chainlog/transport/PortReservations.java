package io.chainlog.transport;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Loopback addresses that stay free until this object closes. Linux gives a bound port to no other
 * socket automatically, and lets one with SO_REUSEADDR listen on it.
 */
public final class PortReservations implements Closeable {
  private final List<Socket> sockets = new ArrayList<>();

  public ListenAddress reserveAddress() throws IOException {
    var socket = new Socket();
    sockets.add(socket);
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return ListenAddress.createLoopback(socket.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}

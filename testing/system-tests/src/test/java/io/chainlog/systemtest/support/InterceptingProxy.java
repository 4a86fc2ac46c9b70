package io.chainlog.systemtest.support;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A TCP proxy on loopback that forwards a client's bytes only after a callback has seen them. */
public final class InterceptingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());

  public InterceptingProxy(String targetAddress, Consumer<String> interceptor) throws IOException {
    this(targetAddress, interceptor, _ -> false);
  }

  /** Closes a connection instead of forwarding the server's bytes that {@code isLost} selects. */
  public InterceptingProxy(
      String targetAddress, Consumer<String> interceptor, Predicate<String> isLost)
      throws IOException {
    URI target = URI.create("tcp://" + targetAddress);
    Thread.startVirtualThread(() -> acceptConnections(target, interceptor, isLost));
  }

  public String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections(
      URI target, Consumer<String> interceptor, Predicate<String> isLost) {
    try {
      while (true) {
        Socket client = listener.accept();
        var server = new Socket(target.getHost(), target.getPort());
        Thread.startVirtualThread(() -> forwardBytes(client, server, interceptor, _ -> false));
        Thread.startVirtualThread(() -> forwardBytes(server, client, _ -> {}, isLost));
      }
    } catch (IOException _) {
      // The proxy was closed.
    }
  }

  private static void forwardBytes(
      Socket source, Socket target, Consumer<String> interceptor, Predicate<String> isLost) {
    try (source;
        target) {
      byte[] buffer = new byte[65_536];
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        var bytes = new String(buffer, 0, count, StandardCharsets.ISO_8859_1);
        if (isLost.test(bytes)) {
          return;
        }
        interceptor.accept(bytes);
        target.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException _) {
      // The other direction has closed both sockets.
    }
  }
}

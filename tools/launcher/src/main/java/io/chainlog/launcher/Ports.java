package io.chainlog.launcher;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Loopback ports for local processes. */
public final class Ports {
  static final String HOST = "127.0.0.1";

  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int DEFAULT_RANGE_END = 32768;
  private static final int RANGE_LENGTH = 10768;
  private static final int FIRST_UNPRIVILEGED_PORT = 1024;
  private static final int MAX_ATTEMPTS = 100;
  private static final int BLOCK_LENGTH = 32;

  /** Keeps the sockets reachable, because the garbage collector would close them. */
  private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

  private Ports() {}

  /**
   * Returns the first of {@code portCount} consecutive free ports. No other call in any process
   * returns them until this process exits, even while no server listens on them.
   */
  public static synchronized int reserveRange(int portCount) {
    int rangeEnd = findRangeEnd(portCount);
    int rangeStart = Math.max(FIRST_UNPRIVILEGED_PORT, rangeEnd - RANGE_LENGTH);
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(rangeStart, rangeEnd - portCount);
      int basePort = port - port % BLOCK_LENGTH;
      if (tryReserveRange(basePort, portCount)) {
        return basePort;
      }
    }
    throw new LauncherException(
        "no %d consecutive ports are free between %d and %d"
            .formatted(portCount, rangeStart, rangeEnd));
  }

  /**
   * A UDP socket on the first port of each block is the lock: it leaves the TCP port free, and the
   * kernel releases it at exit. The TCP check follows it, since a former owner's servers remain.
   */
  private static boolean tryReserveRange(int basePort, int portCount) {
    List<DatagramSocket> sockets = new ArrayList<>();
    try {
      for (int port = basePort; port < basePort + portCount; port += BLOCK_LENGTH) {
        sockets.add(new DatagramSocket(port, InetAddress.ofLiteral(HOST)));
      }
      if (!IntStream.range(basePort, basePort + portCount).allMatch(Ports::isFree)) {
        return false;
      }
      RESERVATIONS.addAll(sockets);
      sockets.clear();
      return true;
    } catch (BindException e) {
      return false;
    } catch (SocketException e) {
      throw new LauncherException("cannot reserve the ports from " + basePort, e);
    } finally {
      sockets.forEach(DatagramSocket::close);
    }
  }

  /**
   * Returns the first ephemeral port, because an outgoing connection could take a higher one from a
   * stopped process. Returns Linux's default if the range is unknown or leaves too few ports below
   * it.
   */
  private static int findRangeEnd(int portCount) {
    try {
      String line = Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst();
      int firstPort = Integer.parseInt(line.split("\\s", 2)[0]);
      return firstPort - portCount > FIRST_UNPRIVILEGED_PORT
          ? Math.min(firstPort, DEFAULT_RANGE_END)
          : DEFAULT_RANGE_END;
    } catch (IOException e) {
      return DEFAULT_RANGE_END;
    }
  }

  static boolean isFree(int port) {
    try (var socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  static String formatAddress(int port) {
    return HOST + ":" + port;
  }
}

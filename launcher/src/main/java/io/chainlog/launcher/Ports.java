package io.chainlog.launcher;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Loopback ports for local processes. */
public final class Ports {
  static final String HOST = "127.0.0.1";

  // Below Linux's ephemeral range, so that no outgoing connection takes a stopped process's port.
  private static final int RANGE_START = 22000;
  private static final int RANGE_END = 32768;
  private static final int MAX_ATTEMPTS = 100;

  private Ports() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static int findFreeRange(int portCount) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      // Random, so that launchers that start together rarely choose overlapping ranges.
      int basePort = ThreadLocalRandom.current().nextInt(RANGE_START, RANGE_END - portCount);
      if (IntStream.range(basePort, basePort + portCount).allMatch(Ports::isFree)) {
        return basePort;
      }
    }
    throw new LauncherException(
        "no %d consecutive ports are free between %d and %d"
            .formatted(portCount, RANGE_START, RANGE_END));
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

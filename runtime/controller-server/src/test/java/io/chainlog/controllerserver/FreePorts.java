package io.chainlog.controllerserver;

import io.chainlog.controllerserver.config.ControllerPeer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/** Loopback ports below the ephemeral range, so no outgoing connection takes one in a restart. */
public final class FreePorts {
  private static final int PORT_COUNT = 400;

  /** Concurrent test processes have disjoint ranges. */
  private static final int FIRST_PORT =
      10_000 + PORT_COUNT * (Integer.getInteger("chainlog.fork.number", 0) % 24);

  private static final AtomicInteger NEXT_OFFSET =
      new AtomicInteger(new Random().nextInt(PORT_COUNT));

  private FreePorts() {}

  public static String findAddress() {
    for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
      int port = FIRST_PORT + NEXT_OFFSET.getAndIncrement() % PORT_COUNT;
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return "127.0.0.1:" + port;
      } catch (IOException _) {
        // The port is in use.
      }
    }
    throw new IllegalStateException("no free port from " + FIRST_PORT);
  }

  public static ControllerPeer createPeer(String id) {
    return new ControllerPeer(id, findAddress(), findAddress());
  }

  /** Returns controllers with the ids c0, c1 and so on. */
  public static List<ControllerPeer> createPeers(int count) {
    var peers = new ArrayList<ControllerPeer>();
    for (int index = 0; index < count; index++) {
      peers.add(createPeer("c" + index));
    }
    return peers;
  }
}

package io.chainlog.client.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.core.ClientCore;
import io.chainlog.client.core.ClientGroup;
import io.chainlog.client.core.CoreEnvironment;
import io.chainlog.client.testing.LoopbackServer;
import io.chainlog.protocol.Addresses;
import io.chainlog.protocol.Request;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NameResolutionTest {
  private final LoopbackServer server = new LoopbackServer();
  private final NettyTransport transport = new NettyTransport(1);
  private final EventLoop loop = transport.getEventLoops().get(0);
  private final CompletableFuture<Boolean> outageEnd = new CompletableFuture<>();
  private volatile boolean isDnsDown;
  private final ClientCore client =
      new ClientGroup(
              new CoreEnvironment(
                  new NettyScheduler(loop),
                  new NettyConnector(
                      () -> null,
                      loop,
                      new HostResolver(this::findAddresses, task -> new Thread(task).start())),
                  new SplittableRandom(1)),
              server.createOptions().build())
          .createClient("truck", "");

  /** Bound to the name's first address and not listening, so connections to it are refused. */
  private final Socket refusingSocket = new Socket();

  @BeforeEach
  void bindFirstAddress() throws IOException {
    refusingSocket.bind(
        new InetSocketAddress(
            findAddresses("node.test")[0], Addresses.parseAddress(server.getAddress()).getPort()));
  }

  @AfterEach
  void stopServer() throws IOException {
    outageEnd.complete(true);
    transport.close();
    server.close();
    refusingSocket.close();
  }

  /** The server listens only on the second address. */
  private InetAddress[] findAddresses(String host) throws UnknownHostException {
    if (host.equals("unanswered.test")) {
      outageEnd.join();
    }
    if (isDnsDown || !host.equals("node.test")) {
      throw new UnknownHostException(host + ": Temporary failure in name resolution");
    }
    return new InetAddress[] {
      InetAddress.getByAddress(new byte[] {127, 0, 0, 2}),
      InetAddress.getByAddress(new byte[] {127, 0, 0, 1})
    };
  }

  private CompletableFuture<Void> pingHost(String host) {
    return CompletableFuture.completedFuture(server.getAddress().replace("127.0.0.1", host))
        .thenComposeAsync(client::pingNode, loop);
  }

  @Test
  void triesEveryAddressOfANameWhileAnotherLookupHangs() {
    var unanswered = pingHost("unanswered.test");

    pingHost("node.test").join();

    assertThat(unanswered).isNotDone();
  }

  @Test
  void reconnectsWithTheLastAnswerDuringAnOutage() {
    pingHost("node.test").join();
    isDnsDown = true;
    loop.execute(client::dropConnections);

    pingHost("node.test").join();

    assertThat(server.<Long>inspectCluster(fake -> fake.countRequests(Request.Hello.class)))
        .isGreaterThanOrEqualTo(2);
  }
}

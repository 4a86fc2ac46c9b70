package io.chainlog.client.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogName;
import io.chainlog.client.core.ClientCore;
import io.chainlog.client.core.ClientGroup;
import io.chainlog.client.core.Connection;
import io.chainlog.client.core.ConnectionListener;
import io.chainlog.client.core.Connector;
import io.chainlog.client.core.CoreEnvironment;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.testkit.ManualScheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Connects client cores to a {@link FakeCluster} in simulated time, with a 1 ms round trip. */
public final class SimulatedNetwork implements Connector {
  public static final String HEAD = "a:1";
  public static final String MIDDLE = "b:1";
  public static final String TAIL = "c:1";
  public static final LogName LOG = new LogName("parcels", 0);

  public long oneWayNanos = 500_000;

  /** The transmission time of an entry's byte on the uplink, which all connections share. */
  public long uplinkNanosPerByte;

  /** The transmission time of each response that has entries. Its bytes arrive steadily. */
  public long entriesDownloadNanos;

  /** The time between the packets of such a response. */
  public long packetIntervalNanos = 20_000_000;

  /** A response of smaller batches has no transmission time. */
  public int minSlowBatchBytes;

  /** The longest time that a request has waited for the uplink. */
  public long maxUplinkQueueNanos;

  public final ManualScheduler scheduler = ManualScheduler.createNearOverflow();
  public final FakeCluster cluster = new FakeCluster(List.of(HEAD, MIDDLE, TAIL));

  /** Traffic of these addresses is lost without any error. */
  public final Set<String> silentAddresses = new HashSet<>();

  /** The kernels of these addresses accept sockets, and their processes read no request. */
  public final Set<String> frozenAddresses = new HashSet<>();

  /** The time that a new connection's Hello waits at the node. */
  public long handshakeQueueNanos;

  /** Until this time, as in an outage that TCP survives, nothing is delivered. */
  private long outageEndNanos = scheduler.getMonotonicNanos();

  /** The client rejects the certificates of these addresses. */
  public final Set<String> untrustedAddresses = new HashSet<>();

  private final Set<String> crashedAddresses = new HashSet<>();
  private final List<Link> links = new ArrayList<>();
  private long uplinkFreeNanos = scheduler.getMonotonicNanos();

  public SimulatedNetwork() {
    cluster.createTopic(LOG.topic(), 4);
    sendHeartbeats();
  }

  public static ClientOptions.Builder createOptions() {
    return ClientOptions.builder(HEAD);
  }

  public ClientGroup createGroup(ClientOptions.Builder options, long seed) {
    return new ClientGroup(
        new CoreEnvironment(scheduler, this, new SplittableRandom(seed)), options.build());
  }

  public ClientCore createClient(ClientOptions.Builder options) {
    return createGroup(options, 1).createClient("truck", "");
  }

  public static CompletableFuture<AppendResult> appendText(
      ClientCore client, long requestId, String payload) {
    var result = new CompletableFuture<AppendResult>();
    client.append(LOG, requestId, payload.getBytes(UTF_8), result::complete);
    return result;
  }

  public <T> T awaitResult(CompletableFuture<T> future) {
    scheduler.runUntil(future::isDone);
    return future.join();
  }

  /** Returns the simulated milliseconds until all {@code futures} were done. */
  public long awaitAll(List<? extends CompletableFuture<?>> futures) {
    return scheduler.runUntil(
        CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))::isDone);
  }

  public FakeLog getLog() {
    return cluster.getLog(LOG.topic(), LOG.index());
  }

  public int getOpenedConnectionCount() {
    return links.size();
  }

  public void announceStop(String address) {
    links.stream()
        .filter(link -> link.peer.address().equals(address))
        .forEach(link -> link.peer.output().accept(new Response.Stopping(0)));
  }

  public void startOutage(long durationNanos) {
    outageEndNanos = scheduler.getMonotonicNanos() + durationNanos;
  }

  public void crashNode(String address) {
    crashedAddresses.add(address);
    resetConnections(address);
  }

  public void resetConnections(String address) {
    links.stream().filter(link -> link.peer.address().equals(address)).forEach(Link::resetLink);
  }

  @Override
  public Connection openConnection(String address, ConnectionListener listener) {
    var link = new Link(address, listener);
    links.add(link);
    if (crashedAddresses.contains(address)) {
      link.resetLink();
    } else if (untrustedAddresses.contains(address)) {
      link.failLink(new ChainlogException(ErrorCode.UNAUTHENTICATED, "untrusted certificate"));
    }
    link.deliver(oneWayNanos, listener::handleConnect);
    return link;
  }

  private void sendHeartbeats() {
    cluster.sendHeartbeats();
    scheduler.schedule(50_000_000, this::sendHeartbeats);
  }

  private final class Link implements Connection {
    private final ConnectionListener listener;
    private final FakeCluster.Peer peer;
    private boolean isReset;

    /** A connection delivers its responses in order. */
    private long downloadEndNanos = scheduler.getMonotonicNanos();

    /** A stream that lost bytes delivers nothing more. */
    private boolean hasLostData;

    Link(String address, ConnectionListener listener) {
      this.listener = listener;
      peer = new FakeCluster.Peer(address, this::sendResponse);
    }

    private void sendResponse(Response response) {
      long durationNanos =
          response instanceof Response.Entries entries
                  && entries.batches().stream()
                      .anyMatch(batch -> batch.getByteCount() >= minSlowBatchBytes)
              ? entriesDownloadNanos
              : 0;
      long queueNanos = Math.max(0, downloadEndNanos - scheduler.getMonotonicNanos());
      downloadEndNanos = scheduler.getMonotonicNanos() + queueNanos + durationNanos;
      for (long elapsedNanos = 0;
          elapsedNanos < durationNanos;
          elapsedNanos += packetIntervalNanos) {
        deliver(
            queueNanos + elapsedNanos,
            () -> listener.handlePartialResponse(response.correlationId()));
      }
      deliver(queueNanos + durationNanos, () -> listener.handleResponse(response));
    }

    @Override
    public void sendRequest(Request request) {
      long nowNanos = scheduler.getMonotonicNanos();
      long queueNanos = Math.max(0, uplinkFreeNanos - nowNanos);
      maxUplinkQueueNanos = Math.max(maxUplinkQueueNanos, queueNanos);
      if (request instanceof Request.Append append) {
        queueNanos += append.entry().length * uplinkNanosPerByte;
      }
      uplinkFreeNanos = nowNanos + queueNanos;
      long helloNanos = request instanceof Request.Hello ? handshakeQueueNanos : 0;
      if (!frozenAddresses.contains(peer.address())) {
        deliver(queueNanos + helloNanos, () -> cluster.handleRequest(peer, request));
      }
    }

    @Override
    public void close() {
      scheduler.schedule(oneWayNanos, () -> cluster.handleClose(peer));
    }

    void resetLink() {
      failLink(new ChainlogException(ErrorCode.UNAVAILABLE, "connection reset"));
    }

    void failLink(ChainlogException cause) {
      isReset = true;
      cluster.handleClose(peer);
      scheduler.schedule(oneWayNanos, () -> listener.handleClose(cause));
    }

    private void deliver(long extraNanos, Runnable delivery) {
      scheduler.schedule(
          oneWayNanos + extraNanos + Math.max(0, outageEndNanos - scheduler.getMonotonicNanos()),
          () -> {
            hasLostData |= silentAddresses.contains(peer.address());
            if (!isReset && !hasLostData) {
              delivery.run();
            }
          });
    }
  }
}

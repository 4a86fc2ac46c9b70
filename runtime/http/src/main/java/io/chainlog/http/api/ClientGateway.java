package io.chainlog.http.api;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.ClientRuntime;
import io.chainlog.cluster.memory.MemoryBudget;
import io.chainlog.transport.security.SecurityContext;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The one native client through which all HTTP requests go, started on first use. It presents the
 * node's own credential, so every endpoint checks its caller's permissions first.
 */
public final class ClientGateway implements AutoCloseable {
  /** Longer than any failover, and shorter than the timeouts of common HTTP clients and proxies. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Request bodies take the other half. */
  private static final long SUBSCRIPTION_BYTES =
      MemoryBudget.getProcessBudget().getBytes(MemoryBudget.Part.HTTP) / 2;

  private record Session(ClientRuntime runtime, ChainlogClient client, String token) {}

  /** How the client reaches the nodes. */
  public interface Network extends ClientRuntime.ConnectorFactory {
    List<String> getBootstrapAddresses();

    /** Returns the site of this server, in which its client reads if it can. */
    String getSite();
  }

  private final Network network;
  private final SecurityContext security;
  private final LongSupplier clusterIdSupplier;
  private @Nullable Session session;

  /** {@code clusterIdSupplier} returns the node's cluster id, or 0 before it has joined. */
  public ClientGateway(Network network, SecurityContext security, LongSupplier clusterIdSupplier) {
    this.network = network;
    this.security = security;
    this.clusterIdSupplier = clusterIdSupplier;
  }

  /**
   * Returns the client. It is replaced when the security files change, or when an adoption changes
   * the cluster id of an empty node.
   */
  public synchronized ChainlogClient getClient() {
    String token = security.getMemberToken();
    long clusterId = clusterIdSupplier.getAsLong();
    if (session != null) {
      long boundClusterId = session.runtime().getClusterId();
      if (token.equals(session.token())
          && (clusterId == 0 || boundClusterId == 0 || clusterId == boundClusterId)) {
        return session.client();
      }
      CompletableFuture.delayedExecutor(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .execute(session.runtime()::close);
    }
    ClientOptions options =
        ClientOptions.builder(String.join(",", network.getBootstrapAddresses()))
            .setThreadCount(1)
            .setClusterId(clusterId)
            .setSite(network.getSite())
            .setCredential(token)
            .setTrustedAuthorities(security.findTrustedAuthorities())
            .setAppendTimeout(TIMEOUT)
            .setRequestTimeout(TIMEOUT)
            .setBlockWhenFull(false)
            .setTotalSubscriptionBytes(SUBSCRIPTION_BYTES)
            .build();
    ClientRuntime runtime = ClientRuntime.start(options, network);
    session = new Session(runtime, runtime.createClient("http-gateway"), token);
    return session.client();
  }

  /** Sends the request with the rights of {@code token}, or with the server's if that is empty. */
  public synchronized CompletableFuture<String> sendAdminRequest(String token, String json) {
    ChainlogClient sharedClient = getClient();
    if (token.isEmpty()) {
      return sharedClient.sendAdminRequest(json);
    }
    ChainlogClient client =
        Objects.requireNonNull(session).runtime().createClient("admin-relay", token);
    return client.sendAdminRequest(json).whenComplete((_, _) -> client.closeImmediately());
  }

  @Override
  public synchronized void close() {
    if (session != null) {
      session.runtime().closeImmediately();
    }
  }
}

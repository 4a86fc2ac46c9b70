package io.chainlog.http.api;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ClientOptions;
import io.chainlog.cluster.memory.MemoryBudget;
import io.chainlog.transport.security.SecurityContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

  private final String nodeAddress;
  private final SecurityContext security;
  private @Nullable ChainlogClient client;
  private String clientToken = "";

  public ClientGateway(String nodeAddress, SecurityContext security) {
    this.nodeAddress = nodeAddress;
    this.security = security;
  }

  /** Returns the client. It is replaced when the security files change. */
  public synchronized ChainlogClient getClient() {
    String token = security.getMemberToken();
    if (client != null && token.equals(clientToken)) {
      return client;
    }
    if (client != null) {
      CompletableFuture.delayedExecutor(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .execute(client::close);
    }
    ClientOptions options =
        ClientOptions.builder(nodeAddress)
            .setThreadCount(1)
            .setCredential(token)
            .setTrustedAuthorities(security.findTrustedAuthorities())
            .setAppendTimeout(TIMEOUT)
            .setRequestTimeout(TIMEOUT)
            .setBlockWhenFull(false)
            .setTotalSubscriptionBytes(SUBSCRIPTION_BYTES)
            .build();
    client = ChainlogClient.connect(options, "http-gateway");
    clientToken = token;
    return client;
  }

  @Override
  public synchronized void close() {
    if (client != null) {
      client.closeImmediately();
    }
  }
}

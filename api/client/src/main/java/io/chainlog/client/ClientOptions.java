package io.chainlog.client;

import io.chainlog.protocol.Addresses;
import io.chainlog.protocol.SiteNames;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The immutable settings of a {@link ClientRuntime} and its clients. See {@link Builder}. */
public final class ClientOptions {
  /** Longer timeouts are reduced to this one, so that deadlines fit in 64 bits of nanoseconds. */
  public static final Duration UNLIMITED_TIMEOUT = Duration.ofDays(36_500);

  private final List<String> bootstrapAddresses;
  private final int threadCount;
  private final Supplier<String> credential;
  private final @Nullable Supplier<List<X509Certificate>> trustedAuthorities;
  private final long clusterId;
  private final String site;
  private final long appendTimeoutNanos;
  private final long requestTimeoutNanos;
  private final long silenceTimeoutNanos;
  private final int bufferBytes;
  private final boolean blockWhenFull;
  private final int subscriptionCreditBytes;
  private final long totalSubscriptionBytes;

  private ClientOptions(Builder builder) {
    bootstrapAddresses = builder.bootstrapAddresses;
    threadCount = builder.threadCount;
    credential = builder.credential;
    trustedAuthorities = builder.trustedAuthorities;
    clusterId = builder.clusterId;
    site = builder.site;
    appendTimeoutNanos = builder.appendTimeout.toNanos();
    requestTimeoutNanos = builder.requestTimeout.toNanos();
    silenceTimeoutNanos = builder.silenceTimeout.toNanos();
    bufferBytes = builder.bufferBytes;
    blockWhenFull = builder.blockWhenFull;
    subscriptionCreditBytes = builder.subscriptionCreditBytes;
    totalSubscriptionBytes = builder.totalSubscriptionBytes;
  }

  /** Starts with the addresses of any nodes, as {@code HOST:PORT[,HOST:PORT...]}. */
  public static Builder builder(String bootstrap) {
    return new Builder(bootstrap);
  }

  /** Returns a builder that starts with these settings. */
  public Builder toBuilder() {
    var builder = new Builder(String.join(",", bootstrapAddresses));
    builder.credential = credential;
    builder.trustedAuthorities = trustedAuthorities;
    return builder
        .setThreadCount(threadCount)
        .setClusterId(clusterId)
        .setSite(site)
        .setAppendTimeout(Duration.ofNanos(appendTimeoutNanos))
        .setRequestTimeout(Duration.ofNanos(requestTimeoutNanos))
        .setSilenceTimeout(Duration.ofNanos(silenceTimeoutNanos))
        .setBufferBytes(bufferBytes)
        .setBlockWhenFull(blockWhenFull)
        .setSubscriptionCreditBytes(subscriptionCreditBytes)
        .setTotalSubscriptionBytes(totalSubscriptionBytes);
  }

  public List<String> getBootstrapAddresses() {
    return bootstrapAddresses;
  }

  public int getThreadCount() {
    return threadCount;
  }

  public String getCredential() {
    return credential.get();
  }

  public @Nullable List<X509Certificate> getTrustedAuthorities() {
    return trustedAuthorities == null ? null : trustedAuthorities.get();
  }

  public long getClusterId() {
    return clusterId;
  }

  public String getSite() {
    return site;
  }

  public long getAppendTimeoutNanos() {
    return appendTimeoutNanos;
  }

  public long getRequestTimeoutNanos() {
    return requestTimeoutNanos;
  }

  public long getSilenceTimeoutNanos() {
    return silenceTimeoutNanos;
  }

  public int getBufferBytes() {
    return bufferBytes;
  }

  public boolean isBlockWhenFull() {
    return blockWhenFull;
  }

  public int getSubscriptionCreditBytes() {
    return subscriptionCreditBytes;
  }

  /** Returns the configured limit, raised to what one subscription's credit needs. */
  public long getTotalSubscriptionBytes() {
    return Math.max(totalSubscriptionBytes, 2L * subscriptionCreditBytes);
  }

  /** Each setter throws {@link IllegalArgumentException} for a value out of range. */
  public static final class Builder {
    private final List<String> bootstrapAddresses;
    private int threadCount = 1;
    private Supplier<String> credential = () -> "";
    private @Nullable Supplier<List<X509Certificate>> trustedAuthorities;
    private long clusterId;
    private String site = "";
    private Duration appendTimeout = Duration.ofMinutes(2);
    private Duration requestTimeout = Duration.ofSeconds(10);
    private Duration silenceTimeout = Duration.ofSeconds(3);
    private int bufferBytes = 32 << 20;
    private boolean blockWhenFull = true;
    private int subscriptionCreditBytes = 4 << 20;
    private long totalSubscriptionBytes = 64 << 20;

    private Builder(String bootstrap) {
      bootstrapAddresses = Arrays.stream(bootstrap.split(",", -1)).map(String::strip).toList();
      bootstrapAddresses.forEach(Addresses::parseAddress);
    }

    /** Sets the number of event loops that the runtime's clients share. Default 1. */
    public Builder setThreadCount(int threadCount) {
      this.threadCount = (int) Arguments.checkRange("threadCount", threadCount, 1, 1024);
      return this;
    }

    /** Sets the credential for topic lookups and for clients without their own. Default none. */
    public Builder setCredential(String credential) {
      String stripped = CredentialFile.stripCredential(credential);
      this.credential = () -> stripped;
      return this;
    }

    /**
     * Like {@link #setCredential}, but each new connection reads {@code file}, which may be
     * renewed.
     */
    public Builder setCredentialFile(Path file) {
      credential = new CredentialFile(file);
      return this;
    }

    /** Like {@link #setTrustedAuthorities}, but each new connection reads the PEM {@code file}. */
    public Builder setTrustedCertificates(@Nullable Path file) {
      try {
        trustedAuthorities = file == null ? null : new AuthorityFile(file);
        return this;
      } catch (IOException e) {
        throw new IllegalArgumentException(e.getMessage(), e);
      }
    }

    /** Enables TLS with host name verification, trusting only these authorities. */
    public Builder setTrustedAuthorities(@Nullable List<X509Certificate> authorities) {
      if (authorities != null && authorities.isEmpty()) {
        throw new IllegalArgumentException(
            "authorities is empty, expected at least one certificate");
      }
      List<X509Certificate> copy = authorities == null ? List.of() : List.copyOf(authorities);
      trustedAuthorities = copy.isEmpty() ? null : () -> copy;
      return this;
    }

    /** Accepts only nodes of this cluster. Default 0: the cluster of the bootstrap addresses. */
    public Builder setClusterId(long clusterId) {
      this.clusterId = clusterId;
      return this;
    }

    /**
     * Makes reads and subscriptions prefer a member with this {@code site} setting. Default empty:
     * they spread over the followers.
     */
    public Builder setSite(String site) {
      this.site = SiteNames.checkLabel(site);
      return this;
    }

    /** Sets how long an append is retried before it is abandoned. Default 2 minutes. */
    public Builder setAppendTimeout(Duration timeout) {
      appendTimeout = limitTimeout("appendTimeout", timeout);
      return this;
    }

    /** Sets how long a read, query or topic lookup is retried. Default 10 seconds. */
    public Builder setRequestTimeout(Duration timeout) {
      requestTimeout = limitTimeout("requestTimeout", timeout);
      return this;
    }

    /**
     * Sets how long a connection that owes a response may be silent before it is replaced. Default
     * 3 seconds. Failover does not wait for it.
     */
    public Builder setSilenceTimeout(Duration timeout) {
      Arguments.checkRange("silenceTimeout in ms", timeout.toMillis(), 1, 3_600_000);
      silenceTimeout = timeout;
      return this;
    }

    /**
     * Sets the limit of each client's unfinished appends to one log. All its logs together get
     * twice as much. Default 32 MiB.
     */
    public Builder setBufferBytes(int bufferBytes) {
      this.bufferBytes =
          (int) Arguments.checkRange("bufferBytes", bufferBytes, 1024, Integer.MAX_VALUE);
      return this;
    }

    /**
     * Sets whether an append waits for buffer space, up to the append timeout, or is refused with
     * {@code OVERLOADED}. Default true. A call on one of the runtime's event loops never waits.
     */
    public Builder setBlockWhenFull(boolean blockWhenFull) {
      this.blockWhenFull = blockWhenFull;
      return this;
    }

    /** Sets how far a node may send ahead of each subscription's listener. Default 4 MiB. */
    public Builder setSubscriptionCreditBytes(int creditBytes) {
      subscriptionCreditBytes = (int) Arguments.checkRange("creditBytes", creditBytes, 1, 1 << 30);
      return this;
    }

    /** Sets the limit of the undelivered entries of all subscriptions together. Default 64 MiB. */
    public Builder setTotalSubscriptionBytes(long byteCount) {
      totalSubscriptionBytes =
          Arguments.checkRange("totalSubscriptionBytes", byteCount, 1024, Long.MAX_VALUE);
      return this;
    }

    public ClientOptions build() {
      return new ClientOptions(this);
    }

    private static Duration limitTimeout(String name, Duration timeout) {
      if (timeout.isNegative() || timeout.isZero()) {
        throw new IllegalArgumentException(name + "=" + timeout + " is not positive");
      }
      return timeout.compareTo(UNLIMITED_TIMEOUT) > 0 ? UNLIMITED_TIMEOUT : timeout;
    }
  }
}

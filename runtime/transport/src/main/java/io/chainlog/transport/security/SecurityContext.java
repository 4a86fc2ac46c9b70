package io.chainlog.transport.security;

import io.chainlog.platform.PeriodicTasks;
import io.chainlog.transport.metrics.EventCounts;
import io.chainlog.transport.security.AuthenticationException.Reason;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.ImmediateExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * A process's TLS and credential checks, reloaded when the files of its member directory change.
 * With security off, it adds no TLS and grants everything. Thread-safe.
 */
public final class SecurityContext implements AutoCloseable {
  private static final long RELOAD_INTERVAL_MS = 1000;
  private static final int MAX_HANDSHAKE_THREAD_COUNT = 8;

  private final SecurityConfig config;
  private final ScheduledExecutorService reloadExecutor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("security-reload").daemon().factory());

  /** The key exchange and the signature would take most of an HTTP listener's threads. */
  private final ExecutorService httpHandshakeExecutor =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_HANDSHAKE_THREAD_COUNT),
          Thread.ofPlatform().name("http-handshake-", 0).daemon().factory());

  private final @Nullable MemberDirectory member;
  private final EventCounts<Reason> failures = new EventCounts<>(Reason.class);
  private final CredentialExpiryTracker expiryTracker = new CredentialExpiryTracker();
  private final CredentialClock clock = new CredentialClock();

  /** Null unless this is a gateway's context with security on. */
  private final @Nullable RemoteCredentials remoteCredentials;

  private SecurityContext(
      SecurityConfig config, CertificateRole role, @Nullable String advertisedHost)
      throws IOException {
    remoteCredentials =
        config.isEnabled() && role == CertificateRole.GATEWAY
            ? new RemoteCredentials(System::nanoTime)
            : null;
    this.config = config;
    Path directory = config.directory();
    member = directory == null ? null : new MemberDirectory(directory, role, advertisedHost, clock);
  }

  /** Reads the member directory, if there is one, and starts to watch it. */
  public static SecurityContext loadContext(SecurityConfig config) throws IOException {
    return loadContext(config, null);
  }

  /**
   * Also refuses, at startup and at each reload, a certificate that a client would reject when it
   * connects to {@code advertisedHost}.
   */
  public static SecurityContext loadContext(SecurityConfig config, @Nullable String advertisedHost)
      throws IOException {
    return loadContext(config, CertificateRole.MEMBER, advertisedHost);
  }

  /** Also refuses a directory that was written for another role. */
  public static SecurityContext loadContext(
      SecurityConfig config, CertificateRole role, @Nullable String advertisedHost)
      throws IOException {
    var context = new SecurityContext(config, role, advertisedHost);
    if (config.isEnabled()) {
      var _ =
          context.reloadExecutor.scheduleWithFixedDelay(
              PeriodicTasks.guardTask(context::reloadIfChanged),
              RELOAD_INTERVAL_MS,
              RELOAD_INTERVAL_MS,
              TimeUnit.MILLISECONDS);
    }
    return context;
  }

  /** Refuses a start without the whole revocation file with which {@code dataDirectory} has run. */
  public void trackRevocations(Path dataDirectory) throws IOException {
    if (member != null) {
      member.trackRevocations(dataDirectory.resolve("has-revocations"));
    }
  }

  public CredentialClock getClock() {
    return clock;
  }

  public SecurityConfig getConfig() {
    return config;
  }

  /** For a library with its own TLS: follows reloads, and requires that security is on. */
  public X509ExtendedKeyManager createKeyManager() {
    return new ReloadingKeyManager(() -> Objects.requireNonNull(member).getTls());
  }

  /** For a library with its own TLS: trusts any member certificate, whatever its host names. */
  public X509ExtendedTrustManager createTrustManager() {
    return new ReloadingTrustManager(
        () -> Objects.requireNonNull(member).getTls().trustManager, /* preventsResumption= */ true);
  }

  public void addPublicServerTls(Channel channel) {
    addTls(channel, current -> current.publicServerTls);
  }

  public void addHttpServerTls(Channel channel) {
    addTls(channel, current -> current.httpServerTls, httpHandshakeExecutor);
  }

  public void addMemberServerTls(Channel channel) {
    addTls(channel, current -> current.memberServerTls);
  }

  public void addMemberClientTls(Channel channel) {
    addTls(channel, current -> current.memberClientTls);
  }

  /** Returns the context of {@link #addMemberClientTls}, or null if security is off. */
  public @Nullable SslContext findMemberClientTls() {
    return member == null ? null : member.getTls().memberClientTls;
  }

  public @Nullable RemoteCredentials findRemoteCredentials() {
    return remoteCredentials;
  }

  /** Returns an unrestricted token for a member's own client, else "". A reload may change it. */
  public String getMemberToken() {
    return member == null ? "" : member.getMemberToken();
  }

  /** Returns the certificates that a client trusts, or null if security is off. */
  public @Nullable List<X509Certificate> findTrustedAuthorities() {
    return member == null ? null : member.getTls().trustedCertificates;
  }

  /**
   * Changes after the credential keys do. Open connections must then authenticate again. On a
   * gateway it changes every second: that is a lookup, which keeps the token's verdict current.
   */
  public int getKeyGeneration() {
    if (remoteCredentials != null) {
      return (int) TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    }
    return member == null ? 0 : member.getKeyGeneration();
  }

  /** Changes whenever a valid token may have become invalid, other than by its expiry. */
  int getVerdictGeneration() {
    return member == null ? 0 : member.getKeyGeneration() + member.getRevocationGeneration();
  }

  /**
   * Must precede the first {@link #authenticateClient} of a connection or request. Only on a
   * gateway can the result be incomplete, for at most about 2 s.
   */
  public CompletableFuture<Boolean> prepareAuthentication(String token) {
    return remoteCredentials == null
        ? CompletableFuture.completedFuture(true)
        : remoteCredentials.requestVerdict(token, clock.readTime());
  }

  /** Verifies a client's token, which takes microseconds. */
  public Credential authenticateClient(String token) throws AuthenticationException {
    if (member == null) {
      return Credential.UNRESTRICTED;
    }
    Credential credential;
    try {
      credential =
          remoteCredentials != null
              ? remoteCredentials.getCredential(token, clock.readTime())
              : Credential.verifyToken(token, member.getCredentialKeys(), clock.readTime());
    } catch (AuthenticationException exception) {
      failures.recordEvent(exception.getReason());
      throw exception;
    }
    checkCredential(credential);
    return credential;
  }

  /** Checks that an authenticated credential has not expired or been revoked since. */
  public void checkCredential(Credential credential) throws AuthenticationException {
    if (member == null) {
      return;
    }
    CredentialClock.Reading now = clock.readTime();
    if (!now.time().isBefore(credential.expiresAt())) {
      failures.recordEvent(Reason.EXPIRED);
      throw AuthenticationException.createTimeFailure(
          Reason.EXPIRED,
          "credential id=" + credential.id() + " expired at " + credential.expiresAt(),
          now);
    }
    if (member.isRevoked(credential)) {
      failures.recordEvent(Reason.REVOKED);
      throw new AuthenticationException(
          Reason.REVOKED, "credential id=" + credential.id() + " is revoked");
    }
    if (!MemberDirectory.isMemberCredential(credential)) {
      expiryTracker.recordUse(credential, now.time());
    }
  }

  /** Returns why no new connection can succeed, or empty. */
  public String findWaitReason() {
    Instant now = Instant.now();
    return member != null && member.getValidity().isExpired(now)
        ? member.getValidity().describeExpiry(now)
        : "";
  }

  /** Returns empty if security is off. */
  public Optional<SecurityStatus> findStatus() {
    return Optional.ofNullable(member)
        .map(
            directory ->
                new SecurityStatus(
                    directory.getValidity().notAfter(),
                    CertificateValidity.findFirstToExpire(directory.getTls().trustedCertificates)
                        .notAfter(),
                    expiryTracker.findFirstToExpire(clock.readTime().time()),
                    directory.hasReloadFailure(),
                    failures));
  }

  @Override
  public void close() {
    reloadExecutor.shutdownNow();
    httpHandshakeExecutor.shutdownNow();
  }

  private void addTls(Channel channel, Function<TlsMaterial, SslContext> selectContext) {
    addTls(channel, selectContext, ImmediateExecutor.INSTANCE);
  }

  private void addTls(
      Channel channel,
      Function<TlsMaterial, SslContext> selectContext,
      Executor handshakeExecutor) {
    if (member != null) {
      SslHandler handler =
          selectContext.apply(member.getTls()).newHandler(channel.alloc(), handshakeExecutor);
      // By default a closed connection with a full socket keeps its buffers and stays active for
      // 3 s. The value 0 would disable the timeout.
      handler.setCloseNotifyFlushTimeoutMillis(1);
      channel.pipeline().addLast(handler);
    }
  }

  void reloadIfChanged() {
    Objects.requireNonNull(member).reloadIfChanged();
  }
}

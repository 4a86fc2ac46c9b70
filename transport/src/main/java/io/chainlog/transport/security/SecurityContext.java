package io.chainlog.transport.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's TLS and credential checks, reloaded when the files of its member directory change.
 * With security off, it adds no TLS and grants everything. Thread-safe.
 */
public final class SecurityContext implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SecurityContext.class);
  private static final long RELOAD_INTERVAL_MS = 1000;

  private final SecurityConfig config;
  private final ScheduledExecutorService reloadExecutor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("security-reload").daemon().factory());
  private volatile @Nullable SecurityMaterial material;
  private List<String> fileVersions = List.of();
  private @Nullable String lastFailure;

  private SecurityContext(SecurityConfig config) {
    this.config = config;
  }

  /** Reads the member directory, if there is one, and starts to watch it. */
  public static SecurityContext loadContext(SecurityConfig config) throws IOException {
    var context = new SecurityContext(config);
    Path directory = config.directory();
    if (directory != null) {
      context.fileVersions = readFileVersions(directory);
      context.material = new SecurityMaterial(directory);
      var _ =
          context.reloadExecutor.scheduleWithFixedDelay(
              () -> context.reloadIfChanged(directory),
              RELOAD_INTERVAL_MS,
              RELOAD_INTERVAL_MS,
              TimeUnit.MILLISECONDS);
    }
    return context;
  }

  public SecurityConfig getConfig() {
    return config;
  }

  /** For a library with its own TLS: follows reloads, and requires that security is on. */
  public X509ExtendedKeyManager createKeyManager() {
    return new ReloadingKeyManager(() -> Objects.requireNonNull(material));
  }

  /** For a library with its own TLS: trusts any member certificate, whatever its host names. */
  public X509ExtendedTrustManager createTrustManager() {
    return new ReloadingTrustManager(() -> Objects.requireNonNull(material).trustManager);
  }

  public void addPublicServerTls(Channel channel) {
    addTls(channel, current -> current.publicServerTls);
  }

  public void addMemberServerTls(Channel channel) {
    addTls(channel, current -> current.memberServerTls);
  }

  public void addMemberClientTls(Channel channel) {
    addTls(channel, current -> current.memberClientTls);
  }

  /** Returns an unrestricted token for this process's own client. It changes with each reload. */
  public String getMemberToken() {
    SecurityMaterial current = material;
    return current == null ? "" : current.memberToken;
  }

  /** Returns the file that a client trusts, or null if security is off. */
  public @Nullable Path findCaCertificateFile() {
    Path directory = config.directory();
    return directory == null ? null : directory.resolve(SecurityFiles.CA_CERTIFICATE);
  }

  /** Verifies a client's token, which takes microseconds. */
  public Credential authenticateClient(String token) throws AuthenticationException {
    SecurityMaterial current = material;
    if (current == null) {
      return Credential.UNRESTRICTED;
    }
    Credential credential = Credential.verifyToken(token, current.credentialKeys);
    checkCredential(credential);
    return credential;
  }

  /** Checks that an authenticated credential has not expired or been revoked since. */
  public void checkCredential(Credential credential) throws AuthenticationException {
    SecurityMaterial current = material;
    if (current == null) {
      return;
    }
    if (!Instant.now().isBefore(credential.expiresAt())) {
      throw new AuthenticationException(
          "credential id=" + credential.id() + " expired at " + credential.expiresAt());
    }
    if (current.revokedCredentialIds.contains(credential.id())) {
      throw new AuthenticationException("credential id=" + credential.id() + " is revoked");
    }
  }

  @Override
  public void close() {
    reloadExecutor.shutdownNow();
  }

  private void addTls(Channel channel, Function<SecurityMaterial, SslContext> selectContext) {
    SecurityMaterial current = material;
    if (current != null) {
      SslHandler handler = selectContext.apply(current).newHandler(channel.alloc());
      // By default a closed connection with a full socket keeps its buffers and stays active for
      // 3 s. The value 0 would disable the timeout.
      handler.setCloseNotifyFlushTimeoutMillis(1);
      channel.pipeline().addLast(handler);
    }
  }

  /** A failure is retried, because its remedy, such as chown, may leave the versions unchanged. */
  synchronized void reloadIfChanged(Path directory) {
    List<String> versions = readFileVersions(directory);
    if (versions.equals(fileVersions) && lastFailure == null) {
      return;
    }
    fileVersions = versions;
    try {
      material = new SecurityMaterial(directory);
      lastFailure = null;
      LOGGER.info("Reloaded security directory {}", directory);
    } catch (IOException | RuntimeException exception) {
      String failure = String.valueOf(exception.getMessage());
      if (!failure.equals(lastFailure)) {
        LOGGER.warn("Keeping the previous security files: {}", failure);
      }
      lastFailure = failure;
    }
  }

  private static List<String> readFileVersions(Path directory) {
    return Stream.of(
            SecurityFiles.CA_CERTIFICATE,
            SecurityFiles.MEMBER_CERTIFICATE,
            SecurityFiles.MEMBER_KEY,
            SecurityFiles.CREDENTIAL_KEYS,
            SecurityFiles.REVOKED_CREDENTIALS)
        .map(name -> new File(directory.toFile(), name))
        .map(file -> file.lastModified() + "/" + file.length())
        .toList();
  }
}

package io.chainlog.transport.security;

import io.chainlog.platform.DurableFiles;
import io.chainlog.platform.SecurityFileReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current contents of a member directory. Its parts reload independently, so that an invalid
 * certificate cannot keep a revoked credential or a removed key valid.
 */
final class MemberDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemberDirectory.class);
  private static final Duration WARNING_INTERVAL = Duration.ofHours(1);
  private static final String MEMBER_ID_PREFIX = "member-";

  private final Path authorityFile;
  private final Path revocationFile;
  private final ReloadableValue<TlsMaterial> tls;
  private final ReloadableValue<List<byte[]>> credentialKeys;
  private final ReloadableValue<RevocationList> revokedIds;
  private final AtomicInteger keyGeneration = new AtomicInteger();
  private final AtomicInteger revocationGeneration = new AtomicInteger();
  private volatile String memberToken;

  /** The marker of {@link #trackRevocations}. */
  private @Nullable Path markerFile;

  /** The contents of {@code markerFile}, or null until it exists. */
  private @Nullable RevocationList recordedRevocations;

  private Instant nextWarningTime = Instant.MIN;

  MemberDirectory(
      Path directory, CertificateRole role, @Nullable String advertisedHost, CredentialClock clock)
      throws IOException {
    authorityFile = directory.resolve(SecurityFiles.CA_CERTIFICATE);
    tls =
        new ReloadableValue<>(
            () -> new TlsMaterial(directory, role, advertisedHost, clock),
            authorityFile,
            directory.resolve(SecurityFiles.MEMBER_CERTIFICATE),
            directory.resolve(SecurityFiles.MEMBER_KEY));
    Path keyFile = directory.resolve(SecurityFiles.CREDENTIAL_KEYS);
    credentialKeys =
        new ReloadableValue<>(
            () ->
                role == CertificateRole.GATEWAY
                    ? checkNoKeys(keyFile)
                    : SecurityFiles.readCredentialKeys(keyFile),
            keyFile);
    revocationFile = directory.resolve(SecurityFiles.REVOKED_CREDENTIALS);
    revokedIds =
        new ReloadableValue<>(() -> SecurityFiles.readRevocations(revocationFile), revocationFile);
    memberToken = signMemberToken();
  }

  TlsMaterial getTls() {
    return tls.getValue();
  }

  List<byte[]> getCredentialKeys() {
    return credentialKeys.getValue();
  }

  int getKeyGeneration() {
    return keyGeneration.get();
  }

  int getRevocationGeneration() {
    return revocationGeneration.get();
  }

  boolean isRevoked(Credential credential) {
    return revokedIds.getValue().ids().contains(SecurityFiles.normalizeId(credential.id()));
  }

  String getMemberToken() {
    return memberToken;
  }

  /**
   * Keeps a copy of the revocation file in {@code markerFile} once a credential is revoked, and
   * throws if the file is now absent or truncated. Nothing else shows that to a new process.
   */
  synchronized void trackRevocations(Path markerFile) throws IOException {
    RevocationList current = revokedIds.getValue();
    if (DurableFiles.isPresent(markerFile)) {
      if (current.ids().isEmpty() && !DurableFiles.isPresent(revocationFile)) {
        throw new IOException(
            revocationFile
                + " is absent, but this server has had revocations; copy it again, or create it with a # comment to revoke nothing");
      }
      recordedRevocations = readMarker(markerFile);
      current.checkNotTruncated(revocationFile, recordedRevocations);
    }
    this.markerFile = markerFile;
    recordRevocations();
  }

  private static RevocationList readMarker(Path markerFile) {
    try {
      return SecurityFiles.readRevocations(markerFile);
    } catch (IOException e) {
      LOGGER.warn("Replacing markerFile={}: {}", markerFile, e.toString());
      return new RevocationList("", Set.of());
    }
  }

  /** After a failure, as on a full disk, each reload tries again. */
  private void recordRevocations() {
    RevocationList current = revokedIds.getValue();
    boolean isOutdated =
        recordedRevocations == null
            ? !current.ids().isEmpty()
            : !current.text().isEmpty() && !current.text().equals(recordedRevocations.text());
    if (markerFile != null && isOutdated) {
      try {
        DurableFiles.writeFile(
            markerFile,
            current.text().getBytes(StandardCharsets.UTF_8),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        recordedRevocations = current;
      } catch (IOException e) {
        LOGGER.debug("Cannot write markerFile={}: {}", markerFile, e.toString());
      }
    }
  }

  synchronized void reloadIfChanged() {
    if (revokedIds.reloadIfChanged(this::checkRevocationsPresent)) {
      revocationGeneration.incrementAndGet();
    }
    recordRevocations();
    boolean tlsReloaded = tls.reloadIfChanged(_ -> checkSameAuthority());
    boolean keysReloaded = credentialKeys.reloadIfChanged(_ -> checkSameAuthority());
    if (tlsReloaded || keysReloaded) {
      memberToken = signMemberToken();
    }
    if (keysReloaded) {
      keyGeneration.incrementAndGet();
    }
    Instant now = Instant.now();
    if (getValidity().isRenewalDue(now) && now.isAfter(nextWarningTime)) {
      nextWarningTime = now.plus(WARNING_INTERVAL);
      LOGGER.warn(
          "New connections need a valid certificate: {}", getValidity().describeExpiry(now));
    }
  }

  CertificateValidity getValidity() {
    return CertificateValidity.findFirstToExpire(getTls().certificateChain);
  }

  boolean hasReloadFailure() {
    return tls.hasFailure() || credentialKeys.hasFailure() || revokedIds.hasFailure();
  }

  /** A member's own credential is renewed with its certificate. */
  static boolean isMemberCredential(Credential credential) {
    return credential.id().startsWith(MEMBER_ID_PREFIX)
        && credential.permissions().equals(Permissions.UNRESTRICTED);
  }

  /** An interrupted copy must not make every revoked credential valid. */
  private void checkRevocationsPresent(RevocationList loaded) throws IOException {
    if (loaded.ids().isEmpty() && !revokedIds.getValue().ids().isEmpty()) {
      List<String> lines = SecurityFileReader.readLines(revocationFile);
      if (lines.isEmpty() || !lines.stream().allMatch(line -> line.startsWith("#"))) {
        throw new IOException(
            revocationFile + " is empty; to remove all revocations, leave a # comment in it");
      }
    }
    loaded.checkNotTruncated(revocationFile, revokedIds.getValue());
  }

  /** The files of an unrelated authority would make this process reject every peer and client. */
  private void checkSameAuthority() throws IOException {
    List<X509Certificate> authorities;
    try {
      authorities = SecurityFileReader.readCertificates(authorityFile);
    } catch (IOException _) {
      // The TLS loader reports this, and it must not keep a removed credential key valid.
      return;
    }
    if (Collections.disjoint(
        listPublicKeys(authorities), listPublicKeys(getTls().trustedCertificates))) {
      throw new IOException(
          authorityFile
              + " has none of the authorities in use; write the directory with this cluster's authority, or list both the old and the new one first");
    }
  }

  private static List<PublicKey> listPublicKeys(List<X509Certificate> certificates) {
    return certificates.stream().map(X509Certificate::getPublicKey).toList();
  }

  private static List<byte[]> checkNoKeys(Path keyFile) throws IOException {
    if (DurableFiles.isPresent(keyFile)) {
      throw new IOException(
          keyFile + " could sign any credential, so a gateway must not have it; remove it");
    }
    return List.of();
  }

  private String signMemberToken() {
    if (getCredentialKeys().isEmpty()) {
      return "";
    }
    Instant expiresAt = getTls().certificateChain.getFirst().getNotAfter().toInstant();
    return new Credential(MEMBER_ID_PREFIX + UUID.randomUUID(), Permissions.UNRESTRICTED, expiresAt)
        .signToken(getCredentialKeys().getFirst());
  }
}

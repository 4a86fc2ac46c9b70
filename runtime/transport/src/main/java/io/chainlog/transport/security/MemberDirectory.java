package io.chainlog.transport.security;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The current contents of a member directory. Its parts reload independently, so that an invalid
 * certificate cannot keep a revoked credential or a removed key valid.
 */
final class MemberDirectory {
  private final ReloadableValue<TlsMaterial> tls;
  private final ReloadableValue<List<byte[]>> credentialKeys;
  private final ReloadableValue<Set<String>> revokedIds;
  private final AtomicInteger keyGeneration = new AtomicInteger();
  private volatile String memberToken;

  MemberDirectory(Path directory, @Nullable String advertisedHost) throws IOException {
    tls =
        new ReloadableValue<>(
            () -> new TlsMaterial(directory, advertisedHost),
            directory.resolve(SecurityFiles.CA_CERTIFICATE),
            directory.resolve(SecurityFiles.MEMBER_CERTIFICATE),
            directory.resolve(SecurityFiles.MEMBER_KEY));
    Path keyFile = directory.resolve(SecurityFiles.CREDENTIAL_KEYS);
    credentialKeys =
        new ReloadableValue<>(() -> SecurityFiles.readCredentialKeys(keyFile), keyFile);
    Path revocationFile = directory.resolve(SecurityFiles.REVOKED_CREDENTIALS);
    revokedIds =
        new ReloadableValue<>(() -> SecurityFiles.readRevokedIds(revocationFile), revocationFile);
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

  boolean isRevoked(Credential credential) {
    return revokedIds.getValue().contains(SecurityFiles.normalizeId(credential.id()));
  }

  String getMemberToken() {
    return memberToken;
  }

  synchronized void reloadIfChanged() {
    revokedIds.reloadIfChanged();
    boolean tlsReloaded = tls.reloadIfChanged();
    boolean keysReloaded = credentialKeys.reloadIfChanged();
    if (tlsReloaded || keysReloaded) {
      memberToken = signMemberToken();
    }
    if (keysReloaded) {
      keyGeneration.incrementAndGet();
    }
  }

  private String signMemberToken() {
    Instant expiresAt = getTls().certificateChain.getFirst().getNotAfter().toInstant();
    return new Credential("member-" + UUID.randomUUID(), Permissions.UNRESTRICTED, expiresAt)
        .signToken(getCredentialKeys().getFirst());
  }
}

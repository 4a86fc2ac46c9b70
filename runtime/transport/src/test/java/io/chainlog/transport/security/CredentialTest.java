package io.chainlog.transport.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.TopicNames;
import io.chainlog.testkit.ExpectedFailure;
import io.chainlog.transport.security.AuthenticationException.Reason;
import io.chainlog.transport.security.Permissions.Action;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialTest {
  private static final Duration VALIDITY = Duration.ofDays(1);
  private static final Permissions TRUCK =
      new Permissions(Set.of(Action.APPEND), List.of("parcels", "scan-*"), "truck-*");

  @TempDir Path directory;
  private Path memberDirectory;
  private ClusterAuthority authority;
  private SecurityContext security;

  @BeforeEach
  void createAuthority() throws IOException {
    memberDirectory = directory.resolve("member");
    authority = ClusterAuthority.createOrOpenAuthority(directory.resolve("authority"));
    authority.writeMemberDirectory(memberDirectory, List.of("127.0.0.1"), VALIDITY);
    security = SecurityContext.loadContext(new SecurityConfig(memberDirectory, false));
  }

  @AfterEach
  void closeContext() {
    security.close();
  }

  @Test
  void grantsExactlyIssuedPermissions() throws Exception {
    var issued = authority.issueCredential(TRUCK, VALIDITY);
    assertThat(security.authenticateClient(issued.token())).isEqualTo(issued.claims());
    assertThat(TRUCK.allowsAction(Action.APPEND, "parcels")).isTrue();
    assertThat(TRUCK.allowsAction(Action.APPEND, "scan-1")).isTrue();
    assertThat(TRUCK.allowsAction(Action.APPEND, "parcels2")).isFalse();
    assertThat(TRUCK.allowsAction(Action.READ, "parcels")).isFalse();
    assertThat(TRUCK.allowsActionOnAllTopics(Action.APPEND)).isFalse();
    assertThat(TRUCK.coversClientId("truck-7")).isTrue();
    assertThat(TRUCK.coversClientId("truck")).isFalse();
  }

  @Test
  void letsOnlyAnAdminOfAllTopicsAppendSnapshotPages() {
    var admin = new Permissions(Set.of(Action.ADMIN, Action.READ), List.of("*"), "");
    var topicAdmin = new Permissions(Set.of(Action.ADMIN), List.of("tariffs"), "");

    assertThat(admin.allowsAction(Action.APPEND, "tariffs~snapshot")).isTrue();
    assertThat(admin.coversClientId(TopicNames.SNAPSHOT_CLIENT_ID)).isTrue();
    assertThat(admin.allowsAction(Action.APPEND, "tariffs")).isFalse();
    assertThat(admin.coversClientId("truck-7")).isFalse();
    assertThat(topicAdmin.coversClientId(TopicNames.SNAPSHOT_CLIENT_ID)).isFalse();
  }

  @Test
  void refusesMissingMalformedAndAlteredTokens() throws IOException {
    String[] truck = authority.issueCredential(TRUCK, VALIDITY).token().split("\\.", -1);
    String[] admin =
        authority.issueCredential(Permissions.UNRESTRICTED, VALIDITY).token().split("\\.", -1);
    String unsignedHeader = "eyJhbGciOiJub25lIn0";
    assertRefused("", "requires a credential");
    assertRefused("not a token", "malformed");
    assertRefused(unsignedHeader + "." + admin[1] + ".", "malformed");
    assertRefused(truck[0] + "." + admin[1] + "." + truck[2], "not issued by this cluster");
  }

  @Test
  void refusesTokenOfAnotherCluster() throws IOException {
    var other = ClusterAuthority.createOrOpenAuthority(directory.resolve("other"));
    assertRefused(other.issueCredential(TRUCK, VALIDITY).token(), "not issued by this cluster");
  }

  @Test
  void refusesExpiredToken() throws IOException {
    byte[] key =
        SecurityFiles.readCredentialKeys(memberDirectory.resolve("credential.keys")).getFirst();
    assertRefused(new Credential("id", TRUCK, Instant.EPOCH).signToken(key), "expired");
  }

  @Test
  void revokesTokenWithoutRestart() throws IOException {
    var issued = authority.issueCredential(TRUCK, VALIDITY);
    Files.writeString(
        memberDirectory.resolve("revoked-credentials"),
        "\uFEFF" + issued.claims().id() + "\r\n\r\n");
    await().untilAsserted(() -> assertRefused(issued.token(), "revoked"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%1$s # stolen",
        "\"%1$s\",truck-7",
        "other;%1$s",
        "%2$s",
        "%1$S",
        "{%1$S}",
        "id=%1$s"
      })
  void revokesAnIdAmongOtherTextOrAWholeToken(String lineFormat) throws IOException {
    var issued = authority.issueCredential(TRUCK, VALIDITY);
    Files.writeString(
        memberDirectory.resolve("revoked-credentials"),
        lineFormat.formatted(issued.claims().id(), issued.token()));
    await().untilAsserted(() -> assertRefused(issued.token(), "revoked"));
  }

  @Test
  void appliesRevocationAndKeyRotationWhileTheCertificateIsInvalid() throws Exception {
    var revoked = authority.issueCredential(TRUCK, VALIDITY);
    var signedByOldKey = authority.issueCredential(TRUCK, VALIDITY);
    Files.writeString(memberDirectory.resolve("member.crt"), "invalid");

    Files.writeString(memberDirectory.resolve("revoked-credentials"), revoked.claims().id());
    security.reloadIfChanged();
    assertRefused(revoked.token(), "revoked");

    Files.writeString(memberDirectory.resolve("credential.keys"), "B".repeat(64));
    security.reloadIfChanged();
    assertRefused(signedByOldKey.token(), "not issued by this cluster");
    assertThat(security.authenticateClient(security.getMemberToken()).permissions())
        .isEqualTo(Permissions.UNRESTRICTED);
  }

  @Test
  void namesARevocationFileThatIsNotUtf8() throws IOException {
    Path file = memberDirectory.resolve("revoked-credentials");
    Files.writeString(file, "id", StandardCharsets.UTF_16);

    assertThatThrownBy(() -> SecurityContext.loadContext(security.getConfig()))
        .hasMessageContaining(file + " is not UTF-8");
  }

  @Test
  void retriesAFailedReloadAlthoughNoSizeOrModificationTimeHasChanged() throws IOException {
    var issued = authority.issueCredential(TRUCK, VALIDITY);
    Path file = memberDirectory.resolve("revoked-credentials");
    // Root ignores permissions, so invalid UTF-8 makes the file unreadable.
    Files.writeString(file, issued.claims().id() + "\u00ff", StandardCharsets.ISO_8859_1);
    FileTime modificationTime = Files.getLastModifiedTime(file);
    security.reloadIfChanged();

    Path readableFile =
        Files.writeString(directory.resolve("readable"), issued.claims().id() + "\n");
    Files.move(
        Files.setLastModifiedTime(readableFile, modificationTime),
        file,
        StandardCopyOption.ATOMIC_MOVE);
    security.reloadIfChanged();

    assertRefused(issued.token(), "revoked");
  }

  @Test
  void refusesTokenBeforeItsNotBeforeTime() throws Exception {
    assertRefused(signFutureToken(Duration.ofHours(1)), "not valid before");
  }

  @Test
  void refusesByTheWallClockOnlyTemporarilyUntilTheClusterTimeIsKnown() throws Exception {
    String futureToken = signFutureToken(Duration.ofHours(1));
    var expired = new Credential("expired", TRUCK, Instant.now().minus(VALIDITY));
    security.getClock().distrustWallClock();

    assertErrorCode(() -> security.authenticateClient(futureToken), ErrorCode.UNAVAILABLE);
    assertErrorCode(() -> security.checkCredential(expired), ErrorCode.UNAVAILABLE);
    assertErrorCode(() -> security.authenticateClient("malformed"), ErrorCode.UNAUTHENTICATED);

    security.getClock().recordClusterTime(Instant.now().plus(Duration.ofHours(1)).toEpochMilli());

    assertThat(security.authenticateClient(futureToken).permissions()).isEqualTo(TRUCK);
    assertErrorCode(() -> security.checkCredential(expired), ErrorCode.UNAUTHENTICATED);
  }

  private static void assertErrorCode(ThrowingCallable check, ErrorCode expectedCode) {
    assertThatThrownBy(check)
        .isInstanceOfSatisfying(
            AuthenticationException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(expectedCode));
  }

  @Test
  void acceptsTokenOfIssuerWhoseClockIsAhead() throws Exception {
    assertThat(security.authenticateClient(signFutureToken(Duration.ofMinutes(4))).permissions())
        .isEqualTo(TRUCK);
  }

  @Test
  void refusesFilesOfUnrelatedAuthorityUntilBothAreListed() throws Exception {
    String token = authority.issueCredential(TRUCK, VALIDITY).token();
    var oldChain = security.createKeyManager().getCertificateChain("");
    Path otherMember = directory.resolve("other-member");
    ClusterAuthority.createOrOpenAuthority(directory.resolve("other"))
        .writeMemberDirectory(otherMember, List.of("127.0.0.1"), VALIDITY);
    for (String file : List.of("ca.crt", "credential.keys", "member.crt", "member.key")) {
      Files.move(
          otherMember.resolve(file), memberDirectory.resolve(file), StandardCopyOption.ATOMIC_MOVE);
    }

    security.reloadIfChanged();

    assertThat(security.authenticateClient(token).permissions()).isEqualTo(TRUCK);
    assertThat(security.createKeyManager().getCertificateChain("")).isEqualTo(oldChain);
    assertThat(security.findStatus().orElseThrow().hasReloadFailure()).isTrue();

    Files.write(
        memberDirectory.resolve("ca.crt"),
        Files.readAllBytes(authority.getCaCertificateFile()),
        StandardOpenOption.APPEND);
    security.reloadIfChanged();

    assertThat(security.createKeyManager().getCertificateChain("")).isNotEqualTo(oldChain);
    assertThat(security.findStatus().orElseThrow().hasReloadFailure()).isFalse();
  }

  @Test
  void reportsFailuresAndFirstClientCredentialToExpire() throws Exception {
    var expiring = authority.issueCredential(TRUCK, Duration.ofDays(2));
    security.authenticateClient(expiring.token());
    security.authenticateClient(authority.issueCredential(TRUCK, Duration.ofDays(3)).token());
    security.authenticateClient(security.getMemberToken());
    assertRefused("", "requires a credential");

    SecurityStatus status = security.findStatus().orElseThrow();

    var counts = new HashMap<Reason, Long>();
    status.authenticationFailures().visitCounts(counts::put);
    assertThat(counts).containsEntry(Reason.MISSING, 1L).containsEntry(Reason.EXPIRED, 0L);
    assertThat(status.expiringCredential()).contains(expiring.claims());
  }

  @Test
  void keepsExistingAuthorityAndHidesSecrets() throws Exception {
    var reopened = ClusterAuthority.createOrOpenAuthority(directory.resolve("authority"));
    security.authenticateClient(reopened.issueCredential(TRUCK, VALIDITY).token());
    assertThat(memberDirectory.resolve("ca.key")).doesNotExist();
    for (String file : List.of("authority/ca.key", "member/member.key", "member/credential.keys")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(file)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void overwritesNoSecretOfAnotherOrIncompleteAuthority() throws IOException {
    Path otherDirectory = directory.resolve("other");
    var other = ClusterAuthority.createOrOpenAuthority(otherDirectory);
    List<String> hosts = List.of("localhost");
    assertThatThrownBy(() -> other.writeMemberDirectory(memberDirectory, hosts, VALIDITY))
        .hasMessageContaining("another authority");
    assertThatThrownBy(() -> other.writeMemberDirectory(otherDirectory, hosts, VALIDITY))
        .hasMessageContaining("is an authority directory");

    Files.delete(other.getCaCertificateFile());

    assertThatThrownBy(() -> ClusterAuthority.createOrOpenAuthority(otherDirectory))
        .hasMessageContaining("has ca.key but no ca.crt");
  }

  @Test
  void reloadsAFileWithTheSameSizeAndModificationTime() throws IOException {
    for (int round = 0; round < 2; round++) {
      var issued = authority.issueCredential(TRUCK, VALIDITY);
      Path file = Files.writeString(directory.resolve("next"), issued.claims().id());
      Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
      Files.move(
          file, memberDirectory.resolve("revoked-credentials"), StandardCopyOption.ATOMIC_MOVE);
      security.reloadIfChanged();
      assertRefused(issued.token(), "revoked");
    }
  }

  @Test
  void reloadsTheOtherFilesIfOneDoesNotFitInMemory() throws IOException {
    try (var file =
        new RandomAccessFile(memberDirectory.resolve("revoked-credentials").toFile(), "rw")) {
      file.setLength(3L << 30);
    }
    String token = authority.issueCredential(TRUCK, VALIDITY).token();
    Files.writeString(memberDirectory.resolve("credential.keys"), "A".repeat(44));

    security.reloadIfChanged();

    assertRefused(token, "not issued by this cluster");
    assertThat(security.findStatus().orElseThrow().hasReloadFailure()).isTrue();
  }

  /** A server exits at an {@link OutOfMemoryError}, even if that is caught. */
  @Test
  void refusesLargeFilesBeforeTheyFillTheHeap() throws IOException {
    long heapBytes = Runtime.getRuntime().maxMemory();
    Path file = directory.resolve("ids");
    Files.writeString(file, "\n".repeat((int) (heapBytes / 1024) + 1));
    assertThatThrownBy(() -> SecurityFiles.readRevocations(file))
        .hasMessageContaining("maxLineCount");

    try (var sparseFile = new RandomAccessFile(file.toFile(), "rw")) {
      sparseFile.setLength(heapBytes / 16 + 1);
    }
    assertThatThrownBy(() -> SecurityFiles.readRevocations(file)).hasMessageContaining("maxBytes");
  }

  @Test
  void ignoresIdsInATrailingComment() throws IOException {
    Path file =
        Files.writeString(directory.resolve("ids"), "old  # replaced by new\ntruck #7 # lost");
    assertThat(SecurityFiles.readRevocations(file).ids())
        .contains("old", "truck #7")
        .doesNotContain("new");
  }

  @Test
  void keepsRevocationsWhileTheirFileIsEmptyOrAbsent() throws Exception {
    var issued = authority.issueCredential(TRUCK, VALIDITY);
    Path file =
        Files.writeString(memberDirectory.resolve("revoked-credentials"), issued.claims().id());
    security.reloadIfChanged();
    Files.writeString(file, "");
    security.reloadIfChanged();
    assertRefused(issued.token(), "revoked");
    Files.delete(file);
    security.reloadIfChanged();
    assertRefused(issued.token(), "revoked");

    Files.writeString(file, "# none");
    security.reloadIfChanged();
    assertThat(security.authenticateClient(issued.token())).isEqualTo(issued.claims());
  }

  @Test
  void refusesToStartWithAnEmptyRevocationFile() throws IOException {
    for (String content : List.of("", "\0".repeat(40), "other\n\0\0\0")) {
      Files.writeString(memberDirectory.resolve("revoked-credentials"), content);

      assertThatThrownBy(() -> SecurityContext.loadContext(security.getConfig()))
          .hasMessageContaining("revoked-credentials is empty");
    }
  }

  @Test
  void refusesAnUntrustedCertificateWithoutAnAdvertisedHost() throws IOException {
    Path otherMember = directory.resolve("other-member");
    ClusterAuthority.createOrOpenAuthority(directory.resolve("other"))
        .writeMemberDirectory(otherMember, List.of("127.0.0.1"), VALIDITY);
    for (String file : List.of("member.crt", "member.key")) {
      Files.move(
          otherMember.resolve(file), memberDirectory.resolve(file), StandardCopyOption.ATOMIC_MOVE);
    }
    security.reloadIfChanged();
    assertThat(security.findStatus().orElseThrow().hasReloadFailure()).isTrue();
  }

  @Test
  void refusesACertificateWithoutClientAuthentication() throws Exception {
    Path file = memberDirectory.resolve("member.crt");
    var template =
        new JcaX509CertificateHolder(security.createKeyManager().getCertificateChain("")[0]);
    var signer =
        new JcaContentSignerBuilder("SHA256withECDSA")
            .build(SecurityFiles.readPrivateKey(directory.resolve("authority/ca.key")));
    try (var writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(
          new X509v3CertificateBuilder(template)
              .replaceExtension(
                  Extension.extendedKeyUsage,
                  false,
                  new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
              .build(signer));
    }
    assertThatThrownBy(() -> SecurityContext.loadContext(security.getConfig(), "127.0.0.1"))
        .hasMessageContaining("members would reject");
  }

  @Test
  void keepsTheKeysInUseWhileTheAuthorityIsReplaced() throws Exception {
    var next = ClusterAuthority.createOrOpenAuthority(directory.resolve("next"));
    String nextCertificate = Files.readString(next.getCaCertificateFile());
    Path caFile =
        Files.writeString(
            memberDirectory.resolve("ca.crt"), nextCertificate, StandardOpenOption.APPEND);
    String expectedAuthorities = Files.readString(caFile);
    List<String> hosts = List.of("127.0.0.1");

    next.writeMemberDirectory(memberDirectory, hosts, VALIDITY);
    assertThat(caFile).hasContent(expectedAuthorities);

    assertThat(memberDirectory.resolve("credential.keys"))
        .hasSameTextualContentAs(directory.resolve("authority/credential.keys"));
  }

  @Test
  void requiresClientIdForAppend() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Permissions(Set.of(Action.APPEND), List.of("*"), ""));
  }

  @Test
  void refusesKeyOfAnotherCertificate() throws IOException {
    authority.writeMemberDirectory(directory.resolve("second"), List.of("localhost"), VALIDITY);
    Files.write(
        memberDirectory.resolve("member.key"),
        Files.readAllBytes(directory.resolve("second/member.key")));
    assertThatThrownBy(() -> SecurityContext.loadContext(security.getConfig()))
        .hasMessageContaining("member.crt does not match member.key");
  }

  @Test
  void refusesCertificateWithoutTheAdvertisedHostAtStartupAndReload() throws IOException {
    assertThatThrownBy(() -> SecurityContext.loadContext(security.getConfig(), "node-5.test"))
        .hasMessageContainingAll("member.crt", "node-5.test");

    try (var node = SecurityContext.loadContext(security.getConfig(), "127.0.0.1")) {
      var expectedChain = node.createKeyManager().getCertificateChain("");
      authority.writeMemberDirectory(memberDirectory, List.of("*.nodes.test"), VALIDITY);
      node.reloadIfChanged();
      assertThat(node.createKeyManager().getCertificateChain("")).isEqualTo(expectedChain);
    }
    SecurityContext.loadContext(security.getConfig(), "Node-5.nodes.test").close();
  }

  @Test
  void acceptsNoRevokedTokenAfterAStartWithoutTheRevocationFile() throws Exception {
    Path dataDirectory = Files.createDirectory(directory.resolve("data"));
    security.trackRevocations(dataDirectory);
    var issued = authority.issueCredential(TRUCK, VALIDITY);
    Path file =
        Files.writeString(memberDirectory.resolve("revoked-credentials"), issued.claims().id());
    security.reloadIfChanged();
    assertRefused(issued.token(), "revoked");
    Files.delete(file);

    Throwable failure =
        catchThrowable(
            () -> {
              try (var restarted = SecurityContext.loadContext(security.getConfig())) {
                restarted.trackRevocations(dataDirectory);
                restarted.authenticateClient(issued.token());
              }
            });

    assertThat(failure).hasMessageContaining("revoked-credentials is absent");
    Files.writeString(file, "# none\n");
    try (var restarted = SecurityContext.loadContext(security.getConfig())) {
      restarted.trackRevocations(dataDirectory);
      assertThat(restarted.authenticateClient(issued.token()).id()).isEqualTo(issued.claims().id());
    }
  }

  @Test
  void liftsNoRevocationThroughATruncatedFile() throws Exception {
    Path dataDirectory = Files.createDirectory(directory.resolve("data"));
    security.trackRevocations(dataDirectory);
    var issued = authority.issueCredential(TRUCK, VALIDITY);
    Path file = Files.writeString(memberDirectory.resolve("revoked-credentials"), "# lost\nid-1\n");
    security.reloadIfChanged();
    String text = Files.readString(file) + issued.claims().id();
    Files.writeString(file, text);
    security.reloadIfChanged();

    for (int length = 1; length < text.length(); length++) {
      Files.writeString(file, text.substring(0, length));
      security.reloadIfChanged();

      assertRefused(issued.token(), "revoked");
      assertThat(security.findStatus().orElseThrow().hasReloadFailure()).isTrue();
      assertThatThrownBy(() -> authenticateAfterRestart(dataDirectory, issued.token()))
          .hasMessageContaining("truncated copy");
    }
  }

  @Test
  void liftsTheLastRevocationWithANewComment() throws Exception {
    Path dataDirectory = Files.createDirectory(directory.resolve("data"));
    security.trackRevocations(dataDirectory);
    var issued = authority.issueCredential(TRUCK, VALIDITY);
    Path file = memberDirectory.resolve("revoked-credentials");
    Files.writeString(file, "id-1\n" + issued.claims().id() + "\n");
    security.reloadIfChanged();

    for (String text : List.of("id-1\n# found\n", "id-1\n")) {
      Files.writeString(file, text);
      security.reloadIfChanged();

      assertThat(security.authenticateClient(issued.token())).isEqualTo(issued.claims());
      assertThat(authenticateAfterRestart(dataDirectory, issued.token()))
          .isEqualTo(issued.claims());
    }
  }

  @Test
  void replacesACorruptCopyOfTheRevocationFile() throws Exception {
    Path dataDirectory = Files.createDirectory(directory.resolve("data"));
    Path markerFile = Files.write(dataDirectory.resolve("has-revocations"), new byte[] {0, -1});
    Files.writeString(memberDirectory.resolve("revoked-credentials"), "id-1\n");

    authenticateAfterRestart(dataDirectory, authority.issueCredential(TRUCK, VALIDITY).token());

    assertThat(markerFile).hasContent("id-1\n");
  }

  @Test
  @ExpectedFailure(bug = "deleted-revocation-file", message = "failure of a revoked token")
  void acceptsNoRevokedTokenAfterTheLossOfTheFileAndTheDataDirectory() throws Exception {
    var issued = authority.issueCredential(TRUCK, VALIDITY);
    Path file =
        Files.writeString(memberDirectory.resolve("revoked-credentials"), issued.claims().id());
    security.reloadIfChanged();
    Files.delete(file);
    Path dataDirectory = Files.createDirectory(directory.resolve("new-data"));

    assertThat(catchThrowable(() -> authenticateAfterRestart(dataDirectory, issued.token())))
        .as("failure of a revoked token")
        .isNotNull();
  }

  private Credential authenticateAfterRestart(Path dataDirectory, String token) throws Exception {
    try (var restarted = SecurityContext.loadContext(security.getConfig())) {
      restarted.trackRevocations(dataDirectory);
      return restarted.authenticateClient(token);
    }
  }

  private String signFutureToken(Duration delay) throws Exception {
    SignedJWT issued = SignedJWT.parse(authority.issueCredential(TRUCK, VALIDITY).token());
    var claims =
        new JWTClaimsSet.Builder(issued.getJWTClaimsSet())
            .notBeforeTime(Date.from(Instant.now().plus(delay)));
    var token = new SignedJWT(issued.getHeader(), claims.build());
    token.sign(
        new MACSigner(
            SecurityFiles.readCredentialKeys(memberDirectory.resolve("credential.keys"))
                .getFirst()));
    return token.serialize();
  }

  private void assertRefused(String token, String reason) {
    assertThatThrownBy(() -> security.authenticateClient(token))
        .isInstanceOf(AuthenticationException.class)
        .hasMessageContaining(reason);
  }
}

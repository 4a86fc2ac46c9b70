package io.chainlog.transport.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.platform.SecurityFileReader;
import io.chainlog.testkit.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import javax.net.ssl.X509ExtendedTrustManager;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateRoleTest {
  private static final List<String> HOSTS = List.of("localhost");
  private static final Duration VALIDITY = Duration.ofHours(1);

  @TempDir Path directory;
  private ClusterAuthority authority;
  private Path memberDirectory;
  private Path gatewayDirectory;

  @BeforeEach
  void writeDirectories() throws IOException {
    authority = ClusterAuthority.createOrOpenAuthority(directory.resolve("authority"));
    memberDirectory = directory.resolve("member");
    gatewayDirectory = directory.resolve("gateway");
    authority.writeDirectory(memberDirectory, CertificateRole.MEMBER, HOSTS, VALIDITY);
    authority.writeDirectory(gatewayDirectory, CertificateRole.GATEWAY, HOSTS, VALIDITY);
  }

  @Test
  void refusesTheDirectoryOfTheOtherRole() {
    assertThatThrownBy(() -> loadContext(memberDirectory, CertificateRole.GATEWAY))
        .hasMessageContaining("certificate create --gateway");
    assertThatThrownBy(() -> loadContext(gatewayDirectory, CertificateRole.MEMBER))
        .hasMessageContaining("is a gateway's certificate");
  }

  @Test
  void refusesToRenewADirectoryInTheOtherRole() {
    assertThatThrownBy(
            () ->
                authority.writeDirectory(gatewayDirectory, CertificateRole.MEMBER, HOSTS, VALIDITY))
        .hasMessageContaining("renew it with --gateway");
    assertThatThrownBy(
            () ->
                authority.writeDirectory(memberDirectory, CertificateRole.GATEWAY, HOSTS, VALIDITY))
        .hasMessageContaining("is a member directory");
  }

  @Test
  void keepsTheScopeOfAGatewayThroughARenewal() throws IOException {
    var scope =
        new GatewayScope(
            Set.of(Permissions.Action.APPEND), List.of("Events", "scans-*"), "truck-*");
    authority.writeDirectory(gatewayDirectory, scope, HOSTS, VALIDITY);
    authority.writeDirectory(gatewayDirectory, CertificateRole.GATEWAY, HOSTS, VALIDITY);

    assertThat(ClusterAuthority.readGatewayScope(gatewayDirectory)).isEqualTo(scope);
    Permissions permissions =
        ClusterAuthority.readGatewayScope(gatewayDirectory).createPermissions();
    assertThat(permissions.coversClientId("truck-7")).isTrue();
    assertThat(permissions.coversClientId("billing")).isFalse();
  }

  @Test
  void refusesAScopeThatASubjectCannotState() {
    assertThatThrownBy(
            () -> GatewayScope.UNLIMITED.replaceValues(Set.of(), List.of("a,OU=topic:*")))
        .hasMessageContaining("expected topic names");
    assertThatThrownBy(
            () -> GatewayScope.UNLIMITED.replaceValues(Set.of(Permissions.Action.ADMIN), List.of()))
        .hasMessageContaining("can allow append and read");
  }

  @Test
  void refusesCredentialKeysOnAGateway() throws IOException {
    Files.copy(
        memberDirectory.resolve(SecurityFiles.CREDENTIAL_KEYS),
        gatewayDirectory.resolve(SecurityFiles.CREDENTIAL_KEYS));

    assertThatThrownBy(() -> loadContext(gatewayDirectory, CertificateRole.GATEWAY))
        .hasMessageContaining("could sign any credential");
  }

  /** Raft and every outgoing connection of a member use this trust manager. */
  @Test
  void rejectsAGatewayWhereAMemberIsExpected() throws Exception {
    try (SecurityContext member = loadContext(memberDirectory, CertificateRole.MEMBER)) {
      X509ExtendedTrustManager trust = member.createTrustManager();
      trust.checkClientTrusted(readChain(memberDirectory), "UNKNOWN");

      assertThatThrownBy(() -> trust.checkClientTrusted(readChain(gatewayDirectory), "UNKNOWN"))
          .hasMessageContaining("a gateway's certificate");
      assertThatThrownBy(() -> trust.checkServerTrusted(readChain(gatewayDirectory), "UNKNOWN"))
          .hasMessageContaining("a gateway's certificate");
    }
  }

  @Test
  @ExpectedFailure(bug = "gateway-any-client-id", message = "coverage of an unrelated client id")
  void coversNoUnrelatedClientIdWithTheDefaultGatewayCertificate() throws IOException {
    Permissions permissions =
        ClusterAuthority.readGatewayScope(gatewayDirectory).createPermissions();

    assertThat(permissions.coversClientId("billing"))
        .as("coverage of an unrelated client id")
        .isFalse();
  }

  private static X509Certificate[] readChain(Path securityDirectory) throws IOException {
    return SecurityFileReader.readCertificates(
            securityDirectory.resolve(SecurityFiles.MEMBER_CERTIFICATE))
        .toArray(X509Certificate[]::new);
  }

  private static SecurityContext loadContext(Path securityDirectory, CertificateRole role)
      throws IOException {
    return SecurityContext.loadContext(
        new SecurityConfig(securityDirectory, false), role, "localhost");
  }
}

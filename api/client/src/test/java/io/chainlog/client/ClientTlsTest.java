package io.chainlog.client;

import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.chainlog.client.testing.LoopbackServer;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Request;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ClientTlsTest {
  @TempDir private Path directory;

  private static X509Bundle createAuthority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private static LoopbackServer startServer(X509Bundle authority, String ipAddress)
      throws Exception {
    X509Bundle node =
        new CertificateBuilder()
            .subject("CN=node")
            .addSanIpAddress(ipAddress)
            .buildIssuedBy(authority);
    return new LoopbackServer(SslContextBuilder.forServer(node.toKeyManagerFactory()).build());
  }

  private AppendResult appendOnce(LoopbackServer server, X509Bundle trusted) throws Exception {
    return appendOnce(server, trusted.getCertificatePEM());
  }

  private AppendResult appendOnce(LoopbackServer server, String caFileText) throws Exception {
    Path caFile = Files.writeString(directory.resolve("ca.crt"), caFileText);
    ClientOptions options =
        server.createOptions().setTrustedCertificates(caFile).setCredential("token\r\n").build();
    try (var client = ChainlogClient.connect(options, "truck")) {
      return client.appendAndWait(LOG, new byte[100_000]);
    }
  }

  private void assertRejected(LoopbackServer server, X509Bundle trusted) throws Exception {
    AppendResult result = appendOnce(server, trusted);

    assertThat(result.errorCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertThat(result.message()).contains(server.getAddress());
    assertThat(server.<Integer>inspectCluster(fake -> fake.received.size())).isZero();
  }

  @Test
  void presentsItsCredentialToATrustedNode() throws Exception {
    X509Bundle authority = createAuthority();
    try (var server = startServer(authority, "127.0.0.1")) {
      assertThat(appendOnce(server, authority).offset()).isZero();
      assertThat(server.<Request>inspectCluster(fake -> fake.received.get(0).request()))
          .isEqualTo(new Request.Hello(0, 2, "token", ProtocolOptions.ALL));
    }
  }

  @Test
  void acceptsCaFileWithByteOrderMarkCrlfAndTrailingSpaces() throws Exception {
    X509Bundle authority = createAuthority();
    String caFileText = "\uFEFF" + authority.getCertificatePEM().replaceAll("\\R", "  \r\n");
    try (var server = startServer(authority, "127.0.0.1")) {
      assertThat(appendOnce(server, caFileText).offset()).isZero();
    }
  }

  @Test
  void acceptsCaFileWithCommentsAKeyAndConcatenatedCertificates() throws Exception {
    X509Bundle other = createAuthority();
    X509Bundle authority = createAuthority();
    String caFileText =
        "0 s:CN=authority\n# ----- Zürich -----\n"
            + other.getPrivateKeyPEM()
            + other.getCertificatePEM().strip()
            + authority.getCertificatePEM();
    try (var server = startServer(authority, "127.0.0.1")) {
      assertThat(appendOnce(server, caFileText).offset()).isZero();
    }
  }

  @Test
  void usesTheLastValidCaFileForEachNewConnection() throws Exception {
    X509Bundle authority = createAuthority();
    String oldAuthority = createAuthority().getCertificatePEM();
    Path caFile = Files.writeString(directory.resolve("ca.crt"), oldAuthority);
    try (var server = startServer(authority, "127.0.0.1");
        var runtime =
            ClientRuntime.start(
                server.createOptions().setTrustedCertificates(caFile).build().toBuilder()
                    .build())) {
      Files.writeString(caFile, oldAuthority + authority.getCertificatePEM());
      assertThat(runtime.createClient("a").appendAndWait(LOG, new byte[1]).getOffsetOrThrow())
          .isZero();

      Files.writeString(caFile, "");
      assertThat(runtime.createClient("b").appendAndWait(LOG, new byte[1]).getOffsetOrThrow())
          .isOne();
    }
  }

  @Test
  void stopsTrustingAnAuthorityThatIsRemovedFromTheCaFile() throws Exception {
    X509Bundle removed = createAuthority();
    Path caFile = Files.writeString(directory.resolve("ca.crt"), removed.getCertificatePEM());
    try (var server = startServer(removed, "127.0.0.1");
        var runtime =
            ClientRuntime.start(server.createOptions().setTrustedCertificates(caFile).build())) {
      Files.writeString(caFile, createAuthority().getCertificatePEM());
      assertThat(runtime.createClient("c").appendAndWait(LOG, new byte[1]).errorCode())
          .isEqualTo(ErrorCode.UNAUTHENTICATED);
    }
  }

  @Test
  void readsEveryAuthorityOfAFileWithCarriageReturns() throws Exception {
    X509Bundle authority = createAuthority();
    String caFileText = createAuthority().getCertificatePEM() + authority.getCertificatePEM();
    try (var server = startServer(authority, "127.0.0.1")) {
      assertThat(appendOnce(server, caFileText.replaceAll("\\R", "\r")).getOffsetOrThrow())
          .isZero();
    }
  }

  @Test
  void doesNotTrustACommentedOutAuthority() throws Exception {
    X509Bundle removed = createAuthority();
    String comment = removed.getCertificatePEM().replaceAll("(?m)^", "# ");
    String caFileText = comment + createAuthority().getCertificatePEM() + comment;
    try (var server = startServer(removed, "127.0.0.1")) {
      assertThat(appendOnce(server, caFileText).errorCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }
  }

  @Test
  void sendsNothingToANodeOfAnotherAuthority() throws Exception {
    try (var server = startServer(createAuthority(), "127.0.0.1")) {
      assertRejected(server, createAuthority());
    }
  }

  @Test
  void sendsNothingToANodeWhoseCertificateNamesAnotherHost() throws Exception {
    X509Bundle authority = createAuthority();
    try (var server = startServer(authority, "127.0.0.2")) {
      assertRejected(server, authority);
    }
  }

  @Test
  void refusesToSendACredentialWithoutTls() {
    ClientOptions.Builder options = ClientOptions.builder("127.0.0.1:1");
    try (var runtime = ClientRuntime.start(options.build())) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> runtime.createClient("truck", "token"))
          .withMessageContaining("only over TLS");
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ChainlogClient.connect(options.setCredential("token").build(), "truck"))
        .withMessageContaining("only over TLS");
  }
}

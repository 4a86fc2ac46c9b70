package io.chainlog.transport.security;

import io.chainlog.platform.DurableFiles;
import io.chainlog.platform.SecurityFileReader;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/** An authority directory, which issues member certificates and client credentials. */
public final class ClusterAuthority {
  public static final X500Principal MEMBER_SUBJECT = new X500Principal("CN=chainlog member");

  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  private static final Duration CLOCK_SKEW = Duration.ofHours(1);
  private static final Pattern HOST_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9.-]{1,253}");
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path directory;

  /** A signed credential. {@code token} is the secret that the client presents. */
  public record IssuedCredential(Credential claims, String token) {}

  private ClusterAuthority(Path directory) {
    this.directory = directory;
  }

  /** Opens the authority in {@code directory}, and creates it if the directory has none. */
  public static ClusterAuthority createOrOpenAuthority(Path directory) throws IOException {
    if (DurableFiles.isPresent(directory.resolve(SecurityFiles.CA_CERTIFICATE))) {
      return openAuthority(directory);
    }
    for (String secret : List.of(SecurityFiles.CA_KEY, SecurityFiles.CREDENTIAL_KEYS)) {
      if (DurableFiles.isPresent(directory.resolve(secret))) {
        throw new IOException(
            "%s has %s but no %s; restore that file, or use an empty directory for a new authority"
                .formatted(directory, secret, SecurityFiles.CA_CERTIFICATE));
      }
    }
    DurableFiles.createPrivateDirectory(directory);
    byte[] credentialKey = new byte[SecurityFiles.CREDENTIAL_KEY_BYTES];
    RANDOM.nextBytes(credentialKey);
    writeFile(
        directory.resolve(SecurityFiles.CREDENTIAL_KEYS),
        Base64.getEncoder().encodeToString(credentialKey) + "\n");
    try {
      KeyPair keys = generateKeyPair();
      var name = new X500Principal("CN=chainlog authority " + UUID.randomUUID());
      var builder =
          startCertificate(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      writeKey(directory.resolve(SecurityFiles.CA_KEY), keys.getPrivate());
      // Written last, because it marks the authority as complete.
      writeCertificate(directory.resolve(SecurityFiles.CA_CERTIFICATE), builder, keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new IOException("cannot create the authority: " + exception, exception);
    }
    return new ClusterAuthority(directory);
  }

  public static ClusterAuthority openAuthority(Path directory) throws IOException {
    if (Files.notExists(directory.resolve(SecurityFiles.CA_KEY))) {
      throw new IOException(
          directory + " is not an authority directory: it has no " + SecurityFiles.CA_KEY);
    }
    return new ClusterAuthority(directory);
  }

  /** Returns the file that clients need to verify nodes. It is not secret. */
  public Path getCaCertificateFile() {
    return directory.resolve(SecurityFiles.CA_CERTIFICATE);
  }

  /**
   * Writes or renews the directory that nodes and controllers take as their security directory.
   *
   * @param hosts the names and IP addresses at which clients reach the processes that use it
   */
  public void writeMemberDirectory(Path memberDirectory, List<String> hosts, Duration validity)
      throws IOException {
    writeDirectory(memberDirectory, CertificateRole.MEMBER, hosts, validity);
  }

  /** Writes or renews a security directory. That of a gateway gets no credential keys. */
  public void writeDirectory(
      Path memberDirectory, CertificateRole role, List<String> hosts, Duration validity)
      throws IOException {
    writeDirectory(
        memberDirectory,
        role == CertificateRole.GATEWAY ? readGatewayScope(memberDirectory) : null,
        hosts,
        validity);
  }

  /** Returns the scope of the directory's certificate, which a renewal must not widen unasked. */
  public static GatewayScope readGatewayScope(Path gatewayDirectory) throws IOException {
    Path file = gatewayDirectory.resolve(SecurityFiles.MEMBER_CERTIFICATE);
    return DurableFiles.isPresent(file)
        ? GatewayScope.readScope(SecurityFileReader.readCertificates(file).getFirst())
        : GatewayScope.UNLIMITED;
  }

  /** Writes a gateway's directory with {@code scope}, or a member's if that is null. */
  public void writeDirectory(
      Path memberDirectory, @Nullable GatewayScope scope, List<String> hosts, Duration validity)
      throws IOException {
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException("a member certificate needs at least one host");
    }
    var hostNames =
        new GeneralNames(
            hosts.stream().map(ClusterAuthority::parseHost).toArray(GeneralName[]::new));
    X509Certificate authority =
        SecurityFileReader.readCertificates(getCaCertificateFile()).getFirst();
    checkMemberDirectory(memberDirectory, authority);
    boolean isGateway = scope != null;
    checkRole(memberDirectory, isGateway ? CertificateRole.GATEWAY : CertificateRole.MEMBER);
    List<String> sharedFiles =
        listFilesToCopy(memberDirectory).stream()
            .filter(file -> !isGateway || file.equals(SecurityFiles.CA_CERTIFICATE))
            .toList();
    PrivateKey authorityKey = SecurityFiles.readPrivateKey(directory.resolve(SecurityFiles.CA_KEY));
    try {
      KeyPair keys = generateKeyPair();
      var purposes =
          new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      var builder =
          startCertificate(
                  authority.getSubjectX500Principal(),
                  scope != null ? scope.createSubject() : MEMBER_SUBJECT,
                  keys.getPublic(),
                  validity)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, hostNames)
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(authority.getPublicKey()));
      DurableFiles.createPrivateDirectory(memberDirectory);
      for (String file : sharedFiles) {
        writeFile(memberDirectory.resolve(file), Files.readString(directory.resolve(file)));
      }
      writeKey(memberDirectory.resolve(SecurityFiles.MEMBER_KEY), keys.getPrivate());
      writeCertificate(
          memberDirectory.resolve(SecurityFiles.MEMBER_CERTIFICATE), builder, authorityKey);
    } catch (GeneralSecurityException | OperatorCreationException exception) {
      throw new IOException("cannot create a member certificate: " + exception, exception);
    }
  }

  public IssuedCredential issueCredential(Permissions permissions, Duration validity)
      throws IOException {
    var claims = new Credential(UUID.randomUUID().toString(), permissions, computeExpiry(validity));
    Path keysFile = directory.resolve(SecurityFiles.CREDENTIAL_KEYS);
    return new IssuedCredential(
        claims, claims.signToken(SecurityFiles.readCredentialKeys(keysFile).getFirst()));
  }

  /** Running processes load the copies at once, so these must not remove what is in use. */
  private List<String> listFilesToCopy(Path memberDirectory) throws IOException {
    Path trustedFile = memberDirectory.resolve(SecurityFiles.CA_CERTIFICATE);
    Path memberKeys = memberDirectory.resolve(SecurityFiles.CREDENTIAL_KEYS);
    if (DurableFiles.isPresent(trustedFile)
        && !SecurityFileReader.readCertificates(getCaCertificateFile())
            .containsAll(SecurityFileReader.readCertificates(trustedFile))) {
      // The authority is being replaced.
      return DurableFiles.isPresent(memberKeys)
          ? List.of()
          : List.of(SecurityFiles.CREDENTIAL_KEYS);
    }
    return List.of(SecurityFiles.CA_CERTIFICATE, SecurityFiles.CREDENTIAL_KEYS);
  }

  /** A mistyped path must neither replace another authority's files nor ship this one's key. */
  private static void checkMemberDirectory(Path memberDirectory, X509Certificate authority)
      throws IOException {
    if (DurableFiles.isPresent(memberDirectory.resolve(SecurityFiles.CA_KEY))) {
      throw new IOException(memberDirectory + " is an authority directory, not a member directory");
    }
    Path trustedFile = memberDirectory.resolve(SecurityFiles.CA_CERTIFICATE);
    if (DurableFiles.isPresent(trustedFile)
        && !SecurityFileReader.readCertificates(trustedFile).contains(authority)) {
      throw new IOException(
          memberDirectory
              + " belongs to another authority; give that one, or use an empty directory");
    }
  }

  /** A renewal with a forgotten or an extra flag must not give a gateway the credential keys. */
  private static void checkRole(Path directory, CertificateRole role) throws IOException {
    boolean hasKeys = DurableFiles.isPresent(directory.resolve(SecurityFiles.CREDENTIAL_KEYS));
    if (role == CertificateRole.GATEWAY && hasKeys) {
      throw new IOException(
          directory + " is a member directory; use another directory for a gateway");
    }
    Path certificateFile = directory.resolve(SecurityFiles.MEMBER_CERTIFICATE);
    if (role == CertificateRole.MEMBER
        && !hasKeys
        && DurableFiles.isPresent(certificateFile)
        && CertificateRole.getRole(SecurityFileReader.readCertificates(certificateFile).getFirst())
            == CertificateRole.GATEWAY) {
      throw new IOException(directory + " is a gateway's directory; renew it with --gateway");
    }
  }

  private static Instant computeExpiry(Duration validity) {
    if (!validity.isPositive() || validity.compareTo(AUTHORITY_VALIDITY) > 0) {
      throw new IllegalArgumentException(
          "validity must be positive and at most %d days, got %s"
              .formatted(AUTHORITY_VALIDITY.toDays(), validity));
    }
    return Instant.now().plus(validity).truncatedTo(ChronoUnit.SECONDS);
  }

  private static GeneralName parseHost(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!HOST_NAME.matcher(host).matches()) {
      throw new IllegalArgumentException(
          "host must be a DNS name or an IP address without a port, got '" + host + "'");
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Principal issuer, X500Principal subject, PublicKey key, Duration validity)
      throws IOException, GeneralSecurityException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(Instant.now().minus(CLOCK_SKEW)),
            Date.from(computeExpiry(validity)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static void writeCertificate(
      Path file, X509v3CertificateBuilder builder, PrivateKey signingKey)
      throws IOException, OperatorCreationException {
    writePem(file, builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey)));
  }

  private static void writeKey(Path file, PrivateKey key) throws IOException {
    writePem(file, new JcaPKCS8Generator(key, null));
  }

  private static void writePem(Path file, Object value) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    writeFile(file, text.toString());
  }

  /** Writes a file that only its owner can read. */
  private static void writeFile(Path file, String text) throws IOException {
    DurableFiles.writeFile(
        file,
        text.getBytes(StandardCharsets.UTF_8),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }
}

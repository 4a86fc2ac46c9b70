package io.chainlog.launcher;

import io.chainlog.client.ClientOptions;
import io.chainlog.transport.security.CertificateRole;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.Permissions;
import io.chainlog.transport.security.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The certificates of a local cluster. The cluster is secured if it has an authority directory. */
record LocalSecurity(Path clusterDirectory) {
  private static final Duration VALIDITY = Duration.ofDays(365);

  Path getAuthorityDirectory() {
    return clusterDirectory.resolve("authority");
  }

  boolean isEnabled() {
    return Files.exists(getAuthorityDirectory());
  }

  /** Creates the authority if there is none, and renews the members' certificate. */
  void writeCertificates() {
    writeDirectory(getMemberDirectory(), CertificateRole.MEMBER);
  }

  private void writeDirectory(Path directory, CertificateRole role) {
    try {
      ClusterAuthority.createOrOpenAuthority(getAuthorityDirectory())
          .writeDirectory(directory, role, List.of(Ports.HOST, "localhost"), VALIDITY);
    } catch (IOException e) {
      throw new LauncherException("cannot create certificates in " + clusterDirectory, e);
    }
  }

  /** Writes the gateways' directory, and returns {@code settings} with the keys that use it. */
  Map<String, String> secureGateways(Map<String, String> settings) {
    Map<String, String> result = new TreeMap<>(settings);
    if (isEnabled()) {
      Path directory = clusterDirectory.resolve("gateway-security");
      writeDirectory(directory, CertificateRole.GATEWAY);
      result.put("security-dir", directory.toString());
    }
    return result;
  }

  /** Returns {@code settings} with the keys that secure a process. */
  Map<String, String> addSettings(Map<String, String> settings) {
    Map<String, String> result = new TreeMap<>(settings);
    if (isEnabled()) {
      result.put("security-dir", getMemberDirectory().toString());
    }
    return result;
  }

  /** Gives the client every permission, which whoever can read the authority's key has anyway. */
  ClientOptions.Builder configureClient(ClientOptions.Builder builder) {
    if (!isEnabled()) {
      return builder;
    }
    try {
      ClusterAuthority authority = ClusterAuthority.openAuthority(getAuthorityDirectory());
      return builder
          .setTrustedCertificates(getAuthorityDirectory().resolve(SecurityFiles.CA_CERTIFICATE))
          .setCredential(authority.issueCredential(Permissions.UNRESTRICTED, VALIDITY).token());
    } catch (IOException e) {
      throw new LauncherException("cannot issue a credential for " + clusterDirectory, e);
    }
  }

  private Path getMemberDirectory() {
    return clusterDirectory.resolve("security");
  }
}

package io.chainlog.cli.security;

import io.chainlog.cli.support.OutputOptions;
import io.chainlog.transport.security.CertificateRole;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.SecurityFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code chainlog certificate}. */
@Command(description = "Create and renew a cluster's certificates.")
public final class CertificateCommand {
  record Created(
      String authorityDir, String securityDir, String caFile, boolean authorityCreated) {}

  @Command(
      name = "create",
      description = "Write a member directory, and the authority if there is none.")
  void createCertificates(
      @Option(
              names = "--authority",
              paramLabel = "DIR",
              required = true,
              description = "The authority's directory. Keep it secret and off the servers.")
          Path authorityDirectory,
      @Option(
              names = "--out",
              paramLabel = "DIR",
              required = true,
              description = "The directory that nodes and controllers take as security-dir.")
          Path memberDirectory,
      @Option(
              names = "--hosts",
              paramLabel = "HOST",
              split = ",",
              required = true,
              description =
                  "Names, *.wildcards or IP addresses at which clients reach the servers.")
          List<String> hosts,
      @Option(
              names = "--valid-for",
              paramLabel = "DURATION",
              defaultValue = "365d",
              description = "Default: 365d.")
          Duration validity,
      @Option(
              names = "--gateway",
              description =
                  "Write a gateway's directory, which cannot replicate or sign credentials.")
          boolean gateway,
      @Mixin OutputOptions output)
      throws IOException {
    boolean isNewAuthority =
        !Files.exists(authorityDirectory.resolve(SecurityFiles.CA_CERTIFICATE));
    ClusterAuthority authority = ClusterAuthority.createOrOpenAuthority(authorityDirectory);
    authority.writeDirectory(
        memberDirectory,
        gateway ? CertificateRole.GATEWAY : CertificateRole.MEMBER,
        hosts,
        validity);
    Path caFile = authority.getCaCertificateFile();
    output.printResult(
        new Created(
            authorityDirectory.toString(),
            memberDirectory.toString(),
            caFile.toString(),
            isNewAuthority),
        () ->
            List.of(
                (isNewAuthority
                        ? "Created a NEW authority in %s. No existing cluster accepts its files; to renew, give that cluster's --authority."
                        : "Signed by the existing authority in %s.")
                    .formatted(authorityDirectory.toAbsolutePath()),
                (gateway ? "For gateways:              " : "For nodes and controllers: ")
                    + "--security-dir "
                    + memberDirectory,
                "For clients:               --ca-file " + caFile));
  }
}

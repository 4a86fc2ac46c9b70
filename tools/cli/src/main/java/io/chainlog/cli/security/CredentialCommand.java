package io.chainlog.cli.security;

import io.chainlog.cli.support.OutputOptions;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.Credential;
import io.chainlog.transport.security.Permissions;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code chainlog credential}. */
@Command(description = "Issue credentials for clients and operators.")
public final class CredentialCommand {
  record Issued(String id, String expiresAt, String credential) {}

  static final class GrantOptions {
    @Option(
        names = "--allow",
        paramLabel = "ACTION",
        split = ",",
        required = true,
        description = "append, read, admin or archive. None implies another.")
    Set<Permissions.Action> actions = new HashSet<>();

    @Option(
        names = "--topics",
        paramLabel = "TOPIC",
        split = ",",
        required = true,
        description = "Names, or prefixes that end in *. Changes to the cluster need '*'.")
    List<String> topicPatterns = new ArrayList<>();

    @Option(
        names = "--client-id",
        paramLabel = "ID",
        description = "The client id, or a prefix that ends in *. Required for append.")
    String clientIdPattern = "";

    @Option(
        names = "--groups",
        paramLabel = "GROUP",
        split = ",",
        description = "Consumer groups of Kafka clients: names, or prefixes that end in *.")
    List<String> groupPatterns = new ArrayList<>();
  }

  @Command(name = "issue", description = "Print a new secret credential.")
  void issueCredential(
      @Option(
              names = "--authority",
              paramLabel = "DIR",
              required = true,
              description = "From 'certificate create'.")
          Path authorityDirectory,
      @Mixin GrantOptions grant,
      @Option(
              names = "--valid-for",
              paramLabel = "DURATION",
              defaultValue = "365d",
              description = "Default: 365d.")
          Duration validity,
      @Mixin OutputOptions output)
      throws IOException {
    var permissions =
        new Permissions(
            grant.actions, grant.topicPatterns, grant.clientIdPattern, grant.groupPatterns);
    var issued =
        ClusterAuthority.openAuthority(authorityDirectory).issueCredential(permissions, validity);
    Credential claims = issued.claims();
    restrictOutputFile();
    output.printResult(
        new Issued(claims.id(), claims.expiresAt().toString(), issued.token()),
        () -> List.of(issued.token()));
    if (!output.isJson()) {
      System.err.printf("Credential %s expires at %s.%n", claims.id(), claims.expiresAt());
    }
  }

  /** A shell creates the target of a redirection readable by every user under the usual umask. */
  private static void restrictOutputFile() throws IOException {
    Path output = Path.of("/proc/self/fd/1");
    if (Files.isRegularFile(output)) {
      Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(output);
      if (permissions.retainAll(PosixFilePermissions.fromString("rwx------"))) {
        try {
          Files.setPosixFilePermissions(output, permissions);
        } catch (FileSystemException e) {
          // The file belongs to another user, as under sudo, or its file system has no modes.
          System.err.println("Other users can read the output file: " + e.getReason());
        }
      }
    }
  }
}

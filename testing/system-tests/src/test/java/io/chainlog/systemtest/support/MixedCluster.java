package io.chainlog.systemtest.support;

import static io.chainlog.systemtest.support.Clusters.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.launcher.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A secured cluster in three racks, each of whose servers runs this release or the previous one.
 */
public final class MixedCluster implements AutoCloseable {
  public static final List<String> RACKS = List.of("a", "b", "c");

  private static final int CONTROLLER_COUNT = 3;
  private static final int MAX_PORTS_PER_SERVER = 4;
  private static final String JAVA_OPTIONS =
      "-XX:-AlwaysPreTouch -Xms128m -Xmx512m -XX:TieredStopAtLevel=1";

  /** The release whose servers or command line run. */
  public enum Release {
    PREVIOUS,
    CURRENT
  }

  private record Server(Process process, Release release) {}

  private final Map<Release, Cli> clis = new HashMap<>();
  private final Map<String, Server> servers = new HashMap<>();
  private final LocalCluster layout;
  private final String credential;
  private final HttpClient httpClient;

  /**
   * The previous release creates the configuration, the certificates and the topic {@code default}.
   */
  public MixedCluster(Path directory, int nodeCount, int logCount, int gatewayCount)
      throws IOException, GeneralSecurityException {
    var previous =
        new Cli(buildPreviousRelease(), directory, Map.of("CHAINLOG_JAVA_OPTS", JAVA_OPTIONS));
    // A reservation by the command would end at its exit, and leave a stopped server's ports free.
    int basePort =
        Ports.reserveRange((nodeCount + CONTROLLER_COUNT + gatewayCount) * MAX_PORTS_PER_SERVER);
    try {
      previous
          .runCommand(
              "cluster start --secure --dir cluster --nodes %d --logs %d --gateways %d --base-port %d"
                  .formatted(nodeCount, logCount, gatewayCount, basePort))
          .assertSuccess();
    } finally {
      previous.runCommand("cluster stop --dir cluster");
    }
    layout = LocalCluster.openCluster(directory.resolve("cluster"));
    credential =
        previous
            .runCommand(
                "credential issue --authority cluster/authority --allow admin,read,append,archive --topics * --client-id *")
            .assertSuccess()
            .output()
            .strip();
    httpClient = SecuredClients.createHttpClient(getAuthorityFile());
    Map<String, String> environment =
        Map.of(
            "CHAINLOG_JAVA_OPTS", JAVA_OPTIONS,
            "CHAINLOG_BOOTSTRAP", String.join(",", layout.getBootstrap()),
            "CHAINLOG_CA_FILE", getAuthorityFile().toString(),
            "CHAINLOG_CREDENTIAL_FILE",
                Files.writeString(directory.resolve("credential"), credential).toString());
    clis.put(Release.PREVIOUS, new Cli(previous.installation(), directory, environment));
    clis.put(
        Release.CURRENT, new Cli(Cli.createCli(directory).installation(), directory, environment));
  }

  /** Returns the addresses, files and admin client. It knows none of the running processes. */
  public LocalCluster getLayout() {
    return layout;
  }

  public Cli getCli(Release release) {
    return clis.get(release);
  }

  public List<LocalProcess> listNodes(String rack) {
    return layout.getNodes().stream().filter(node -> getRack(node).equals(rack)).toList();
  }

  public Map<String, String> createKafkaSecuritySettings() {
    return SecuredClients.createKafkaSettings(getAuthorityFile(), credential);
  }

  /** Starts stopped servers, and waits until each is ready. */
  public void startServers(List<LocalProcess> members, Release release) {
    for (LocalProcess member : members) {
      try {
        Process process =
            getCli(release)
                .createProcessBuilder(formatRunCommand(member))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(member.getLogFile().toFile()))
                .start();
        servers.put(member.getId(), new Server(process, release));
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    for (LocalProcess member : members) {
      createWait("the readiness of " + member)
          .failFast(this::assertServersAlive)
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(() -> sendHttpRequest(member, "/ready", null).statusCode() == 200);
    }
  }

  /** Sends SIGTERM, and waits for the exits. */
  public void stopServers(List<LocalProcess> members) {
    assertServersAlive();
    List<Process> processes =
        members.stream().map(member -> servers.remove(member.getId()).process()).toList();
    processes.forEach(Process::destroy);
    assertThat(processes.stream().map(Cli::waitForExit).toList())
        .as("the exit status of %s", members)
        .containsOnly(0);
  }

  /** Sends SIGKILL, runs {@code whileDown}, and starts the same release again. */
  public void crashServer(LocalProcess member, Runnable whileDown) {
    assertServersAlive();
    Server server = servers.remove(member.getId());
    server.process().destroyForcibly().onExit().join();
    whileDown.run();
    startServers(List.of(member), server.release());
  }

  /** Runs a stopped server that is expected to exit by itself. */
  public CommandResult runUntilExit(LocalProcess member, Release release) {
    return getCli(release).runCommand(formatRunCommand(member));
  }

  public void assertServersAlive() {
    servers.forEach(
        (id, server) ->
            assertThat(server.process().isAlive())
                .as(
                    "%s of release %s runs; see %s",
                    id, server.release(), layout.getProcess(id).getLogFile())
                .isTrue());
  }

  /** Sends a POST with {@code body}, or a GET if that is null. */
  public HttpResponse<String> sendHttpRequest(LocalProcess member, String path, String body)
      throws IOException, InterruptedException {
    return httpClient.send(
        SecuredClients.createRequest(member, credential, path, body),
        HttpResponse.BodyHandlers.ofString());
  }

  @Override
  public void close() {
    servers.values().forEach(server -> server.process().destroyForcibly().onExit().join());
    layout.closeClient();
    httpClient.shutdownNow();
  }

  private String getRack(LocalProcess node) {
    return RACKS.get(layout.getNodes().indexOf(node) % RACKS.size());
  }

  private Path getAuthorityFile() {
    return layout.getAuthorityDirectory().resolve("ca.crt");
  }

  private String formatRunCommand(LocalProcess member) {
    String role =
        layout.getNodes().contains(member)
            ? "node run --rack " + getRack(member)
            : layout.getGateways().contains(member) ? "gateway run" : "controller run";
    return "%s --skip-warm-up=true --config cluster/%s/%s"
        .formatted(role, member.getId(), member.getConfigurationFile().getFileName());
  }

  private static Path buildPreviousRelease() throws IOException {
    var command = new ArrayList<>(List.of("./build-previous-release"));
    if ("offline=true".equals(System.getProperty("chainlog.maven.mode"))) {
      command.add("--offline");
    }
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process build = builder.start();
    String output = new String(build.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(Cli.waitForExit(build)).as("the build of the previous release: %s", output).isZero();
    return Path.of(output.lines().toList().getLast());
  }
}

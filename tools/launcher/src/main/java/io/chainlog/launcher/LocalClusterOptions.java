package io.chainlog.launcher;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How to start a {@link LocalCluster}. A null count or port means the value stored in {@code
 * directory}, or the default for a new cluster.
 *
 * @param sites labels that the nodes and the controllers get in turn; empty for the stored ones
 * @param detached whether the processes run in their own session, and so ignore the terminal
 * @param development whether the processes save memory at the cost of throughput
 * @param secure whether to turn on TLS and credentials; a secured directory stays secured
 */
public record LocalClusterOptions(
    Path directory,
    @Nullable Integer nodeCount,
    @Nullable Integer controllerCount,
    @Nullable Integer gatewayCount,
    @Nullable Integer logCount,
    @Nullable Integer chainLength,
    @Nullable Integer basePort,
    List<String> sites,
    ProcessOptions node,
    ProcessOptions controller,
    ProcessOptions gateway,
    boolean detached,
    boolean development,
    boolean secure,
    boolean servesKafka) {

  /**
   * How to start the processes of one role.
   *
   * @param mainClass a replacement for the role's main class, taken from this JVM's class path. Its
   *     only argument is the path of the configuration file.
   * @param settings additional keys of the configuration file
   */
  public record ProcessOptions(
      @Nullable String mainClass, Map<String, String> settings, List<String> jvmOptions) {}

  public static Builder createBuilder(Path directory) {
    return new Builder(directory);
  }

  /** Builds {@link LocalClusterOptions}. */
  public static final class Builder {
    private final Path directory;
    private final Map<String, String> nodeSettings = new TreeMap<>();

    private final Map<String, String> controllerSettings = new TreeMap<>();
    private final Map<String, String> gatewaySettings = new TreeMap<>();
    private final List<String> gatewayJvmOptions = new ArrayList<>();
    private final List<String> nodeJvmOptions = new ArrayList<>();

    private @Nullable Integer nodeCount;
    private @Nullable Integer controllerCount;
    private @Nullable Integer gatewayCount;
    private @Nullable Integer logCount;
    private @Nullable Integer chainLength;
    private @Nullable Integer basePort;
    private @Nullable String nodeMainClass;
    private @Nullable String controllerMainClass;
    private List<String> sites = List.of();
    private boolean detached;
    private boolean development;
    private boolean secure;
    private boolean servesKafka;

    private Builder(Path directory) {
      this.directory = directory;
    }

    /** Sets the number of nodes; 4 by default. A resumed cluster may gain nodes. */
    public Builder setNodeCount(@Nullable Integer count) {
      nodeCount = count;
      return this;
    }

    /** Sets the number of controllers; 3 by default. */
    public Builder setControllerCount(@Nullable Integer count) {
      controllerCount = count;
      return this;
    }

    /**
     * Sets the number of gateways; none by default. A resumed cluster without any may gain them.
     */
    public Builder setGatewayCount(@Nullable Integer count) {
      gatewayCount = count;
      return this;
    }

    public Builder putGatewaySetting(String key, String value) {
      gatewaySettings.put(key, value);
      return this;
    }

    public Builder addGatewayJvmOption(String option) {
      gatewayJvmOptions.add(option);
      return this;
    }

    /** Sets the number of logs of the topic {@code default}; 4 by default. */
    public Builder setLogCount(@Nullable Integer count) {
      logCount = count;
      return this;
    }

    /** Sets the chain length of the topic {@code default}; 3 by default, or the node count. */
    public Builder setChainLength(@Nullable Integer length) {
      chainLength = length;
      return this;
    }

    /** Sets the first of three consecutive ports per process; a free range by default. */
    public Builder setBasePort(@Nullable Integer port) {
      basePort = port;
      return this;
    }

    public Builder setSites(List<String> labels) {
      sites = List.copyOf(labels);
      return this;
    }

    public Builder setNodeMainClass(String className) {
      nodeMainClass = className;
      return this;
    }

    public Builder setControllerMainClass(String className) {
      controllerMainClass = className;
      return this;
    }

    public Builder putControllerSetting(String key, String value) {
      controllerSettings.put(key, value);
      return this;
    }

    public Builder putNodeSetting(String key, String value) {
      nodeSettings.put(key, value);
      return this;
    }

    /** Adds a JVM option after the launcher's own, so that it overrides them. */
    public Builder addNodeJvmOption(String option) {
      nodeJvmOptions.add(option);
      return this;
    }

    public Builder setDetached(boolean value) {
      detached = value;
      return this;
    }

    public Builder setServesKafka(boolean value) {
      servesKafka = value;
      return this;
    }

    public Builder setDevelopment(boolean value) {
      development = value;
      return this;
    }

    public Builder setSecure(boolean value) {
      secure = value;
      return this;
    }

    public LocalClusterOptions build() {
      return new LocalClusterOptions(
          directory.toAbsolutePath().normalize(),
          nodeCount,
          controllerCount,
          gatewayCount,
          logCount,
          chainLength,
          basePort,
          sites,
          new ProcessOptions(nodeMainClass, Map.copyOf(nodeSettings), List.copyOf(nodeJvmOptions)),
          new ProcessOptions(controllerMainClass, Map.copyOf(controllerSettings), List.of()),
          new ProcessOptions(null, Map.copyOf(gatewaySettings), List.copyOf(gatewayJvmOptions)),
          detached,
          development,
          secure,
          servesKafka);
    }
  }
}

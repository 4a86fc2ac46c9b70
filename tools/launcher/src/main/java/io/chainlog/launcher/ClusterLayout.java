package io.chainlog.launcher;

import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import io.chainlog.cluster.SiteLabels;
import io.chainlog.protocol.SiteNames;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a local cluster, stored in its directory. Each process has three consecutive ports.
 * The controllers come first, so that nodes can be added without moving any port.
 */
record ClusterLayout(
    int nodeCount,
    int controllerCount,
    int logCount,
    int chainLength,
    int basePort,
    int initialNodeCount,
    List<String> sites,
    Gateways gateways) {
  /**
   * Each gateway has four ports. They follow those of the first {@code nodeCount} nodes, which
   * existed when the gateways were added.
   */
  record Gateways(int count, int nodeCount) {
    int countPorts() {
      return count * (PORTS_PER_PROCESS + 1);
    }

    int getPortOffset(int nodeIndex) {
      return nodeIndex < nodeCount ? 0 : countPorts();
    }
  }

  static final int PORTS_PER_PROCESS = 3;
  private static final int MAX_GATEWAY_COUNT = 64;
  private static final int MAX_NODE_COUNT = 1000;
  private static final int MAX_LOG_COUNT = 4096;

  private static final String FILE_NAME = "cluster.properties";

  ClusterLayout {
    checkRange("nodes", nodeCount, 1, MAX_NODE_COUNT);
    checkControllerCount(controllerCount);
    checkSites(sites, nodeCount);
    checkRange("gateways", gateways.count(), 0, MAX_GATEWAY_COUNT);
    checkRange("logs", logCount, 0, MAX_LOG_COUNT);
    checkRange("chain-length", chainLength, 1, nodeCount);
    checkRange(
        "base-port",
        basePort,
        1,
        65536 - countPorts(nodeCount, controllerCount) - gateways.countPorts());
  }

  /** Returns the layout in the options' directory, or a new one if the directory has none. */
  static ClusterLayout resolveLayout(LocalClusterOptions options) {
    if (isStored(options.directory())) {
      return readLayout(options.directory()).resumeLayout(options);
    }
    int nodeCount =
        requireNonNullElse(options.nodeCount(), Math.max(4, 2 * options.sites().size()));
    int controllerCount = requireNonNullElse(options.controllerCount(), 3);
    checkRange("nodes", nodeCount, 1, MAX_NODE_COUNT);
    checkControllerCount(controllerCount);
    var gateways = new Gateways(requireNonNullElse(options.gatewayCount(), 0), nodeCount);
    checkRange("gateways", gateways.count(), 0, MAX_GATEWAY_COUNT);
    return new ClusterLayout(
        nodeCount,
        controllerCount,
        requireNonNullElse(options.logCount(), 4),
        requireNonNullElse(options.chainLength(), Math.min(3, nodeCount)),
        requireNonNullElseGet(
            options.basePort(),
            () ->
                Ports.reserveRange(countPorts(nodeCount, controllerCount) + gateways.countPorts())),
        nodeCount,
        options.sites(),
        gateways);
  }

  static boolean isStored(Path directory) {
    return Files.exists(directory.resolve(FILE_NAME));
  }

  static ClusterLayout readLayout(Path directory) {
    if (!isStored(directory)) {
      throw new LauncherException("directory " + directory + " holds no local cluster");
    }
    Path file = directory.resolve(FILE_NAME);
    Properties properties = PropertiesFiles.readProperties(file);
    return new ClusterLayout(
        PropertiesFiles.getInt(properties, "nodes", file),
        PropertiesFiles.getInt(properties, "controllers", file),
        PropertiesFiles.getInt(properties, "logs", file),
        PropertiesFiles.getInt(properties, "chain-length", file),
        PropertiesFiles.getInt(properties, "base-port", file),
        PropertiesFiles.getInt(
            properties, properties.containsKey("initial-nodes") ? "initial-nodes" : "nodes", file),
        Stream.of(properties.getProperty("sites", "").split(","))
            .filter(site -> !site.isEmpty())
            .toList(),
        properties.containsKey("gateways")
            ? new Gateways(
                PropertiesFiles.getInt(properties, "gateways", file),
                PropertiesFiles.getInt(properties, "nodes-before-gateways", file))
            : new Gateways(0, 0));
  }

  void writeLayout(Path directory) {
    PropertiesFiles.writeProperties(
        directory.resolve(FILE_NAME),
        Map.of(
            "nodes",
            Integer.toString(nodeCount),
            "controllers",
            Integer.toString(controllerCount),
            "logs",
            Integer.toString(logCount),
            "chain-length",
            Integer.toString(chainLength),
            "base-port",
            Integer.toString(basePort),
            "initial-nodes",
            Integer.toString(initialNodeCount),
            "sites",
            String.join(",", sites),
            "gateways",
            Integer.toString(gateways.count()),
            "nodes-before-gateways",
            Integer.toString(gateways.nodeCount())));
  }

  /** Returns the label of the node or the controller at {@code index}, or an empty string. */
  String getSite(int index) {
    return sites.isEmpty() ? "" : sites.get(index % sites.size());
  }

  int getControllerPort(int index) {
    return basePort + index * PORTS_PER_PROCESS;
  }

  int getNodePort(int index) {
    return basePort
        + (controllerCount + index) * PORTS_PER_PROCESS
        + (index < initialNodeCount ? 0 : index)
        + gateways.getPortOffset(index);
  }

  int getGatewayPort(int index) {
    return basePort
        + countPorts(gateways.nodeCount(), controllerCount)
        + index * (PORTS_PER_PROCESS + 1);
  }

  /**
   * The initial nodes' Kafka ports follow all their other ports. A later node's follows its own.
   */
  int getKafkaPort(int index) {
    return basePort
        + (controllerCount + Math.max(initialNodeCount, index + 1)) * PORTS_PER_PROCESS
        + index
        + gateways.getPortOffset(index);
  }

  private ClusterLayout resumeLayout(LocalClusterOptions options) {
    Path directory = options.directory();
    checkUnchanged(directory, "controllers", controllerCount, options.controllerCount());
    checkUnchanged(directory, "logs", logCount, options.logCount());
    checkUnchanged(directory, "chain-length", chainLength, options.chainLength());
    checkUnchanged(directory, "base-port", basePort, options.basePort());
    if (!sites.isEmpty() && !options.sites().isEmpty()) {
      checkUnchanged(
          directory, "sites", String.join(",", sites), String.join(",", options.sites()));
    }
    if (gateways.count() > 0) {
      checkUnchanged(directory, "gateways", gateways.count(), options.gatewayCount());
    }
    int requestedNodeCount = requireNonNullElse(options.nodeCount(), nodeCount);
    if (requestedNodeCount < nodeCount) {
      checkUnchanged(directory, "nodes", nodeCount, requestedNodeCount);
    }
    return new ClusterLayout(
        requestedNodeCount,
        controllerCount,
        logCount,
        chainLength,
        basePort,
        initialNodeCount,
        sites.isEmpty() ? options.sites() : sites,
        gateways.count() > 0
            ? gateways
            : new Gateways(requireNonNullElse(options.gatewayCount(), 0), requestedNodeCount));
  }

  private static int countPorts(int nodeCount, int controllerCount) {
    return (nodeCount + controllerCount) * PORTS_PER_PROCESS + nodeCount;
  }

  private static <T> void checkUnchanged(
      Path directory, String name, T stored, @Nullable T requested) {
    if (requested != null && !requested.equals(stored)) {
      throw new LauncherException(
          "the cluster in %s has %s=%s, which cannot change to %s; omit it or use another directory"
              .formatted(directory, name, stored, requested));
    }
  }

  private static void checkSites(List<String> sites, int nodeCount) {
    try {
      sites.forEach(SiteNames::checkLabel);
    } catch (IllegalArgumentException exception) {
      throw new LauncherException(
          "sites=%s is invalid: %s".formatted(sites, exception.getMessage()));
    }
    if (SiteLabels.countSites(sites.stream()) < sites.size() || sites.size() > nodeCount) {
      throw new LauncherException(
          "sites=%s must be distinct labels, at most nodes=%d".formatted(sites, nodeCount));
    }
  }

  private static void checkControllerCount(int count) {
    if (count < 1 || count > 9 || count % 2 == 0) {
      throw new LauncherException("controllers=%d is not 1, 3, 5, 7 or 9".formatted(count));
    }
  }

  private static void checkRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new LauncherException(
          "%s=%d is not between %d and %d".formatted(name, value, minimum, maximum));
    }
  }
}

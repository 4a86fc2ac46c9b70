package io.chainlog.launcher;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import io.chainlog.launcher.LocalClusterOptions.ProcessOptions;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.stream.Collectors;

/** The command line of the local processes of one role. */
record JavaCommand(boolean detached, List<String> jvmOptions, String classPath, String mainClass) {
  /** Set by {@code bin/chainlog}: the class path without the benchmark's fault injector. */
  private static final String SERVER_CLASS_PATH_PROPERTY = "chainlog.server.classpath";

  /**
   * Set by {@code bin/chainlog}: an ahead-of-time cache of the classes on the server class path.
   */
  private static final String AOT_CACHE_PROPERTY = "chainlog.aot.cache";

  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private static final int MAX_FULL_SIZE_NODE_COUNT = 8;
  private static final long FULL_SIZE_NODE_BYTES = 3L << 30;

  /** Up to this count each node holds many replicas, and needs more than the smallest heap. */
  private static final int MAX_DENSE_NODE_COUNT = 64;

  static JavaCommand createNodeCommand(LocalClusterOptions options, int nodeCount) {
    return createCommand(
        options, listNodeOptions(nodeCount), options.node(), "io.chainlog.server.NodeMain");
  }

  /** A gateway is sized like a node, of which the machine then has {@code processCount}. */
  static JavaCommand createGatewayCommand(LocalClusterOptions options, int processCount) {
    return createCommand(
        options,
        listNodeOptions(processCount),
        options.gateway(),
        "io.chainlog.server.GatewayMain");
  }

  private static List<String> listNodeOptions(int nodeCount) {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return listNodeOptions(nodeCount, Runtime.getRuntime().availableProcessors(), memoryBytes);
  }

  /** A later option overrides an earlier one. */
  static List<String> listNodeOptions(int nodeCount, int processorCount, long memoryBytes) {
    // The JVM and the node size their thread pools by the processor count, so each node gets a
    // share of the machine, with some overcommitment because load is uneven.
    int processorShare =
        Math.clamp(2L * processorCount / nodeCount, 2, Math.max(2, processorCount));
    List<String> sizing = new ArrayList<>(List.of("-XX:ActiveProcessorCount=" + processorShare));
    if (isOversubscribed(nodeCount, processorCount)) {
      sizing.addAll(readOptions("small-node"));
      if (nodeCount <= MAX_DENSE_NODE_COUNT) {
        sizing.add("-Xmx256m");
      }
      return sizing;
    }
    sizing.addAll(readOptions("node"));
    if (hasShenandoah()) {
      sizing.addAll(readOptions("low-pause"));
    }
    if (memoryBytes < nodeCount * FULL_SIZE_NODE_BYTES) {
      sizing.addAll(readOptions("low-memory"));
    }
    return adaptToProcessors(sizing, nodeCount, processorCount);
  }

  static JavaCommand createControllerCommand(LocalClusterOptions options, int nodeCount) {
    return createCommand(
        options,
        adaptToProcessors(
            readOptions("controller"), nodeCount, Runtime.getRuntime().availableProcessors()),
        options.controller(),
        "io.chainlog.server.ControllerMain");
  }

  static JavaCommand createArchiverCommand(LocalClusterOptions options) {
    return createCommand(
        options,
        readOptions("archiver"),
        new ProcessOptions(null, Map.of(), List.of("-Xmx256m")),
        "io.chainlog.cli.LocalArchiverMain");
  }

  private static JavaCommand createCommand(
      LocalClusterOptions cluster,
      List<String> sizing,
      ProcessOptions options,
      String defaultMainClass) {
    List<String> jvmOptions = new ArrayList<>(readOptions("common"));
    jvmOptions.addAll(sizing);
    if (cluster.development()) {
      jvmOptions.addAll(readOptions("development"));
    }
    new Scanner(System.getenv().getOrDefault("CHAINLOG_JAVA_OPTS", ""))
        .forEachRemaining(jvmOptions::add);
    String aotCache = System.getProperty(AOT_CACHE_PROPERTY);
    if (aotCache != null) {
      jvmOptions.add("-XX:AOTCache=" + aotCache);
    }
    jvmOptions.addAll(options.jvmOptions());
    String classPath = System.getProperty("java.class.path");
    if (options.mainClass() == null) {
      classPath = System.getProperty(SERVER_CLASS_PATH_PROPERTY, classPath);
    }
    return new JavaCommand(
        cluster.detached(),
        jvmOptions,
        makeAbsolute(classPath),
        requireNonNullElse(options.mainClass(), defaultMainClass));
  }

  private static List<String> adaptToProcessors(
      List<String> roleOptions, int nodeCount, int processorCount) {
    var options = new ArrayList<>(roleOptions);
    if (nodeCount > processorCount && nodeCount <= MAX_FULL_SIZE_NODE_COUNT) {
      options.addAll(readOptions("few-processors"));
    }
    return options;
  }

  private static boolean hasShenandoah() {
    try {
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .getVMOption("ShenandoahGCMode");
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private static List<String> readOptions(String name) {
    String resource = "/jvm/" + name + ".options";
    try (InputStream input = requireNonNull(JavaCommand.class.getResourceAsStream(resource))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new LauncherException("cannot read resource " + resource, e);
    }
  }

  private static String makeAbsolute(String classPath) {
    return Arrays.stream(classPath.split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  List<String> createArguments(String launchToken, Path configurationFile) {
    List<String> arguments = new ArrayList<>();
    if (detached && Files.isExecutable(SETSID)) {
      arguments.add(SETSID.toString());
    }
    arguments.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // First, because the JDK reads only the first 4 KiB of another process's command line.
    arguments.add("-Dchainlog.launch=" + launchToken);
    arguments.addAll(jvmOptions);
    arguments.addAll(List.of("-cp", classPath, mainClass, configurationFile.toString()));
    return arguments;
  }

  static boolean isOversubscribed(int nodeCount, int processorCount) {
    return nodeCount > Math.max(processorCount, MAX_FULL_SIZE_NODE_COUNT);
  }
}

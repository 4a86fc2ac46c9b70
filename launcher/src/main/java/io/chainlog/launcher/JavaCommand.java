package io.chainlog.launcher;

import static java.util.Objects.requireNonNullElse;

import io.chainlog.launcher.LocalClusterOptions.ProcessOptions;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The command line of the local processes of one role. */
record JavaCommand(boolean detached, List<String> jvmOptions, String classPath, String mainClass) {
  /** Set by {@code bin/chainlog}: the class path without the benchmark's fault injector. */
  private static final String SERVER_CLASS_PATH_PROPERTY = "chainlog.server.classpath";

  /** Set by {@code bin/chainlog}: a class-data sharing archive of the server's classes. */
  private static final String CLASS_ARCHIVE_PROPERTY = "chainlog.class.archive";

  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+PerfDisableSharedMem",
          "-Dio.netty.leakDetection.level=disabled");

  static JavaCommand createNodeCommand(LocalClusterOptions options, int nodeCount) {
    int processorCount = Runtime.getRuntime().availableProcessors();
    // The JVM and the node size their thread pools by the processor count, so each node gets a
    // share of the machine, with some overcommitment because load is uneven.
    int processorShare =
        Math.clamp(2L * processorCount / nodeCount, 2, Math.max(2, processorCount));
    List<String> sizing = new ArrayList<>(List.of("-XX:ActiveProcessorCount=" + processorShare));
    if (nodeCount > processorCount && nodeCount > 8) {
      sizing.addAll(
          List.of(
              "-XX:+UseSerialGC",
              "-Xms32m",
              "-Xmx128m",
              "-Xmn16m",
              "-XX:MaxDirectMemorySize=256m"));
    } else {
      sizing.addAll(List.of("-XX:+UseZGC", "-Xms256m", "-Xmx2g"));
    }
    return createCommand(options.detached(), sizing, options.node(), "io.chainlog.server.NodeMain");
  }

  static JavaCommand createControllerCommand(LocalClusterOptions options) {
    List<String> sizing =
        List.of("-XX:ActiveProcessorCount=2", "-XX:+UseSerialGC", "-Xms64m", "-Xmx512m", "-Xmn32m");
    return createCommand(
        options.detached(), sizing, options.controller(), "io.chainlog.server.ControllerMain");
  }

  private static JavaCommand createCommand(
      boolean detached, List<String> sizing, ProcessOptions options, String defaultMainClass) {
    List<String> jvmOptions = new ArrayList<>(COMMON_OPTIONS);
    jvmOptions.addAll(sizing);
    String classArchive = System.getProperty(CLASS_ARCHIVE_PROPERTY);
    if (classArchive != null) {
      jvmOptions.add("-XX:SharedArchiveFile=" + classArchive);
    }
    jvmOptions.addAll(options.jvmOptions());
    String classPath = System.getProperty("java.class.path");
    if (options.mainClass() == null) {
      classPath = System.getProperty(SERVER_CLASS_PATH_PROPERTY, classPath);
    }
    return new JavaCommand(
        detached,
        jvmOptions,
        makeAbsolute(classPath),
        requireNonNullElse(options.mainClass(), defaultMainClass));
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
}

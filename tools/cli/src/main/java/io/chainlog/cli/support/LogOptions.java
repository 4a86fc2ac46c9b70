package io.chainlog.cli.support;

import io.chainlog.client.LogName;
import io.chainlog.launcher.LocalCluster;
import picocli.CommandLine.Option;

/** Selects one log. */
public final class LogOptions {
  @Option(names = "--topic", paramLabel = "TOPIC", description = "Default: default.")
  String topic = LocalCluster.DEFAULT_TOPIC;

  @Option(
      names = "--log",
      paramLabel = "N",
      required = true,
      description = "The log's index, from 0.")
  int index;

  public LogName getLogName() {
    return new LogName(topic, index);
  }
}

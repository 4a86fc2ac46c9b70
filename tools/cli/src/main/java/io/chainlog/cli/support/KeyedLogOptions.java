package io.chainlog.cli.support;

import static java.util.Objects.requireNonNull;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.launcher.ClientFutures;
import io.chainlog.launcher.LocalCluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects a log by its index or by a key. */
public final class KeyedLogOptions {
  @Option(names = "--topic", paramLabel = "TOPIC", description = "Default: default.")
  String topic = LocalCluster.DEFAULT_TOPIC;

  @Option(names = "--log", paramLabel = "N", description = "The log's index, from 0.")
  @Nullable Integer index;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "Only entries with this key. It selects the log unless --log is given.")
  @Nullable String key;

  public String getTopic() {
    return topic;
  }

  public @Nullable Integer getIndex() {
    return index;
  }

  public @Nullable String getKey() {
    return key;
  }

  /** Fails before any connection is made. */
  public void checkSelection() {
    if (index == null && key == null) {
      throw new UsageException("missing option: give --log or --key");
    }
  }

  public LogName resolveLog(ChainlogClient client) {
    return index != null
        ? new LogName(topic, index)
        : ClientFutures.awaitResult(client.getTopicLayout(topic))
            .selectLog(Destination.ofKey(topic, requireNonNull(key)));
  }
}

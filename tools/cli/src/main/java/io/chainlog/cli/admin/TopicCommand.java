package io.chainlog.cli.admin;

import static java.util.Objects.requireNonNullElse;

import io.chainlog.cli.support.ArchiveOptions;
import io.chainlog.cli.support.ChangeOptions;
import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.Converters;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.cli.support.TextTable;
import io.chainlog.client.ChainlogException;
import io.chainlog.cluster.TopicConfig;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.launcher.AdminRequestException;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.KeyHashType;
import io.chainlog.protocol.TopicNames;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code chainlog topic}. */
@Command(description = "Create, list and delete topics, and change their settings.")
public final class TopicCommand {
  private static final int DEFAULT_MIN_CHAIN_LENGTH = 2;

  record Topic(
      String name,
      int logs,
      int chainLength,
      int minChainLength,
      int minSites,
      long retentionBytes,
      long retentionMs,
      boolean ageLimitSuspended,
      long topicId,
      String keyHash,
      Map<String, String> config) {
    Topic(TopicDescriptor topic) {
      this(
          topic.name(),
          topic.logIds().size(),
          topic.chainLength(),
          topic.minChainLength(),
          topic.minSites(),
          topic.retentionBytes(),
          topic.retentionMs(),
          topic.ageLimitSuspended(),
          topic.topicId(),
          topic.keyHash().getSettingValue(),
          topic.config().toMap());
    }
  }

  static final class RetentionOptions {
    @Option(
        names = "--retention-size",
        paramLabel = "SIZE",
        converter = Converters.Size.class,
        description = "Trim each log to this size, such as 2TB. 0 means no limit.")
    @Nullable Long sizeBytes;

    @Option(
        names = "--retention-age",
        paramLabel = "DURATION",
        description = "Trim entries older than this, such as 10d. 0 means no limit.")
    @Nullable Duration age;

    long getBytes(long fallbackBytes) {
      return requireNonNullElse(sizeBytes, fallbackBytes);
    }

    long getAgeMs(long fallbackMs) {
      return age == null ? fallbackMs : age.toMillis();
    }
  }

  static final class ShapeOptions {
    @Option(
        names = "--logs",
        paramLabel = "COUNT",
        required = true,
        description = "It cannot be changed later.")
    int logCount;

    @Option(
        names = "--chain-length",
        paramLabel = "COUNT",
        description = "Copies of each log. Default: 3.")
    int chainLength = 3;

    @Option(
        names = "--min-chain-length",
        paramLabel = "COUNT",
        description =
            "Fewest members on which an append commits. Default: 2. With 1, a log waits for an operator after a crash of its only member.")
    @Nullable Integer minChainLength;

    @Option(
        names = "--min-sites",
        paramLabel = "COUNT",
        description = "Fewest sites in which an append commits. Default: 2 with three sites.")
    int minSites;

    @Option(
        names = "--key-hash",
        paramLabel = "HASH",
        description =
            "Maps keys to logs: murmur2 (Kafka's Java client), crc32 (librdkafka) or crc32c. Default: murmur2.")
    @Nullable String keyHash;

    @Option(
        names = "--config",
        paramLabel = "KEY=VALUE",
        description = "A setting, such as cleanup.policy=compact. Repeatable.")
    Map<String, String> config = new HashMap<>();
  }

  @Command(name = "create", description = "Create a topic, unless it exists with these settings.")
  void createTopic(
      @Parameters(paramLabel = "TOPIC") String topic,
      @Mixin ShapeOptions shape,
      @Mixin RetentionOptions retention,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.sendChange(
        new AdminRequest.CreateTopic(
            topic,
            shape.logCount,
            shape.chainLength,
            shape.minChainLength != null
                ? shape.minChainLength
                : limitMinChainLength(DEFAULT_MIN_CHAIN_LENGTH, shape.chainLength),
            retention.getBytes(0),
            retention.getAgeMs(0),
            shape.keyHash == null
                ? fetchKeyHash(connection, topic)
                : KeyHashType.parseType(shape.keyHash),
            /* preview= */ false,
            shape.minSites,
            TopicConfig.createChanges(shape.config)),
        output);
  }

  /** An existing topic keeps its hash, so the command that created it can be repeated. */
  private static KeyHashType fetchKeyHash(ConnectionOptions connection, String name) {
    try {
      return fetchTopics(connection).stream()
          .filter(topic -> topic.name().equals(name))
          .map(topic -> KeyHashType.parseType(topic.keyHash()))
          .findAny()
          .orElse(KeyHashType.DEFAULT);
    } catch (ChainlogException e) {
      // A credential for some topics can create them, but cannot list any.
      if (e.getErrorCode() != ErrorCode.PERMISSION_DENIED) {
        throw e;
      }
      return KeyHashType.DEFAULT;
    }
  }

  @Command(name = "list", description = "List the topics.")
  void listTopics(@Mixin ConnectionOptions connection, @Mixin OutputOptions output) {
    List<Topic> topics = fetchTopics(connection);
    var table =
        new TextTable(
            "TOPIC",
            "LOGS",
            "CHAIN LENGTH",
            "MINIMUM",
            "RETENTION SIZE",
            "RETENTION AGE",
            "KEY HASH",
            "MIN SITES",
            "CONFIG");
    for (Topic topic : topics) {
      table.addRow(
          topic.name(),
          topic.logs(),
          topic.chainLength(),
          topic.minChainLength(),
          topic.retentionBytes() == 0 ? "none" : TextTable.formatBytes(topic.retentionBytes()),
          topic.retentionMs() == 0
              ? "none"
              : formatAge(topic.retentionMs()) + (topic.ageLimitSuspended() ? " (suspended)" : ""),
          topic.keyHash(),
          topic.minSites() == 0 ? "none" : topic.minSites(),
          topic.config().isEmpty()
              ? "none"
              : TopicConfig.createChanges(topic.config()).formatAssignments());
    }
    output.printResults(topics, table::formatLines);
  }

  @Command(
      name = "set-retention",
      description = "Change a retention limit. An omitted limit stays as it is.")
  void setRetention(
      @Parameters(paramLabel = "TOPIC") String name,
      @Mixin RetentionOptions retention,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    if (retention.sizeBytes == null && retention.age == null) {
      throw new CommandException("give --retention-size, --retention-age or both");
    }
    connection.recordBaseRevision();
    Topic topic;
    try {
      topic = fetchTopic(connection, name);
    } catch (ChainlogException exception) {
      if (exception.getErrorCode() != ErrorCode.PERMISSION_DENIED) {
        throw exception;
      }
      // A credential for one topic can read neither the present limits nor the status.
      connection.sendChange(
          createRetentionChange(
              name, retention, change.isPreview(), canResumeAgeLimit(connection, name, retention)),
          CheckpointEffects.describeRetention(
              connection, name, retention.getBytes(0), retention.getAgeMs(0)),
          output);
      return;
    }
    if (topic.ageLimitSuspended() && retention.age == null) {
      throw new CommandException(
          "the age limit of topic '%s' is suspended; add --retention-age to resume, change or remove it"
              .formatted(name));
    }
    connection.sendChange(
        new AdminRequest.SetRetention(
            name,
            retention.getBytes(topic.retentionBytes()),
            retention.getAgeMs(topic.retentionMs()),
            change.isPreview()),
        CheckpointEffects.describeRetention(
            connection,
            name,
            retention.getBytes(topic.retentionBytes()),
            retention.getAgeMs(topic.retentionMs())),
        output);
  }

  /** Below cluster version 5 the servers refuse that key, and this credential gets no status. */
  private static boolean canResumeAgeLimit(
      ConnectionOptions connection, String name, RetentionOptions retention) {
    if (retention.age == null || retention.sizeBytes != null) {
      return false;
    }
    try {
      connection
          .connectAdmin()
          .sendRequest(
              createRetentionChange(
                  name, retention, /* isPreview= */ true, /* resumesAgeLimit= */ true),
              AdminResponse.Result.class);
      return true;
    } catch (AdminRequestException exception) {
      if (exception.getCode() == AdminResponse.Code.UNAVAILABLE) {
        throw exception;
      }
      return false;
    }
  }

  /** Returns a request in which the controllers keep an omitted limit. */
  private static AdminRequest createRetentionChange(
      String name, RetentionOptions retention, boolean isPreview, boolean resumesAgeLimit) {
    if (retention.sizeBytes != null && retention.age != null) {
      return new AdminRequest.SetRetention(
          name, retention.getBytes(0), retention.getAgeMs(0), isPreview);
    }
    return new AdminRequest.ConfigureTopic(
        name,
        TopicConfig.createChanges(Map.of()),
        retention.sizeBytes,
        retention.age == null ? null : retention.getAgeMs(0),
        isPreview,
        resumesAgeLimit);
  }

  @Command(name = "set-config", description = "Change settings. An omitted one stays as it is.")
  void setConfig(
      @Parameters(index = "0", paramLabel = "TOPIC") String name,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "KEY=VALUE",
              description = "Such as kafka.allow.non.idempotent=true. KEY= restores the default.")
          Map<String, String> changes,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.sendChange(
        new AdminRequest.ConfigureTopic(
            name,
            TopicConfig.createChanges(changes),
            /* retentionBytes= */ null,
            /* retentionMs= */ null,
            change.isPreview(),
            /* resumesAgeLimit= */ false),
        output);
  }

  @Command(
      name = "set-archive",
      description = "Set where 'archive run' stores a topic. Only archived entries are trimmed.")
  void setArchive(
      @Parameters(paramLabel = "TOPIC") String name,
      @Parameters(
              paramLabel = "URL",
              description = "s3://BUCKET[/PREFIX], file:///DIRECTORY, or none to end archiving.")
          String url,
      @Option(
              names = "--reverify",
              description = "Verify the entries that the logs still hold, and replace bad objects.")
          boolean reverifies,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.sendChange(
        new AdminRequest.SetArchive(
            name,
            url.equals("none") ? "" : ArchiveOptions.parseUrl(url),
            reverifies,
            change.isPreview()),
        output);
  }

  @Command(name = "set-chain-length", description = "Change the number of copies of each log.")
  void setChainLength(
      @Parameters(paramLabel = "TOPIC") String name,
      @Parameters(paramLabel = "COUNT") int chainLength,
      @Option(
              names = "--min-chain-length",
              paramLabel = "COUNT",
              description = "Default: unchanged, or COUNT if that is lower and not 1.")
          @Nullable Integer minChainLength,
      @Option(
              names = "--min-sites",
              paramLabel = "COUNT",
              description = "Fewest sites in which an append commits. Default: unchanged.")
          int minSites,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.recordBaseRevision();
    int minimum =
        minChainLength != null
            ? minChainLength
            : limitMinChainLength(fetchTopic(connection, name).minChainLength(), chainLength);
    connection.sendChange(
        new AdminRequest.SetChainLength(name, chainLength, minimum, change.isPreview(), minSites),
        output);
  }

  @Command(name = "delete", description = "Delete a topic and all its entries.")
  void deleteTopic(
      @Parameters(paramLabel = "TOPIC") String name,
      @Mixin ChangeOptions change,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    connection.sendChange(new AdminRequest.DeleteTopic(name, change.isPreview()), output);
  }

  /** Lowers a minimum that the operator has not given to {@code chainLength}, but never to 1. */
  private static int limitMinChainLength(int minChainLength, int chainLength) {
    if (chainLength == 1 && minChainLength > 1) {
      throw new CommandException(
          "a chain length of 1 acknowledges appends on a single disk, and a log waits for an operator after each crash of its node; to accept that, add --min-chain-length 1");
    }
    return Math.min(minChainLength, chainLength);
  }

  private static Topic fetchTopic(ConnectionOptions connection, String name) {
    return fetchTopics(connection).stream()
        .filter(candidate -> candidate.name().equals(name))
        .findAny()
        .orElseThrow(() -> new CommandException("unknown topic '" + name + "'"));
  }

  private static List<Topic> fetchTopics(ConnectionOptions connection) {
    return connection
        .connectAdmin()
        .sendRequest(new AdminRequest.ListTopics(), AdminResponse.Topics.class)
        .topics()
        .stream()
        .filter(topic -> !TopicNames.isSnapshotTopic(topic.name()))
        .map(Topic::new)
        .toList();
  }

  private static String formatAge(long ageMs) {
    return Duration.ofMillis(ageMs).toString().substring("PT".length()).toLowerCase(Locale.ROOT);
  }
}

package io.chainlog.cli.data;

import static io.chainlog.launcher.ClientFutures.awaitResult;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.Converters;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.cli.support.StandardOutput;
import io.chainlog.cli.support.UsageException;
import io.chainlog.client.AutomaticRequestIds;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.TopicLayout;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ExpiringClientIds;
import io.chainlog.protocol.Header;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code chainlog append}. */
@Command(description = "Append each line of standard input to a log.", sortOptions = false)
public final class AppendCommand implements Callable<Integer> {
  /** For this long a failed run can be repeated. Then the log forgets its generated client id. */
  private static final Duration ID_LIFETIME = Duration.ofDays(30);

  static final class Target {
    @Option(names = "--log", paramLabel = "N", description = "The log's index, from 0.")
    int logIndex;

    @Option(
        names = "--key",
        paramLabel = "KEY",
        description = "Store this key, and select the log by it.")
    @Nullable String key;
  }

  @Option(names = "--topic", paramLabel = "TOPIC", description = "Default: default.")
  String topic = LocalCluster.DEFAULT_TOPIC;

  @ArgGroup(multiplicity = "1")
  @Nullable Target target;

  @Option(names = "--client-id", paramLabel = "ID", description = "Default: a new random id.")
  @Nullable String clientId;

  @Option(
      names = "--request-id",
      paramLabel = "R",
      converter = Converters.NonNegative.class,
      description = "The first line's request id. Default: above all that the client has used.")
  @Nullable Long firstRequestId;

  @Option(
      names = "--header",
      paramLabel = "NAME=VALUE",
      description = "Store this header with each entry. Repeatable.")
  List<String> headers = new ArrayList<>();

  @Option(
      names = "--producer-timestamp",
      paramLabel = "TIME",
      description = "Store this time of the events: 2027-01-31T08:00:00Z, or an age such as 15m.")
  @Nullable Instant producerTime;

  @Option(names = "--raw", description = "Keep carriage returns and a byte order mark.")
  boolean isRaw;

  @Option(names = "--skip-empty", description = "Append nothing for an empty line.")
  boolean skipsEmptyLines;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin OutputOptions format = new OutputOptions();

  @Override
  public Integer call() throws Exception {
    String randomId = "cli-" + UUID.randomUUID();
    String id =
        requireNonNullElseGet(
            clientId,
            () -> ExpiringClientIds.formatClientId(randomId, Instant.now().plus(ID_LIFETIME)));
    if (id.isEmpty() || id.getBytes(UTF_8).length > EntryFormat.MAX_CLIENT_ID_BYTES) {
      throw new UsageException(
          "--client-id must have 1 to %d bytes".formatted(EntryFormat.MAX_CLIENT_ID_BYTES));
    }
    ChainlogClient client =
        ChainlogClient.connect(
            connection
                .createClientOptions()
                .setBufferBytes(LineAppender.CLIENT_BUFFER_BYTES)
                .build(),
            id);
    TopicLayout layout = awaitResult(client.getTopicLayout(topic));
    LogName log = resolveLog(layout, requireNonNull(target));
    var output = new StandardOutput();
    LineAppender.AcknowledgementPrinter printer =
        format.isJson() ? createJsonPrinter(output) : (_, _) -> {};
    var pipeline =
        new LineAppender(
            client,
            layout,
            log,
            chooseFirstRequestId(client, log),
            createExtension(),
            connection.getTimeout(),
            printer);
    if (clientId == null) {
      pipeline.setReplacementClientId(randomId);
    }
    var lines =
        new LineReader(
            new FileInputStream(FileDescriptor.in), EntryFormat.MAX_PAYLOAD_BYTES, isRaw);
    var completion = pipeline.startAppending(lines, skipsEmptyLines);
    Streams.flushUntilComplete(output, completion);
    if (!format.isJson()) {
      output.writeLine(completion.join());
      output.flushOutput();
    }
    if (firstRequestId != null && clientId == null) {
      System.err.println(
          "A repeat of this input is deduplicated only with --client-id " + pipeline.getClientId());
    }
    return 0;
  }

  /** A producer id keeps two concurrent runs from being merged if their generated ids collide. */
  private EntryExtension createExtension() {
    String key = requireNonNull(target).key;
    boolean mayCollide = clientId != null && firstRequestId == null;
    return EntryExtension.EMPTY
        .withKey(key == null ? null : key.getBytes(UTF_8))
        .withHeaders(headers.stream().map(Header::parseHeader).toList())
        .withProducerTimestampMs(getProducerTimestampMs())
        .withProducerId(mayCollide ? AutomaticRequestIds.chooseProducerId(new SecureRandom()) : 0);
  }

  private long getProducerTimestampMs() {
    if (producerTime == null) {
      return EntryExtension.NO_TIMESTAMP;
    }
    if (producerTime.isBefore(Instant.EPOCH)
        || producerTime.isAfter(Instant.ofEpochMilli(Long.MAX_VALUE))) {
      throw new UsageException(
          "--producer-timestamp %s is before 1970 or too large".formatted(producerTime));
    }
    return producerTime.toEpochMilli();
  }

  private LogName resolveLog(TopicLayout layout, Target target) {
    int logCount = layout.logCount();
    if (target.key != null) {
      return layout.selectLog(Destination.ofKey(topic, target.key));
    }
    if (target.logIndex < 0 || target.logIndex >= logCount) {
      throw new CommandException(
          "unknown log %d: topic '%s' has logs 0 to %d"
              .formatted(target.logIndex, topic, logCount - 1));
    }
    return new LogName(topic, target.logIndex);
  }

  /** A fixed default would make a client's second run collide with its first. */
  private long chooseFirstRequestId(ChainlogClient client, LogName log) {
    if (firstRequestId != null) {
      return firstRequestId;
    }
    return clientId == null
        ? 0
        : AutomaticRequestIds.chooseFirstId(
            awaitResult(client.getHighestRequestId(log, clientId)), new SecureRandom());
  }

  private static LineAppender.AcknowledgementPrinter createJsonPrinter(StandardOutput output) {
    var writer = new JsonLineWriter(output);
    return (clientId, result) ->
        writer.writeObject(
            json ->
                json.writeStringProperty("client_id", clientId)
                    .writeNumberProperty("request_id", result.requestId())
                    .writeStringProperty("request_id_text", Long.toString(result.requestId()))
                    .writeNumberProperty("log", result.logIndex())
                    .writeNumberProperty("offset", result.offset()));
  }
}

package io.chainlog.cli.data;

import static io.chainlog.launcher.ClientFutures.awaitResult;

import io.chainlog.cli.support.ChangeOptions;
import io.chainlog.cli.support.CommandException;
import io.chainlog.cli.support.ConnectionOptions;
import io.chainlog.cli.support.Converters;
import io.chainlog.cli.support.LogOptions;
import io.chainlog.cli.support.OutputOptions;
import io.chainlog.cli.support.TextTable;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.client.checkpoint.CheckpointId;
import io.chainlog.client.checkpoint.CheckpointRecord;
import io.chainlog.client.checkpoint.CheckpointStatus;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.launcher.LocalCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code chainlog checkpoint}. */
@Command(
    description =
        "List, show, set and delete readers' positions, which the topic 'checkpoints' stores.")
public final class CheckpointCommand {
  enum State {
    OK,
    /** Entries that the reader has not confirmed were trimmed. */
    OVERTAKEN,
    /** The log has replaced the entry that the reader confirmed last, or ends before it. */
    HISTORY_CHANGED,
    /** The checkpoint's newest value was given up. */
    LOST,
    /**
     * The reader is refused, because the log cannot compare the trimmed or lost entry that it
     * confirmed last.
     */
    UNVERIFIABLE
  }

  /** {@code offset} is the first one that the reader has not confirmed, or null if it has none. */
  record Checkpoint(
      String name,
      String topic,
      int log,
      @Nullable Long offset,
      long latestOffset,
      @Nullable Long lag,
      State state,
      long trimmedCount) {}

  @Command(name = "list", description = "List every saved checkpoint with its offset and lag.")
  void listCheckpoints(@Mixin ConnectionOptions connection, @Mixin OutputOptions output) {
    var store = new CheckpointStore(connection.connectClient());
    printCheckpoints(
        awaitResult(store.listStatuses()).entrySet().stream()
            .map(
                saved ->
                    createCheckpoint(saved.getKey().name(), saved.getKey().log(), saved.getValue()))
            .toList(),
        output);
  }

  @Command(name = "show", description = "Show a reader's offset and lag in each log of a topic.")
  void showCheckpoints(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--topic",
              paramLabel = "TOPIC",
              defaultValue = LocalCluster.DEFAULT_TOPIC,
              description = "Default: default.")
          String topic,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    ChainlogClient client = connection.connectClient();
    var store = new CheckpointStore(client);
    var queries =
        IntStream.range(0, awaitResult(client.getRoutes(topic)).size())
            .mapToObj(index -> fetchCheckpoint(store, name, new LogName(topic, index)))
            .toList();
    printCheckpoints(queries.stream().map(query -> awaitResult(query)).toList(), output);
  }

  @Command(
      name = "set",
      description = "Confirm that a reader has processed the entries below an offset.")
  void setCheckpoint(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin LogOptions logOptions,
      @Option(
              names = "--offset",
              paramLabel = "OFFSET",
              required = true,
              converter = Converters.NonNegative.class)
          long offset,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    ChainlogClient client = connection.connectClient();
    LogName log = logOptions.getLogName();
    long latestOffset = awaitResult(client.getLatestOffset(log));
    if (offset > latestOffset) {
      throw new CommandException(
          "offset %d is past the end of the log, %d".formatted(offset, latestOffset));
    }
    var store = new CheckpointStore(client);
    awaitResult(store.resetOffset(name, log, offset));
    printCheckpoints(List.of(awaitResult(fetchCheckpoint(store, name, log))), output);
  }

  @Command(name = "reset", description = "Move a reader to a time in every log of a topic.")
  void resetCheckpoints(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--topic",
              paramLabel = "TOPIC",
              defaultValue = LocalCluster.DEFAULT_TOPIC,
              description = "Default: default.")
          String topic,
      @Option(
              names = "--since",
              paramLabel = "TIME",
              required = true,
              description = "A time such as 2027-01-31T08:00:00Z, or an age such as 15m.")
          Instant time,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    ChainlogClient client = connection.connectClient();
    // All offsets come first, so a time that one log has trimmed changes no checkpoint.
    var offsets = new LinkedHashMap<LogName, Long>();
    int logCount = awaitResult(client.getRoutes(topic)).size();
    for (int index = 0; index < logCount; index++) {
      var log = new LogName(topic, index);
      offsets.put(log, awaitResult(client.findOffsetByTime(log, time.toEpochMilli())));
    }
    var store = new CheckpointStore(client);
    offsets.forEach((log, offset) -> awaitResult(store.resetOffset(name, log, offset)));
    printCheckpoints(
        offsets.keySet().stream()
            .map(log -> awaitResult(fetchCheckpoint(store, name, log)))
            .toList(),
        output);
  }

  @Command(
      name = "delete",
      description = "Delete a reader's checkpoints and the Kafka consumer group of its name.")
  void deleteCheckpoints(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--topic",
              paramLabel = "TOPIC",
              description = "Delete only the checkpoints in this topic.")
          @Nullable String topic,
      @Option(names = "--yes", description = "Apply the change. Without it, only show its effects.")
          boolean isConfirmed,
      @Mixin ConnectionOptions connection,
      @Mixin OutputOptions output) {
    var store = new CheckpointStore(connection.connectClient());
    Map<CheckpointId, Optional<CheckpointRecord>> records =
        awaitResult(
            store.listOptionalRecords(
                id -> id.name().equals(name) && (topic == null || id.log().topic().equals(topic)),
                /* includesMetadata= */ false));
    var effects = new ArrayList<String>();
    records.forEach(
        (id, record) ->
            effects.add(
                "checkpoint %s of log %s is deleted; its offset is %s"
                    .formatted(
                        name,
                        id.log(),
                        record.map(saved -> "" + saved.position().offset()).orElse("lost"))));
    if (topic == null) {
      effects.add("its checkpoints in deleted topics and its consumer group, if any, are deleted");
    }
    boolean exists = !records.isEmpty();
    if (isConfirmed && topic == null) {
      exists = awaitResult(store.deleteReader(name));
    } else if (isConfirmed) {
      records.keySet().forEach(id -> awaitResult(store.deleteCheckpoint(name, id.log())));
    }
    if (!exists && (isConfirmed || topic != null)) {
      throw new CommandException(
          "%s has no checkpoint%s".formatted(name, topic == null ? "" : " in topic " + topic));
    }
    ChangeOptions.printEffects(new AdminResponse.Result(isConfirmed, effects), output);
  }

  private static CompletableFuture<Checkpoint> fetchCheckpoint(
      CheckpointStore store, String name, LogName log) {
    return store.getStatus(name, log).thenApply(status -> createCheckpoint(name, log, status));
  }

  private static Checkpoint createCheckpoint(String name, LogName log, CheckpointStatus status) {
    Long offset = status.nextOffset().isPresent() ? status.nextOffset().getAsLong() : null;
    State state =
        offset != null && offset < status.range().startOffset() ? State.OVERTAKEN : State.OK;
    if (status.isLost()) {
      state = State.LOST;
    } else if (status.hasHistoryChanged()) {
      state = State.HISTORY_CHANGED;
    } else if (state == State.OK && status.isUnverifiable()) {
      state = State.UNVERIFIABLE;
    }
    return new Checkpoint(
        name,
        log.topic(),
        log.index(),
        offset,
        status.range().latestOffset(),
        status.isLost() ? null : status.getLag(),
        state,
        status.getTrimmedCount());
  }

  private static void printCheckpoints(List<Checkpoint> checkpoints, OutputOptions output) {
    var table = new TextTable("NAME", "LOG", "OFFSET", "LATEST", "LAG", "STATE");
    for (Checkpoint checkpoint : checkpoints) {
      table.addRow(
          checkpoint.name(),
          checkpoint.topic() + "/" + checkpoint.log(),
          Objects.toString(checkpoint.offset(), "none"),
          checkpoint.latestOffset(),
          Objects.toString(checkpoint.lag(), "unknown"),
          checkpoint.state() == State.OVERTAKEN
              ? "OVERTAKEN: %d unread entries trimmed".formatted(checkpoint.trimmedCount())
              : checkpoint.state());
    }
    output.printResults(checkpoints, table::formatLines);
  }
}

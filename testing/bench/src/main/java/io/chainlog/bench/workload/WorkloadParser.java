package io.chainlog.bench.workload;

import io.chainlog.bench.workload.Workload.Clients;
import io.chainlog.bench.workload.Workload.ClusterSize;
import io.chainlog.bench.workload.Workload.PayloadBytes;
import io.chainlog.bench.workload.Workload.Phase;
import io.chainlog.bench.workload.Workload.Preload;
import io.chainlog.bench.workload.Workload.Readers;
import io.chainlog.bench.workload.Workload.RequestIdOrder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Parses and validates workload files. */
public final class WorkloadParser {
  static final double MAX_SECONDS = 86_400;

  private static final int MAX_CLIENTS = 1_000_000;
  private static final int MAX_LOGS = 16_384;
  private static final int MAX_STREAMS = 30_000_000;
  private static final int MAX_PAYLOAD_BYTES = 1 << 20;
  private static final double MAX_RATE_PER_S = 10_000_000;
  private static final double MAX_SKEW = 10;

  /** A closed loop without {@code window} keeps about this much in flight over all clients. */
  private static final int CLOSED_LOOP_APPENDS = 32_768;

  private static final int CLOSED_LOOP_BYTES = 64 << 20;

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private WorkloadParser() {}

  /** Returns the content of a valid workload file in a normal form, with {@code seed} if given. */
  public static String readWorkloadJson(Path file, @Nullable Long seed) {
    try {
      byte[] content = Files.readAllBytes(file);
      JsonNode tree = parseTree(content);
      JsonFields.readObject("", tree, WorkloadParser::readRoot);
      return (seed == null ? tree : tree.asObject().put("seed", seed)).toString();
    } catch (NoSuchFileException exception) {
      throw new IllegalArgumentException("workload " + file + " does not exist", exception);
    } catch (IOException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "workload " + file + ": " + exception.getMessage(), exception);
    }
  }

  /** Throws {@link IllegalArgumentException} with the key and the value that are invalid. */
  public static Workload parseWorkload(String json) {
    return JsonFields.readObject(
        "", parseTree(json.getBytes(StandardCharsets.UTF_8)), WorkloadParser::readRoot);
  }

  private static JsonNode parseTree(byte[] json) {
    try {
      return MAPPER.readTree(json);
    } catch (JacksonException exception) {
      int line = exception.getLocation() == null ? 1 : exception.getLocation().getLineNr();
      throw new IllegalArgumentException(
          "invalid JSON at line %d: %s".formatted(line, exception.getOriginalMessage()), exception);
    }
  }

  private static Workload readRoot(JsonFields root) {
    String name = readName(root, "example");
    root.getString("description", "");
    long seed = root.getLong("seed", 1, Long.MIN_VALUE, Long.MAX_VALUE);
    ClusterSize cluster = root.readObject("cluster", WorkloadParser::readCluster);
    Clients clients = root.readObject("clients", fields -> readClients(fields, cluster));
    PayloadBytes payloadBytes = root.readObject("payload_bytes", WorkloadParser::readPayloadBytes);
    List<Phase> phases = readPhases(root, clients, payloadBytes);
    double durationS = phases.getLast().endNanos() / 1e9;
    Readers readers = root.readObject("readers", WorkloadParser::readReaders);
    long retentionBytes = root.getLong("retention_bytes", 0, 0, 1L << 42);
    root.require(
        "retention_bytes",
        retentionBytes == 0 || (readers.tailingPerLog() > 0 && readers.replaying() == 0),
        "0, or a tailing reader and no replaying one");
    return new Workload(
        name,
        seed,
        cluster,
        root.findNumber("copy_limit_mb_per_s", 0.001, 1_000_000),
        retentionBytes,
        root.getBoolean("allow_existing_entries", false),
        root.readObject("preload_bytes", WorkloadParser::readPreload),
        clients,
        payloadBytes,
        root.getNumber("log_skew", 0, 0, MAX_SKEW),
        readers,
        phases,
        new FaultParser(cluster, durationS).readFaults(root, seed),
        readProcessIds(root, "never_restarted", cluster),
        root.getNumber("drain_timeout_s", 30, 0, MAX_SECONDS));
  }

  private static String readName(JsonFields fields, String defaultName) {
    String name = fields.getString("name", defaultName);
    fields.require(
        "name", name.matches("\\P{Cntrl}{1,100}"), "1 to 100 characters without control codes");
    return name;
  }

  private static List<String> readProcessIds(JsonFields fields, String key, ClusterSize cluster) {
    var knownIds = new HashSet<String>();
    IntStream.range(0, cluster.nodes()).forEach(index -> knownIds.add("node-" + index));
    IntStream.range(0, cluster.controllers()).forEach(index -> knownIds.add("controller-" + index));
    IntStream.range(0, cluster.gateways()).forEach(index -> knownIds.add("gateway-" + index));
    List<String> ids = fields.getStrings(key, List.of());
    fields.require(
        key,
        knownIds.containsAll(ids),
        "ids of the cluster's processes, such as node-0 or controller-0");
    return ids;
  }

  private static ClusterSize readCluster(JsonFields fields) {
    int nodes = fields.getInt("nodes", 6, 1, 1000);
    return new ClusterSize(
        nodes,
        fields.getInt("controllers", 3, 1, 9),
        fields.getInt("logs", 64, 1, MAX_LOGS),
        fields.getInt("chain_length", 3, 1, nodes),
        fields.getBoolean("tls", false),
        fields.getBoolean("standbys", true),
        fields.getStrings("sites", List.of()),
        fields.getInt("gateways", 0, 0, 1024));
  }

  private static Preload readPreload(JsonFields fields) {
    return new Preload(
        fields.getLong("hottest", 0, 0, 1L << 42),
        fields.getLong("each", 0, 0, 1L << 42),
        fields.getInt("entry_bytes", 1024, 1, MAX_PAYLOAD_BYTES));
  }

  private static Clients readClients(JsonFields fields, ClusterSize cluster) {
    int count = fields.getInt("count", 1000, 1, MAX_CLIENTS);
    return new Clients(
        count,
        fields.getInt("ids_per_client", 1, 1, MAX_CLIENTS / count),
        fields.getInt("logs_per_client", 1, 1, Math.min(cluster.logs(), MAX_STREAMS / count)),
        fields.getNumber("skew", 0, 0, MAX_SKEW),
        fields.getEnum("request_ids", RequestIdOrder.SEQUENTIAL),
        fields.getNumber("duplicate_fraction", 0, 0, 1),
        fields.getNumber("reconnects_per_s", 0, 0, MAX_RATE_PER_S));
  }

  private static PayloadBytes readPayloadBytes(JsonFields fields) {
    int min = fields.getInt("min", 1024, 0, MAX_PAYLOAD_BYTES);
    return new PayloadBytes(min, fields.getInt("max", 1024, min, MAX_PAYLOAD_BYTES));
  }

  private static Readers readReaders(JsonFields fields) {
    return new Readers(
        fields.getInt("tailing_per_log", 3, 0, 1000),
        fields.getInt("stalled", 0, 0, 10_000),
        fields.getInt("replaying", 0, 0, 1000),
        fields.getNumber("latest_offset_per_s", 100, 0, MAX_RATE_PER_S),
        fields.getNumber("point_reads_per_s", 100, 0, MAX_RATE_PER_S));
  }

  private static List<Phase> readPhases(JsonFields root, Clients clients, PayloadBytes payload) {
    if (root.findValue("phases") == null) {
      long warmupEndNanos = Workload.convertToNanos(10);
      return List.of(
          new Phase("warmup", 0, warmupEndNanos, 50_000, 0, false),
          new Phase("peak", warmupEndNanos, Workload.convertToNanos(30), 400_000, 0, true));
    }
    int totalWindow = (int) Math.min(CLOSED_LOOP_APPENDS, CLOSED_LOOP_BYTES / payload.getMean());
    int defaultWindow = Math.clamp(totalWindow / clients.count(), 1, 1024);
    var phases = new ArrayList<Phase>();
    root.readObjects("phases", fields -> phases.add(readPhase(fields, phases, defaultWindow)));
    root.require("phases", !phases.isEmpty(), "at least one phase");
    return List.copyOf(phases);
  }

  private static Phase readPhase(JsonFields fields, List<Phase> earlier, int defaultWindow) {
    String name = readName(fields, "phase-" + earlier.size());
    long startNanos = earlier.isEmpty() ? 0 : earlier.getLast().endNanos();
    double durationS = fields.getRequiredNumber("duration_s", 0.001, MAX_SECONDS);
    JsonNode rate = fields.findValue("appends_per_s");
    boolean closedLoop = rate != null && rate.isString() && rate.stringValue().equals("max");
    fields.require(
        "appends_per_s", closedLoop || (rate != null && rate.isNumber()), "a number or \"max\"");
    return new Phase(
        name,
        startNanos,
        startNanos + Workload.convertToNanos(durationS),
        closedLoop ? 0 : fields.getRequiredNumber("appends_per_s", 0, MAX_RATE_PER_S),
        closedLoop ? fields.getInt("window", defaultWindow, 1, 1024) : 0,
        fields.getBoolean("measured", true));
  }
}

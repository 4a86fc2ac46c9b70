package io.chainlog.cli.admin;

import static io.chainlog.cli.support.TextTable.formatBytes;
import static java.util.stream.Collectors.joining;

import io.chainlog.cli.support.TextTable;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.admin.AdminChange;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.ControllerStatus;
import io.chainlog.cluster.admin.GatewayStatus;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.cluster.admin.SenderStatus;
import io.chainlog.cluster.admin.SiteStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/** The text form of {@code cluster status} and {@code cluster changes}. */
final class StatusText {
  private StatusText() {}

  static List<String> formatStatus(ClusterStatus status) {
    List<String> lines = new ArrayList<>(formatControllers(status.controllers()));
    lines.add("");
    if (!status.sites().isEmpty()) {
      lines.addAll(formatSites(status.sites()));
      lines.add("");
    }
    lines.addAll(formatNodes(status.nodes()));
    if (!status.gateways().isEmpty()) {
      lines.add("");
      lines.addAll(formatGateways(status.gateways()));
    }
    lines.addAll(List.of("", describeVersion(status.clusterVersion())));
    lines.add("");
    lines.addAll(formatLogs(status.logs()));
    if (!status.heaviestSenders().isEmpty()) {
      lines.add("");
      lines.addAll(formatSenders(status.heaviestSenders()));
    }
    status.warnings().forEach(warning -> lines.addAll(List.of("", "Warning: " + warning)));
    var logsByDiagnosis = new LinkedHashMap<String, List<LogStatus>>();
    for (LogStatus log : status.logs()) {
      logsByDiagnosis.computeIfAbsent(formatDiagnosis(log), _ -> new ArrayList<>()).add(log);
    }
    logsByDiagnosis.values().forEach(logs -> lines.addAll(describeLogs(logs)));
    lines.addAll(List.of("", summarizeHealth(status)));
    return lines;
  }

  /** Prints the diagnosis that {@code logs} share once, and then their copies. */
  private static List<String> describeLogs(List<LogStatus> logs) {
    var lines = new ArrayList<String>();
    LogStatus first = logs.getFirst();
    if (first.state() != LogStatus.State.WHOLE) {
      lines.addAll(List.of("", describeWait(first)));
      if (logs.size() > 1) {
        lines.add(
            logs.stream()
                .skip(1)
                .map(log -> log.topic() + "/" + log.log())
                .collect(joining(", ", "  The same applies to ", "")));
      }
    }
    for (LogStatus log : logs) {
      Stream.concat(log.members().stream(), log.otherReplicas().stream())
          .filter(replica -> replica.copy().remainingBytes() > 0)
          .forEach(replica -> lines.add(describeCopy(log, replica)));
    }
    return lines;
  }

  private static List<String> formatGateways(List<GatewayStatus> gateways) {
    var table = new TextTable("GATEWAY", "ADDRESS", "HTTP", "KAFKA", "VERSION");
    for (GatewayStatus gateway : gateways) {
      table.addRow(
          gateway.id(),
          gateway.address(),
          gateway.httpAddress(),
          gateway.kafkaAddress(),
          formatVersion(gateway.latestVersion()));
    }
    return table.formatLines();
  }

  private static String describeVersion(int clusterVersion) {
    return clusterVersion >= ClusterVersion.LATEST
        ? "Cluster version %d.".formatted(clusterVersion)
        : "Cluster version %d. Once every process supports %d, run: chainlog cluster finalize-upgrade"
            .formatted(clusterVersion, ClusterVersion.LATEST);
  }

  private static String formatVersion(int latestVersion) {
    return latestVersion == 0 ? "unknown" : Integer.toString(latestVersion);
  }

  private static String summarizeHealth(ClusterStatus status) {
    if (!status.whole()) {
      return "Degraded: not every chain is whole.";
    }
    return status.warnings().isEmpty()
        ? "Healthy: every chain is whole, and there is no warning."
        : "Degraded: every chain is whole, but see the warnings above.";
  }

  static String describeWait(LogStatus log) {
    return "%s/%d is %s".formatted(log.topic(), log.log(), formatDiagnosis(log));
  }

  private static String formatDiagnosis(LogStatus log) {
    return "%s: %s%s"
        .formatted(
            log.state(),
            log.waitReason(),
            log.resolution().isEmpty() ? "" : "; to resolve: " + log.resolution());
  }

  static List<String> formatChanges(List<Reconfiguration> changes) {
    var table = new TextTable("TIME", "LOG", "EPOCH", "KIND", "MEMBERS", "REASON");
    for (Reconfiguration change : changes) {
      table.addRow(
          Instant.ofEpochMilli(change.timeMs()),
          change.topic() + "/" + change.log(),
          change.epoch(),
          change.kind(),
          String.join(" > ", change.members()),
          change.reason());
    }
    return table.formatLines();
  }

  static List<String> formatHistory(List<AdminChange> changes) {
    var table = new TextTable("REVISION", "TIME", "CREDENTIAL", "REQUEST");
    for (AdminChange change : changes) {
      table.addRow(
          change.revision(),
          Instant.ofEpochMilli(change.timeMs()),
          change.credentialId().isEmpty() ? "none" : change.credentialId(),
          change.request());
    }
    return table.formatLines();
  }

  private static List<String> formatControllers(List<ControllerStatus> controllers) {
    var table = new TextTable("CONTROLLER", "ADDRESS", "ROLE", "VERSION", "SITE");
    for (ControllerStatus controller : controllers) {
      table.addRow(
          controller.id(),
          controller.address(),
          controller.leader() ? "leader" : controller.up() ? "follower" : "down",
          formatVersion(controller.latestVersion()),
          controller.site());
    }
    return table.formatLines();
  }

  private static List<String> formatSites(List<SiteStatus> sites) {
    var table = new TextTable("SITE", "STATE", "NODES UP", "HEADS");
    for (SiteStatus site : sites) {
      table.addRow(
          site.name(),
          site.down() ? "DOWN" : "UP",
          site.upNodeCount() + " of " + site.nodeCount(),
          site.headCount());
    }
    return table.formatLines();
  }

  private static String formatUtilization(NodeUtilization utilization) {
    return utilization.coreCount() == 0
        ? ""
        : "%d%% of %d".formatted(utilization.computePercent(), utilization.coreCount());
  }

  private static List<String> formatNodes(List<NodeStatus> nodes) {
    var table =
        new TextTable(
            "NODE",
            "ADDRESS",
            "STATE",
            "VERSION",
            "REPLICAS",
            "HEADS",
            "STORED",
            "FREE",
            "CPU",
            "RACK",
            "SITE");
    for (NodeStatus node : nodes) {
      table.addRow(
          node.id(),
          node.address(),
          node.state(),
          formatVersion(node.latestVersion()),
          node.replicaCount(),
          node.headCount(),
          formatBytes(node.storedBytes()),
          node.diskFull() ? "disk full" : formatBytes(node.freeDiskBytes()),
          formatUtilization(node.utilization()),
          node.rack(),
          node.site());
    }
    return table.formatLines();
  }

  private static List<String> formatLogs(List<LogStatus> logs) {
    var table =
        new TextTable("LOG", "STATE", "EPOCH", "COMMIT", "APPENDS/S", "STORED", "HEAD > TAIL");
    for (LogStatus log : logs) {
      table.addRow(
          log.topic() + "/" + log.log(),
          log.state(),
          log.epoch(),
          log.commitOffset(),
          log.appendsPerSecond(),
          isSizeUnknown(log) ? "unknown" : formatBytes(log.storedBytes()),
          log.members().stream().map(StatusText::formatMember).collect(joining(" > ")));
    }
    return table.formatLines();
  }

  private static List<String> formatSenders(List<SenderStatus> senders) {
    var table = new TextTable("HEAVY SENDER", "CREDENTIAL", "LOG", "RATE", "THROTTLED");
    for (SenderStatus sender : senders) {
      table.addRow(
          sender.clientId(),
          sender.credentialId().isEmpty() ? "none" : sender.credentialId(),
          sender.topic() + "/" + sender.log(),
          formatBytes(sender.bytesPerSecond()) + "/s",
          sender.throttled() ? "yes" : "no");
    }
    return table.formatLines();
  }

  private static String formatMember(LogStatus.Replica member) {
    return member.state() == LogStatus.ReplicaState.SERVING
        ? member.node()
        : member.node() + " (" + member.state() + ")";
  }

  private static String describeCopy(LogStatus log, LogStatus.Replica replica) {
    CopyProgress copy = replica.copy();
    return "  %s copies %s/%d: %s left at %s/s, live rate %s/s, time left %s%s"
        .formatted(
            replica.node(),
            log.topic(),
            log.log(),
            formatBytes(copy.remainingBytes()),
            formatBytes(copy.bytesPerSecond()),
            formatBytes(log.appendBytesPerSecond()),
            replica.copyTimeLeftMs() < 0
                ? "unknown"
                : Math.ceilDiv(replica.copyTimeLeftMs(), 1000) + " s",
            copy.blocker() == CopyProgress.Blocker.NONE
                ? ""
                : ", limited by " + copy.blocker().getDescription());
  }

  /** Only reports of running members give a log's size. */
  private static boolean isSizeUnknown(LogStatus log) {
    return log.storedBytes() == 0
        && log.state() == LogStatus.State.WAITING
        && log.members().stream().allMatch(member -> member.state() == LogStatus.ReplicaState.DOWN);
  }
}

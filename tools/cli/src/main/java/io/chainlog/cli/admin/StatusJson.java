package io.chainlog.cli.admin;

import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of {@code cluster status}. */
final class StatusJson {
  private StatusJson() {}

  /** Adds {@code pid} and {@code data_dir} to each process of a local cluster. */
  static JsonNode createJson(ClusterStatus status, Optional<LocalCluster> localCluster) {
    JsonNode json = JsonMapper.shared().readTree(AdminJson.encodeJson(status));
    localCluster.ifPresent(
        cluster -> {
          addProcesses(json.get("nodes"), cluster.getNodes());
          addProcesses(json.get("controllers"), cluster.getControllers());
          addProcesses(json.path("gateways"), cluster.getGateways());
          json.path("gateways").forEach(gateway -> ((ObjectNode) gateway).remove("data_dir"));
        });
    return json;
  }

  private static void addProcesses(JsonNode members, List<LocalProcess> processes) {
    for (JsonNode member : members) {
      String id = member.get("id").asString();
      processes.stream()
          .filter(process -> process.getId().equals(id))
          .forEach(process -> addProcess((ObjectNode) member, process));
    }
  }

  private static void addProcess(ObjectNode member, LocalProcess process) {
    process.findPid().ifPresentOrElse(pid -> member.put("pid", pid), () -> member.putNull("pid"));
    member.put("data_dir", process.getDataDirectory().toString());
  }
}

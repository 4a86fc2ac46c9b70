package io.chainlog.bench.fault;

import io.chainlog.bench.system.ObservedTopic;
import io.chainlog.bench.system.TargetProcess;
import io.chainlog.bench.workload.FaultTarget;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Turns selectors into running processes, by the controller's current view. */
final class TargetResolver {
  private final List<TargetProcess> processes;
  private final ObservedTopic state;
  private final RandomGenerator random;
  private final Set<TargetProcess> chosen = new LinkedHashSet<>();

  private TargetResolver(List<TargetProcess> running, ObservedTopic state, RandomGenerator random) {
    this.processes = running;
    this.state = state;
    this.random = random;
  }

  /** Returns no process unless every selector resolves. */
  static List<TargetProcess> resolveTargets(
      List<FaultTarget> targets,
      List<TargetProcess> processes,
      ObservedTopic state,
      RandomGenerator random) {
    var resolver =
        new TargetResolver(
            processes.stream().filter(process -> process.findPid().isPresent()).toList(),
            state,
            random);
    long controllerCount = processes.stream().filter(TargetProcess::isController).count();
    for (FaultTarget target : targets) {
      List<TargetProcess> found = resolver.resolveTarget(target, controllerCount / 2 + 1);
      if (found.isEmpty()) {
        return List.of();
      }
      resolver.chosen.addAll(found);
    }
    return List.copyOf(resolver.chosen);
  }

  /** Replaces each of {@code exemptIds} by another running process of its role, if one is left. */
  static List<TargetProcess> replaceTargets(
      List<TargetProcess> targets, List<String> exemptIds, List<TargetProcess> processes) {
    var result = new LinkedHashSet<>(targets);
    for (TargetProcess target : targets) {
      if (exemptIds.contains(target.getId())) {
        result.remove(target);
        processes.stream()
            .filter(
                other ->
                    other.isController() == target.isController()
                        && other.isGateway() == target.isGateway()
                        && other.findPid().isPresent())
            .filter(other -> !exemptIds.contains(other.getId()) && !result.contains(other))
            .findFirst()
            .ifPresent(result::add);
      }
    }
    return List.copyOf(result);
  }

  private List<TargetProcess> resolveTarget(FaultTarget target, long majorityCount) {
    ObservedTopic.Chain chain =
        state
            .chains()
            .get(
                target.log() == FaultTarget.RANDOM_LOG
                    ? random.nextInt(state.chains().size())
                    : target.log());
    List<String> members = chain.members();
    int size = members.size();
    return switch (target.kind()) {
      case HEAD -> findProcesses(members.subList(0, Math.min(1, size)));
      case MIDDLE -> size < 3 ? List.of() : findProcesses(List.of(members.get(size / 2)));
      case TAIL -> findProcesses(members.subList(Math.max(0, size - 1), size));
      case SYNCING -> drawProcess(findProcesses(chain.syncingMembers()));
      case CHAIN -> findProcesses(members);
      case NODE_RANDOM ->
          drawProcess(
              findProcesses(
                  state.chains().stream().flatMap(item -> item.members().stream()).toList()));
      case NODE_ALL -> processes.stream().filter(TargetProcess::isNode).toList();
      case GATEWAY_RANDOM -> drawProcess(listGateways());
      case GATEWAY_ALL -> listGateways();
      case CONTROLLER_LEADER -> findProcesses(List.of(state.leaderId()));
      case CONTROLLER_FOLLOWER -> drawProcess(listFollowers());
      case CONTROLLER_MAJORITY -> {
        List<TargetProcess> controllers = listControllers();
        yield controllers.size() < majorityCount
            ? List.of()
            : controllers.subList(0, (int) majorityCount);
      }
      case CONTROLLER_ALL -> listControllers();
      case SITE -> listSite(target.getSite());
      case SITE_OF_LEADER ->
          findProcesses(List.of(state.leaderId())).stream()
              .flatMap(leader -> listSite(leader.getSite()).stream())
              .toList();
    };
  }

  private List<TargetProcess> listGateways() {
    return processes.stream().filter(TargetProcess::isGateway).toList();
  }

  private List<TargetProcess> listSite(String site) {
    return processes.stream().filter(process -> process.getSite().equals(site)).toList();
  }

  /** The leader comes first. */
  private List<TargetProcess> listControllers() {
    return Stream.concat(
            findProcesses(List.of(state.leaderId())).stream(), listFollowers().stream())
        .toList();
  }

  private List<TargetProcess> listFollowers() {
    return processes.stream()
        .filter(process -> process.isController() && !process.getId().equals(state.leaderId()))
        .toList();
  }

  private List<TargetProcess> findProcesses(List<String> ids) {
    return processes.stream().filter(process -> ids.contains(process.getId())).toList();
  }

  /** Draws one that no earlier selector of the same fault has chosen. */
  private List<TargetProcess> drawProcess(List<TargetProcess> candidates) {
    List<TargetProcess> unused =
        candidates.stream().filter(item -> !chosen.contains(item)).toList();
    return unused.isEmpty() ? unused : List.of(unused.get(random.nextInt(unused.size())));
  }
}

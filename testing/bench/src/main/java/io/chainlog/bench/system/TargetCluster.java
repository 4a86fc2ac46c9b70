package io.chainlog.bench.system;

import java.util.List;

/** A running cluster with the topic of a run. */
public interface TargetCluster extends AutoCloseable {
  /** Names the system and its durability settings, for the report. */
  String describeSystem();

  Endpoint getEndpoint();

  /** Returns the processes that the run started, which is none for a remote cluster. */
  List<TargetProcess> getProcesses();

  /** Returns the CPU time that the gateways of a remote cluster have used, or 0. */
  default double fetchRemoteGatewayCpuS() {
    return 0;
  }

  /** Blocks for a bounded time, and throws if no controller answers. */
  ObservedTopic fetchState();

  /** Kills the processes that the run started. */
  @Override
  void close();
}

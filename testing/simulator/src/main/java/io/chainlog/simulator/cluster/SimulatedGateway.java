package io.chainlog.simulator.cluster;

import io.chainlog.gateway.GatewayCounts;
import io.chainlog.simulator.runtime.SimulatedProcess;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A machine that runs a gateway. */
public final class SimulatedGateway {
  private final SimulatedCluster cluster;
  private final String name;
  private @Nullable GatewayProcess process;
  private boolean isPowered = true;

  SimulatedGateway(SimulatedCluster cluster, String name) {
    this.cluster = cluster;
    this.name = name;
  }

  public String getName() {
    return name;
  }

  /** Returns the label that it registers. */
  public String getSiteLabel() {
    List<String> sites = cluster.getSites();
    return sites.isEmpty() ? "" : sites.get(cluster.getGateways().indexOf(this) % sites.size());
  }

  public boolean isPowered() {
    return isPowered;
  }

  public @Nullable GatewayProcess findProcess() {
    return process;
  }

  public @Nullable SimulatedProcess findRuntime() {
    return process == null ? null : process.getRuntime();
  }

  public GatewayCounts getCounts() {
    return Objects.requireNonNull(process).getCore().getCounts();
  }

  /** Returns whether the running process has itself and {@code gatewayCount} in its table. */
  public boolean isListedAmong(int gatewayCount) {
    return process != null
        && process.getFollower().isListed()
        && process.getCore().getTable().getGateways().size() == gatewayCount;
  }

  /** Starts a process unless one runs. */
  public void startProcess() {
    if (process == null) {
      writeTrace("start");
      isPowered = true;
      process = new GatewayProcess(cluster, this);
    }
  }

  public void crashProcess() {
    killProcess("crash", /* closesSockets= */ true);
  }

  public void losePower() {
    killProcess("power loss", /* closesSockets= */ false);
    isPowered = false;
  }

  /** Moves the devices away, and exits a second later. */
  public void stopGracefully() {
    GatewayProcess stopping = process;
    if (stopping != null) {
      writeTrace("graceful stop");
      stopping.beginStop(this::crashProcess);
    }
  }

  public void pauseProcess() {
    if (process != null) {
      writeTrace("pause");
      process.getRuntime().pauseProcess();
    }
  }

  public void resumeProcess() {
    if (process != null) {
      process.getRuntime().resumeProcess();
    }
  }

  private void killProcess(String fault, boolean closesSockets) {
    if (process != null) {
      writeTrace(fault);
      process.getRuntime().killProcess(closesSockets);
      process = null;
    }
  }

  private void writeTrace(String event) {
    cluster.getLoop().writeTrace(() -> "FAULT " + name + " " + event);
  }

  @Override
  public String toString() {
    return name;
  }
}

package io.chainlog.simulator.cluster;

import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.Request;
import io.chainlog.simulator.runtime.SimulatedProcess;

/** Runs every input as it arrives, which takes the fewest events. */
final class InstantThreads implements NodeThreads, NodeThreads.ClientSocket {
  private final SimulatedProcess runtime;

  InstantThreads(SimulatedProcess runtime, Runnable flushOutput) {
    this.runtime = runtime;
    runtime.setFlushHandler(flushOutput);
  }

  @Override
  public ClientSocket acceptConnection() {
    return this;
  }

  @Override
  public void submitTask(Runnable task) {
    runtime.deliverInput(task);
  }

  @Override
  public void receivePeerMessage(PeerMessage message, Runnable handler) {
    submitTask(handler);
  }

  @Override
  public void submitThroughClientThreads(Runnable task) {
    runtime.schedule(0, task);
  }

  @Override
  public void submitEcho(Runnable task) {
    submitTask(task);
  }

  @Override
  public void recordPeerWrite(Object peerSocket) {}

  @Override
  public long getBusyNanos() {
    return 0;
  }

  @Override
  public NodeUtilization getUtilization() {
    return NodeUtilization.UNKNOWN;
  }

  @Override
  public void startCompetingThread() {
    throw new IllegalStateException("a competing thread needs a CostModel");
  }

  @Override
  public void receiveRequest(Request request, Runnable handler) {
    submitTask(handler);
  }

  @Override
  public void receiveClose(Runnable handler) {
    submitTask(handler);
  }

  @Override
  public void writeResponse(Runnable transmission) {
    transmission.run();
  }

  @Override
  public long getMonotonicNanos() {
    return runtime.getMonotonicNanos();
  }

  @Override
  public long getWallClockMillis() {
    return runtime.getWallClockMillis();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    runtime.schedule(delayNanos, task);
  }
}

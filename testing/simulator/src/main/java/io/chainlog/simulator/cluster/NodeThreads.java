package io.chainlog.simulator.cluster;

import io.chainlog.cluster.NodeUtilization;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Scheduler;
import io.chainlog.simulator.runtime.StolenTime;

/** Decides when the work of a node process runs. Its timers are those of the core thread. */
interface NodeThreads extends Scheduler {
  /** The node's end of a client connection. */
  interface ClientSocket {
    /** Runs {@code handler} on the core thread, after those of the socket's earlier requests. */
    void receiveRequest(Request request, Runnable handler);

    /** Like {@link #receiveRequest}, for the end of the stream. */
    void receiveClose(Runnable handler);

    /** Runs {@code transmission} when the response has been written. */
    void writeResponse(Runnable transmission);
  }

  ClientSocket acceptConnection();

  void submitTask(Runnable task);

  void receivePeerMessage(PeerMessage message, Runnable handler);

  /** Runs {@code task} on the core thread after it has passed the queues of client requests. */
  void submitThroughClientThreads(Runnable task);

  /** Runs {@code task} on the thread that returns echoes. */
  void submitEcho(Runnable task);

  /** Accounts for a message that the present flush writes to {@code peerSocket}. */
  void recordPeerWrite(Object peerSocket);

  /** Returns the processor time that the process has used. */
  long getBusyNanos();

  NodeUtilization getUtilization();

  /** Starts a thread of another program, which keeps one core busy. */
  void startCompetingThread();

  /** Has no effect on threads whose work takes no processor time. */
  default void setStolenTime(StolenTime stolenTime) {}
}

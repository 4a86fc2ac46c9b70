package io.chainlog.cluster.control;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * One end of a connection on which a poll omits the reports that equal those of the previous poll,
 * so that idle logs cost no encoding. The connection must deliver every poll, in order.
 */
public final class PollDeltas {
  private List<ReplicaReport> previousReports = List.of();

  /** Returns a delta, or a whole poll if the node's list of replicas has changed. */
  public ControlMessage.PollRequest createRequest(Poll poll) {
    List<ReplicaReport> baseReports = previousReports;
    previousReports = poll.replicas();
    if (baseReports.size() != poll.replicas().size()) {
      return new ControlMessage.PollRequest(poll);
    }
    var changedReports = new ArrayList<ReplicaReport>();
    for (int index = 0; index < baseReports.size(); index++) {
      ReplicaReport report = poll.replicas().get(index);
      if (report.logId() != baseReports.get(index).logId()) {
        return new ControlMessage.PollRequest(poll);
      } else if (!report.equals(baseReports.get(index))) {
        changedReports.add(report);
      }
    }
    return new ControlMessage.PollRequest(
        poll.withReports(poll.suspicions(), changedReports), true);
  }

  /** Replaces a delta with the whole poll, or throws {@link MalformedDataException}. */
  public ControlMessage restoreMessage(ControlMessage message) {
    return message instanceof ControlMessage.PollRequest request
        ? new ControlMessage.PollRequest(restorePoll(request))
        : message;
  }

  Poll restorePoll(ControlMessage.PollRequest request) {
    Poll poll = request.poll();
    previousReports = request.delta() ? mergeReports(poll.replicas()) : poll.replicas();
    return poll.withReports(poll.suspicions(), previousReports);
  }

  private List<ReplicaReport> mergeReports(List<ReplicaReport> changedReports) {
    var reports = new ArrayList<ReplicaReport>(previousReports.size());
    int changedIndex = 0;
    for (ReplicaReport previous : previousReports) {
      boolean hasChanged =
          changedIndex < changedReports.size()
              && changedReports.get(changedIndex).logId() == previous.logId();
      reports.add(hasChanged ? changedReports.get(changedIndex++) : previous);
    }
    if (changedIndex < changedReports.size()) {
      throw new MalformedDataException(
          "poll delta has logId=%d, which the previous poll lacks"
              .formatted(changedReports.get(changedIndex).logId()));
    }
    return List.copyOf(reports);
  }
}

package io.chainlog.bench.report;

import io.chainlog.bench.history.AppendHistory;
import io.chainlog.bench.history.LongList;
import io.chainlog.bench.workload.Workload;
import java.util.List;

/** Derives the append measurements from histories after a run, so that the run does not pay. */
public final class AppendStatistics {
  private final Workload workload;
  private final List<FaultOutcome> faults;

  public AppendStatistics(Workload workload, List<FaultOutcome> faults) {
    this.workload = workload;
    this.faults = faults;
  }

  public Measurements measureAppends(AppendHistory appends) {
    var measurements = new Measurements();
    for (int index = 0; index < appends.size(); index++) {
      if (appends.getIntendedNanos(index) != AppendHistory.UNTIMED) {
        measureAppend(appends, index, measurements);
      }
    }
    return measurements;
  }

  /** {@code samples} holds pairs of a time and the resends since the previous sample. */
  public Measurements measureResends(LongList samples) {
    var measurements = new Measurements();
    for (int index = 0; index < samples.size(); index += 2) {
      long timeNanos = samples.get(index);
      long resendCount = samples.get(index + 1);
      measurements.getPhase(workload.findPhaseIndex(timeNanos)).resendCount += resendCount;
      measurements.getSecond(timeNanos).resendCount += resendCount;
      for (FaultOutcome fault : faults) {
        if (fault.containsTime(timeNanos)) {
          measurements.getFault(fault.faultIndex()).resendCount += resendCount;
        }
      }
    }
    return measurements;
  }

  private void measureAppend(AppendHistory appends, int index, Measurements measurements) {
    long intendedNanos = appends.getIntendedNanos(index);
    long resultNanos = appends.getResultNanos(index);
    long latencyNanos = resultNanos - intendedNanos;
    int log = appends.getLog(index);
    int phaseIndex = workload.findPhaseIndex(intendedNanos);
    Interval phase = measurements.getPhase(phaseIndex);
    Interval second = measurements.getSecond(intendedNanos);
    phase.appends.recordNanos(latencyNanos);
    second.appends.recordNanos(latencyNanos);
    measurements.longWaits.recordAppend(log, intendedNanos, latencyNanos);
    measurements.getLogAppends(phaseIndex, log).recordNanos(latencyNanos);
    measurements.addLogAppendCount(phaseIndex, log, 1);
    if (!appends.isAcknowledged(index)) {
      phase.unacknowledgedCount++;
      second.unacknowledgedCount++;
    } else {
      measurements.getSecond(resultNanos).acknowledgedCount++;
      if (resultNanos < workload.getDurationNanos()) {
        measurements.getPhase(workload.findPhaseIndex(resultNanos)).acknowledgedCount++;
      }
    }
    for (FaultOutcome fault : faults) {
      if (fault.containsTime(intendedNanos)) {
        measurements.getFault(fault.faultIndex()).appends.recordNanos(latencyNanos);
        if ((fault.affectedLogs().isEmpty() || fault.affectedLogs().contains(log))
            && !fault.isDelayedByNextFault(intendedNanos, resultNanos)) {
          measurements.getAffectedAppends(fault.faultIndex()).recordNanos(latencyNanos);
          if (log == 0) {
            measurements.getBusiestLogAppends(fault.faultIndex()).recordNanos(latencyNanos);
          }
        }
      }
    }
  }
}

package io.chainlog.bench.generator;

import io.chainlog.bench.system.Driver;
import java.util.ArrayDeque;

/** One client of the workload. */
final class LoadClient {
  final int index;
  final int[] logs;
  final Driver.Appender appender;

  /** History indexes of the appends that are due and wait for room in the client's window. */
  final ArrayDeque<Integer> backlog = new ArrayDeque<>(0);

  long nextSequence;
  int inFlightCount;

  LoadClient(int index, int[] logs, Driver.Appender appender) {
    this.index = index;
    this.logs = logs;
    this.appender = appender;
  }

  int getOutstandingCount() {
    return inFlightCount + backlog.size();
  }
}

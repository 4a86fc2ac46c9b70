package io.chainlog.bench.generator;

import io.chainlog.bench.system.Driver;
import java.util.ArrayDeque;

/** One client of the workload. */
final class LoadClient {
  final int index;
  final int[] logs;
  final int idCount;
  final Driver.Appender appender;

  /** History indexes of the appends that are due and wait for room in the client's window. */
  final ArrayDeque<Integer> backlog = new ArrayDeque<>(0);

  /** The ids take turns, so this also selects the id and its sequence number. */
  long submittedCount;

  int inFlightCount;

  LoadClient(int index, int[] logs, int idCount, Driver.Appender appender) {
    this.index = index;
    this.logs = logs;
    this.idCount = idCount;
    this.appender = appender;
  }

  int getOutstandingCount() {
    return inFlightCount + backlog.size();
  }
}

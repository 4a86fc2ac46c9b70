package io.chainlog.replication.ingress;

import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ChainTable;
import io.chainlog.replication.LogAppender;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.replication.RequestRefuser;
import io.chainlog.replication.append.AppendBudget;
import io.chainlog.replication.health.PeerHealthMonitor;
import io.chainlog.storage.LogStore;

/** The collaborators of one replica's {@link IngressService}. */
public record IngressServices(
    LogStore log,
    LogAppender appender,
    RequestRefuser refuser,
    PeerMessenger messenger,
    Scheduler scheduler,
    ChainTable table,
    PeerHealthMonitor health,
    AppendBudget appendBudget,
    IngressPolicy policy,
    Runnable flushRequester) {
  long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }
}

package io.chainlog.replication.append;

import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ClusterClock;
import io.chainlog.replication.LogAppender;
import io.chainlog.replication.LogBounds;
import io.chainlog.replication.RequestRefuser;
import io.chainlog.replication.dedup.RequestIdExchange;
import io.chainlog.replication.health.PeerHealthMonitor;
import io.chainlog.replication.metrics.NodeLatencies;
import io.chainlog.replication.quota.QuotaEnforcer;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.NodeStore;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** The collaborators of one replica's appends. */
public record AppendServices(
    LogStore log,
    LogBounds bounds,
    LogAppender appender,
    RequestRefuser refuser,
    Scheduler scheduler,
    NodeStore store,
    ClusterClock clock,
    PeerHealthMonitor health,
    AppendBudget appendBudget,
    SealPacer sealPacer,
    QuotaEnforcer quotas,
    NodeLatencies latencies,
    RequestIdExchange requestIds,
    BooleanSupplier majorityContact,
    LongSupplier tableConfirmationNanos,
    Runnable flushRequester) {}

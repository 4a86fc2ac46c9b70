package io.chainlog.replication.read;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.memory.ByteBudget;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ClusterClock;
import io.chainlog.replication.RequestRefuser;
import io.chainlog.replication.SubscriptionLimit;
import io.chainlog.replication.copy.BulkPacer;
import io.chainlog.replication.copy.ReadThroughLog;
import io.chainlog.replication.dedup.RequestIdExchange;
import io.chainlog.replication.metrics.NodeLatencies;
import io.chainlog.replication.schedule.WorkScheduler;
import io.chainlog.storage.LogStore;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The collaborators of one replica's reads and subscriptions. */
public record ReadServices(
    LogStore log,
    ReadThroughLog readThroughLog,
    RequestRefuser refuser,
    Scheduler scheduler,
    ClusterClock clock,
    WorkScheduler workScheduler,
    BulkPacer bulkPacer,
    NodeLatencies latencies,
    RequestIdExchange requestIds,
    Supplier<List<OffsetRange>> acceptedLosses,
    LongSupplier tableConfirmationNanos,
    ByteBudget readAheadBudget,
    SubscriptionLimit subscriptionLimit,
    Runnable flushRequester) {}

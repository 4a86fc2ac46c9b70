package io.chainlog.replication.read;

import io.chainlog.cluster.memory.MemoryPool;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ClusterClock;
import io.chainlog.replication.LogArchive;
import io.chainlog.replication.LogBounds;
import io.chainlog.replication.RequestRefuser;
import io.chainlog.replication.SubscriptionLimit;
import io.chainlog.replication.copy.BulkPacer;
import io.chainlog.replication.copy.ReadThroughLog;
import io.chainlog.replication.dedup.RequestIdExchange;
import io.chainlog.replication.metrics.NodeLatencies;
import io.chainlog.replication.schedule.WorkScheduler;
import io.chainlog.storage.LogStore;
import java.util.function.LongSupplier;

/** The collaborators of one replica's reads and subscriptions. */
public record ReadServices(
    LogStore log,
    LogBounds bounds,
    ReadThroughLog readThroughLog,
    LogArchive archive,
    RequestRefuser refuser,
    Scheduler scheduler,
    ClusterClock clock,
    WorkScheduler workScheduler,
    BulkPacer bulkPacer,
    NodeLatencies latencies,
    RequestIdExchange requestIds,
    LongSupplier tableConfirmationNanos,
    MemoryPool readAheadBudget,
    SubscriptionLimit subscriptionLimit,
    Runnable flushRequester) {}

package io.chainlog.replication.read;

import io.chainlog.cluster.memory.ByteBudget;
import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ClusterClock;
import io.chainlog.replication.RequestRefuser;
import io.chainlog.replication.copy.BulkPacer;
import io.chainlog.replication.dedup.RequestIdExchange;
import io.chainlog.replication.metrics.NodeLatencies;
import io.chainlog.replication.schedule.WorkScheduler;
import io.chainlog.storage.LogStore;

/** The collaborators of one replica's reads and subscriptions. */
public record ReadServices(
    LogStore log,
    RequestRefuser refuser,
    Scheduler scheduler,
    ClusterClock clock,
    WorkScheduler workScheduler,
    BulkPacer bulkPacer,
    NodeLatencies latencies,
    RequestIdExchange requestIds,
    ByteBudget readAheadBudget,
    Runnable flushRequester) {}

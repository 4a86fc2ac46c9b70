package io.chainlog.replication.chain;

import io.chainlog.protocol.Scheduler;
import io.chainlog.replication.ClusterClock;
import io.chainlog.replication.LogAppender;
import io.chainlog.replication.LogBounds;
import io.chainlog.replication.MemoryLimits;
import io.chainlog.replication.PeerMessenger;
import io.chainlog.replication.destruction.DataDestroyer;
import io.chainlog.replication.health.DiskBacklog;
import io.chainlog.replication.health.PeerHealthMonitor;
import io.chainlog.replication.schedule.FollowerBudget;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.NodeStore;
import java.util.function.BooleanSupplier;

/** The collaborators of one replica's roles and streams. */
public record ChainServices(
    LogStore log,
    LogBounds bounds,
    LogAppender appender,
    PeerMessenger messenger,
    Scheduler scheduler,
    ClusterClock clock,
    NodeStore store,
    PeerHealthMonitor health,
    DataDestroyer destroyer,
    FollowerBudget followerBudget,
    DiskBacklog diskBacklog,
    BooleanSupplier yieldsDisk,
    MemoryLimits memoryLimits,
    HeadTerm headTerm,
    SharedLeases sharedLeases,
    Runnable flushRequester,
    Runnable pollRequester) {}

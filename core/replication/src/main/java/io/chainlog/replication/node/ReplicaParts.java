package io.chainlog.replication.node;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.replication.LogAppender;
import io.chainlog.replication.LogArchive;
import io.chainlog.replication.LogBounds;
import io.chainlog.replication.RequestRefuser;
import io.chainlog.replication.append.AppendPipeline;
import io.chainlog.replication.append.AppendServices;
import io.chainlog.replication.chain.ChainServices;
import io.chainlog.replication.chain.HeadTerm;
import io.chainlog.replication.chain.LearnerRole;
import io.chainlog.replication.chain.LeaseGrants;
import io.chainlog.replication.chain.MemberRole;
import io.chainlog.replication.chain.ReferenceRole;
import io.chainlog.replication.copy.CopyServices;
import io.chainlog.replication.copy.CopySource;
import io.chainlog.replication.copy.RangeCopier;
import io.chainlog.replication.copy.TrimBoundaryCopier;
import io.chainlog.replication.dedup.RequestIdExchange;
import io.chainlog.replication.quota.QuotaEnforcer;
import io.chainlog.replication.read.ReadService;
import io.chainlog.replication.read.ReadServices;
import io.chainlog.storage.LogStore;

/** Creates the parts of one {@link Replica}, each with the collaborators that it uses. */
final class ReplicaParts {
  private final NodeComponents node;
  private final LogStore log;
  private final LogBounds bounds;
  private final LogArchive archive;
  private final Runnable flushRequester;
  private final LogAppender appender;
  private final RequestRefuser refuser;
  private final TableHolderDirectory holders;
  private final RequestIdExchange requestIds;
  private final ChainServices chainServices;

  ReplicaParts(NodeComponents node, LogStore log, Runnable flushRequester) {
    this.node = node;
    this.log = log;
    this.bounds = new LogBounds(node.getTable(), log);
    this.archive = new LogArchive(node.getTable(), log, node.getArchiveSource());
    this.flushRequester = flushRequester;
    this.appender = new LogAppender(log, node.getScheduler());
    this.refuser = new RequestRefuser(node.getIdentity().nodeId(), node.getTable(), log.getLogId());
    this.holders = new TableHolderDirectory(node.getTable(), node, log);
    this.requestIds =
        new RequestIdExchange(log, holders, archive, node.getScheduler(), node::requestUrgentPoll);
    this.chainServices =
        new ChainServices(
            log,
            bounds,
            appender,
            node,
            node.getScheduler(),
            node.getClock(),
            node.getStore(),
            node.getHealth(),
            node.getDestroyer(),
            node.getFollowerBudget(),
            node.getDiskBacklog(),
            () -> node.mustYieldDisk(log.getLogId()),
            node.getMemoryLimits(),
            new HeadTerm(),
            node.getSharedLeases(),
            flushRequester,
            node::requestUrgentPoll);
  }

  LogAppender getAppender() {
    return appender;
  }

  LogBounds getBounds() {
    return bounds;
  }

  RequestRefuser getRefuser() {
    return refuser;
  }

  RequestIdExchange getRequestIds() {
    return requestIds;
  }

  /** Has the replica flushed after the present group of inputs. */
  void requestFlush() {
    flushRequester.run();
  }

  ReadService createReadService(RangeCopier copier) {
    return new ReadService(
        new ReadServices(
            log,
            bounds,
            copier.getReadThroughLog(),
            archive,
            refuser,
            node.getScheduler(),
            node.getClock(),
            node.getWorkScheduler(),
            node.getBulkPacer(),
            node.getLatencies(),
            requestIds,
            node::getTableConfirmationNanos,
            node.getReadAheadBudget(),
            node.getSubscriptionLimit(),
            flushRequester));
  }

  RangeCopier createRangeCopier() {
    return new RangeCopier(
        new CopyServices(
            log,
            bounds,
            archive,
            node,
            node.getScheduler(),
            node.getStore(),
            node.getTable(),
            node.getClock(),
            node.getHealth(),
            node.getDestroyer(),
            node.getMemoryLimits(),
            node.getBulkPacer(),
            node.getExtensionLimiter(),
            chainServices.yieldsDisk(),
            requestIds,
            node.getCopyDeadlineNanos()));
  }

  CopySource createCopySource() {
    return new CopySource(
        log, node, node.getScheduler(), node.getWorkScheduler(), node.getBulkPacer());
  }

  TrimBoundaryCopier createTrimBoundaryCopier() {
    return new TrimBoundaryCopier(log, holders);
  }

  RetentionTracker createRetentionTracker() {
    return new RetentionTracker(log, node.getScheduler(), node.getTable(), node.getClock());
  }

  MemberRole createMemberRole(ChainConfiguration chain, LeaseGrants grants) {
    return new MemberRole(chainServices, chain, grants);
  }

  ReferenceRole createReferenceRole(ChainConfiguration chain) {
    return new ReferenceRole(log, node, chain);
  }

  LearnerRole createLearnerRole(ChainConfiguration chain) {
    return new LearnerRole(chainServices, chain);
  }

  AppendPipeline createAppendPipeline(MemberRole role) {
    return new AppendPipeline(
        new AppendServices(
            log,
            bounds,
            appender,
            refuser,
            node.getScheduler(),
            node.getStore(),
            node.getClock(),
            node.getHealth(),
            node.getAppendBudget(),
            node.getSealPacer(),
            new QuotaEnforcer(
                node.getTable(), log.getLogId(), node::getNowNanos, appender::getLastEntryNanos),
            node.getLatencies(),
            requestIds,
            node::hasMajorityContact,
            node::getTableConfirmationNanos,
            flushRequester),
        role);
  }
}

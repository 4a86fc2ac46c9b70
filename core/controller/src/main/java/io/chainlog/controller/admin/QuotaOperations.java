package io.chainlog.controller.admin;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.Quota;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.SenderStatus;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/** Changes the quotas, and lists the senders that may need one. */
final class QuotaOperations {
  /** Every node stores all of them, and compares each prefix with each append. */
  static final int MAX_QUOTA_COUNT = 1000;

  static final long MIN_BYTES_PER_SECOND = 1000;
  private static final long MAX_BYTES_PER_SECOND = 1_000_000_000_000L;
  private static final int MAX_LISTED_SENDER_COUNT = 10;
  private static final Pattern NAME_PATTERN = Pattern.compile("[^*\\p{Cntrl}]{1,255}\\*?|\\*");

  private QuotaOperations() {}

  static AdminOutcome setQuota(AdminRequest.SetQuota request, ClusterState state) {
    AdminException.checkClusterVersion(state, ClusterVersion.RELEASE_1_2, "a quota");
    var quota = new Quota(request.subject(), request.pattern(), request.bytesPerSecond());
    String description = "%s '%s'".formatted(quota.subject().getLabel(), quota.pattern());
    var quotas = new ArrayList<>(state.getSettings().quotas());
    boolean existed =
        quotas.removeIf(
            other -> other.subject() == quota.subject() && other.pattern().equals(quota.pattern()));
    String effect;
    if (quota.bytesPerSecond() != 0) {
      checkQuota(quota, state);
      quotas.add(quota);
      quotas.sort(Comparator.comparing(Quota::subject).thenComparing(Quota::pattern));
      AdminException.checkRange("the number of quotas", quotas.size(), 1, MAX_QUOTA_COUNT);
      effect =
          "The quota of %s is %d bytes a second in each log."
              .formatted(description, quota.bytesPerSecond());
    } else if (existed) {
      effect = "The quota of %s is removed.".formatted(description);
    } else {
      throw AdminException.rejectArgument(description + " has no quota; see chainlog quota list");
    }
    return AdminOutcome.createResult(
        false, new Change.PutSettings(state.getSettings().withQuotas(quotas)), effect);
  }

  /** Returns the throttled senders, and then the heaviest others, that live heads report. */
  static List<SenderStatus> listHeaviestSenders(List<ChainView> views) {
    var senders = new ArrayList<SenderStatus>();
    for (ChainView view : views) {
      if (view.getChain().members().isEmpty()) {
        continue;
      }
      ReplicaView head = view.getReplica(view.getChain().members().getFirst().identity());
      ReplicaReport report = head.report();
      if (report != null && head.node().isLive()) {
        report
            .heaviestSenders()
            .forEach(
                rate ->
                    senders.add(
                        new SenderStatus(
                            view.log().topic(),
                            view.log().index(),
                            rate.sender().credentialId(),
                            rate.sender().clientId(),
                            rate.bytesPerSecond(),
                            rate.throttled())));
      }
    }
    return senders.stream()
        .sorted(
            Comparator.comparing(SenderStatus::throttled)
                .thenComparingLong(SenderStatus::bytesPerSecond)
                .reversed())
        .limit(MAX_LISTED_SENDER_COUNT)
        .toList();
  }

  /** Refuses a quota that could never apply. */
  private static void checkQuota(Quota quota, ClusterState state) {
    String pattern = quota.pattern();
    AdminException.checkRange(
        "bytes_per_second", quota.bytesPerSecond(), MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
    if (!NAME_PATTERN.matcher(pattern).matches()) {
      throw AdminException.rejectArgument(
          "pattern must be a name of 1 to 255 characters without control codes, or a prefix followed by '*'");
    }
    if (quota.subject() == Quota.Subject.CLIENT_ID && pattern.indexOf('#', 1) >= 0) {
      throw AdminException.rejectArgument(
          "a quota applies to a client id up to its '#'; use '%s'"
              .formatted(pattern.substring(0, pattern.indexOf('#', 1))));
    }
    if (quota.subject() == Quota.Subject.TOPIC && pattern.equals(TopicNames.CHECKPOINTS)) {
      throw AdminException.rejectArgument("topic '%s' is exempt from quotas".formatted(pattern));
    }
    if (quota.subject() == Quota.Subject.TOPIC
        && !pattern.endsWith("*")
        && state.findTopic(pattern) == null) {
      throw AdminException.rejectArgument("topic '%s' does not exist".formatted(pattern));
    }
  }
}

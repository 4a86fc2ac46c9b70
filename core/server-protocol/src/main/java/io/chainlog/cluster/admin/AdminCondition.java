package io.chainlog.cluster.admin;

/**
 * Keeps a delayed or repeated request from being applied. Its keys are optional keys of the
 * request's JSON object, and 0 stands for an absent one.
 *
 * @param requestId random; the controllers apply a request with this id once
 * @param baseRevision the request fails if an operator has changed its subject after this revision
 * @param deadlineMs the request fails after this cluster time
 */
public record AdminCondition(long requestId, long baseRevision, long deadlineMs) {
  public static final AdminCondition NONE = new AdminCondition(0, 0, 0);

  public AdminCondition limitDeadline(long limitMs) {
    return limitMs != 0 && (deadlineMs == 0 || limitMs < deadlineMs)
        ? new AdminCondition(requestId, baseRevision, limitMs)
        : this;
  }
}

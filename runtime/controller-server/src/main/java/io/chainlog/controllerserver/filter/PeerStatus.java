package io.chainlog.controllerserver.filter;

/**
 * A controller's answer to a status query.
 *
 * @param groupId identifies one history of the Raft log; 0 until a first command has committed
 * @param term its current term, which is on its disk
 * @param leader whether it is the leader of {@code term}
 * @param refilling whether it started with an empty or damaged log and has not caught up since
 * @param restored whether an operator declared its log to be the whole history, and it has no
 *     command of a later term
 * @param current whether its process has followed a leader and has caught up, so that its log is
 *     not that of a snapshot or a backup
 * @param latestVersion the highest cluster version that it supports, or 0 from release 1.1.0
 */
public record PeerStatus(
    String id,
    long groupId,
    long term,
    EntryId lastEntry,
    boolean leader,
    boolean refilling,
    boolean restored,
    Membership membership,
    boolean current,
    int latestVersion) {}

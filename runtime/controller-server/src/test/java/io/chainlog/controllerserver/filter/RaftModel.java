package io.chainlog.controllerserver.filter;

import io.chainlog.cluster.ClusterVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Textbook Raft around the production {@link StartupFilter} and {@link VoteTally}, under a seeded
 * schedule that delays, drops and reorders messages, restarts voters and damages disks. A log is
 * the list of its entries' terms, and an append carries the leader's whole log.
 */
final class RaftModel {
  /** A rule that the model leaves out, to show that the invariants notice. */
  enum Omission {
    NONE,
    FILTER,
    FENCE_TERM,
    VOTE_CONFIRMATION,
    DISTRUST_OF_EMPTY_PEERS
  }

  /** What the disks of the first voters suffer. */
  enum DiskFault {
    ONE_ROLLED_BACK,
    TWO_WIPED
  }

  record Disk(long term, int votedFor, List<Long> log) {
    static final Disk EMPTY = new Disk(0, -1, List.of());
  }

  private record Delivery(int sender, int receiver, Runnable action) {}

  private record Commit(long term, List<Long> log) {}

  private final SplittableRandom random;
  private final Omission omission;
  private final DiskFault diskFault;
  private final Membership membership;
  private final Voter[] voters;
  private final boolean[][] blockedLinks;
  private final List<Delivery> network = new ArrayList<>();
  private final List<Disk> oldDisks = new ArrayList<>(List.of(Disk.EMPTY));
  private final Map<Long, List<Long>> initialLogsByTerm = new HashMap<>();
  private final List<Commit> commits = new ArrayList<>();

  RaftModel(long seed, int size, DiskFault diskFault, Omission omission) {
    random = new SplittableRandom(seed);
    this.omission = omission;
    this.diskFault = diskFault;
    membership =
        new Membership(List.of(IntStream.range(0, size).mapToObj(String::valueOf).toList()));
    blockedLinks = new boolean[size][size];
    voters = new Voter[size];
    for (int index = 0; index < size; index++) {
      voters[index] = new Voter(index, Disk.EMPTY);
    }
  }

  /** Runs rounds of faults. A violation is an {@link AssertionError}. */
  void runFaults(int roundCount) {
    runWithoutFaults(-1);
    for (int faultRound = 0; faultRound < roundCount; faultRound++) {
      blockRandomLinks();
      for (int step = random.nextInt(1, 5); step > 0; step--) {
        runRandomStep();
        deliverMessages();
      }
    }
  }

  /**
   * Heals the network but for {@code downIndex} (or -1), and requires a commit and open filters.
   */
  void runWithoutFaults(int downIndex) {
    setBlockedLinks((sender, receiver) -> sender == downIndex || receiver == downIndex);
    int commitCount = commits.size();
    for (int round = 0; round < 200; round++) {
      boolean caughtUp = true;
      for (Voter voter : voters) {
        caughtUp &= voter.index == downIndex || voter.filter.isCaughtUp(voter.getLastEntry());
        voter.runQueryRound();
        voter.replicateEntry();
        deliverMessages();
      }
      if (caughtUp && commits.size() > commitCount) {
        return;
      }
      voters[random.nextInt(voters.length)].startElection();
      deliverMessages();
    }
    throw new AssertionError("no progress without faults");
  }

  void restartAll() {
    for (Voter voter : voters) {
      voters[voter.index] = new Voter(voter.index, voter.disk);
    }
  }

  /** Connects only {@code indexes}, runs {@code action} on the first, and delivers all messages. */
  void runInPartition(Consumer<Voter> action, Integer... indexes) {
    List<Integer> members = List.of(indexes);
    setBlockedLinks((sender, receiver) -> !members.contains(sender) || !members.contains(receiver));
    action.accept(voters[members.getFirst()]);
    deliverMessages();
  }

  /** Restarts voter 0 without its last {@code writeCount} writes. */
  void rollBackDisk(int writeCount) {
    voters[0] = new Voter(0, oldDisks.get(Math.max(0, oldDisks.size() - writeCount)));
  }

  private interface LinkPredicate {
    boolean isBlocked(int sender, int receiver);
  }

  private void setBlockedLinks(LinkPredicate predicate) {
    for (int sender = 0; sender < voters.length; sender++) {
      for (int receiver = 0; receiver < voters.length; receiver++) {
        blockedLinks[sender][receiver] = predicate.isBlocked(sender, receiver);
      }
    }
  }

  /** Connects one random subset of the voters. Messages on other links wait. */
  private void blockRandomLinks() {
    int members = random.nextInt(1 << voters.length) | (random.nextInt(4) == 0 ? 0 : 1);
    setBlockedLinks((sender, receiver) -> (members >> sender & members >> receiver & 1) == 0);
    if (random.nextBoolean()) {
      network.removeIf(_ -> random.nextBoolean());
    }
  }

  private void runRandomStep() {
    Voter voter = voters[random.nextInt(voters.length)];
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3 -> voter.startElection();
      case 4, 5, 6 -> damageDisk();
      case 7 -> voters[voter.index] = new Voter(voter.index, voter.disk);
      case 8, 9, 10, 11, 12 -> List.of(voters).forEach(Voter::replicateEntry);
      default -> {
        for (int round = 0; round < 2; round++) {
          List.of(voters).forEach(Voter::runQueryRound);
        }
      }
    }
  }

  private void damageDisk() {
    if (diskFault == DiskFault.ONE_ROLLED_BACK) {
      rollBackDisk(1 + random.nextInt(random.nextInt(1, 8)));
    } else if (voters[0].filter.isCaughtUp(voters[0].getLastEntry())
        && voters[1].filter.isCaughtUp(voters[1].getLastEntry())) {
      voters[0] = new Voter(0, Disk.EMPTY);
      voters[1] = new Voter(1, Disk.EMPTY);
    }
  }

  private void deliverMessages() {
    while (true) {
      List<Delivery> ready =
          network.stream().filter(next -> !blockedLinks[next.sender][next.receiver]).toList();
      if (ready.isEmpty()) {
        return;
      }
      Delivery delivery = ready.get(random.nextInt(ready.size()));
      network.remove(delivery);
      delivery.action.run();
    }
  }

  private void checkLeaderCompleteness() {
    initialLogsByTerm.forEach(
        (term, log) -> {
          for (Commit commit : commits) {
            if (commit.term < term && !startsWith(log, commit.log)) {
              throw new AssertionError("the leader of term " + term + " lacks " + commit);
            }
          }
        });
  }

  private static boolean startsWith(List<Long> log, List<Long> prefix) {
    return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
  }

  /** One process. A restart replaces the object, which discards the replies to its requests. */
  final class Voter {
    final int index;
    final StartupFilter filter;
    Disk disk;
    boolean leader;
    final Map<String, Integer> matchedSizes = new TreeMap<>();

    Voter(int index, Disk disk) {
      this.index = index;
      this.disk = disk;
      filter = new StartupFilter(0, getLastEntry(), false);
    }

    EntryId getLastEntry() {
      List<Long> log = disk.log;
      return log.isEmpty() ? EntryId.NONE : new EntryId(log.getLast(), log.size() - 1);
    }

    /** Queries the peers, and ends the round with the replies that the network delivers now. */
    void runQueryRound() {
      if (filter.isCaughtUp(getLastEntry())) {
        return;
      }
      var replies = new ArrayList<PeerStatus>();
      long fenceTerm = filter.getFenceTerm();
      for (Voter peer : voters) {
        if (peer != this && !blockedLinks[index][peer.index]) {
          if (!peer.leader && omission != Omission.FENCE_TERM) {
            peer.advanceTerm(fenceTerm);
          }
          replies.add(peer.createStatus());
          if (random.nextInt(4) == 0) {
            deliverMessages();
          }
        }
      }
      var _ = filter.completeRound(createStatus(), replies);
    }

    PeerStatus createStatus() {
      return new PeerStatus(
          String.valueOf(index),
          0,
          disk.term,
          getLastEntry(),
          leader || omission == Omission.FENCE_TERM,
          filter.isRefilling(getLastEntry()) && omission != Omission.DISTRUST_OF_EMPTY_PEERS,
          false,
          membership,
          false,
          ClusterVersion.LATEST);
    }

    void startElection() {
      long term = disk.term + 1;
      if (leader || !allowsVote(getLastEntry(), term, true)) {
        return;
      }
      writeDisk(new Disk(term, index, disk.log));
      if (!allowsVote(getLastEntry(), term, false)) {
        return;
      }
      var tally = new VoteTally(String.valueOf(index), membership);
      var counted = new HashSet<>(Set.of(String.valueOf(index)));
      var unconfirmed = new ArrayList<Integer>();
      Consumer<Integer> countVote =
          voter -> {
            counted.add(String.valueOf(voter));
            if (!leader && membership.hasMajority(counted)) {
              becomeLeader();
            }
          };
      for (Voter peer : voters) {
        requestVote(
            peer.index,
            () -> {
              if (!tally.requiresConfirmation() || omission == Omission.VOTE_CONFIRMATION) {
                countVote.accept(peer.index);
                return;
              }
              tally.recordVote(String.valueOf(peer.index));
              unconfirmed.add(peer.index);
              if (tally.hasMajority()) {
                unconfirmed.forEach(voter -> requestVote(voter, () -> countVote.accept(voter)));
                unconfirmed.clear();
              }
            });
      }
      if (voters.length == 1) {
        becomeLeader();
      }
    }

    void replicateEntry() {
      if (!leader) {
        return;
      }
      long term = disk.term;
      var log = new ArrayList<>(disk.log);
      log.add(term);
      writeDisk(new Disk(term, index, log));
      recordMatch(index, log.size());
      for (Voter peer : voters) {
        sendRequest(
            peer.index,
            follower -> follower.acceptEntries(term, log),
            () -> recordMatch(peer.index, log.size()));
      }
    }

    private void requestVote(int voterIndex, Runnable grantHandler) {
      long term = disk.term;
      EntryId lastEntry = getLastEntry();
      sendRequest(voterIndex, voter -> voter.grantVote(index, term, lastEntry), grantHandler);
    }

    private void sendRequest(int receiver, Predicate<Voter> request, Runnable successHandler) {
      long term = disk.term;
      Runnable handleRequest =
          () -> {
            boolean success = request.test(voters[receiver]);
            long replyTerm = voters[receiver].disk.term;
            Runnable handleReply =
                () -> {
                  if (voters[index] == this) {
                    advanceTerm(replyTerm);
                    if (success && disk.term == term) {
                      successHandler.run();
                    }
                  }
                };
            network.add(new Delivery(receiver, index, handleReply));
          };
      if (receiver != index) {
        network.add(new Delivery(index, receiver, handleRequest));
      }
    }

    private boolean grantVote(int candidate, long term, EntryId candidateLastEntry) {
      if (!allowsVote(candidateLastEntry, term, false)) {
        return false;
      }
      advanceTerm(term);
      if (term < disk.term
          || (disk.votedFor != -1 && disk.votedFor != candidate)
          || candidateLastEntry.isBefore(getLastEntry())) {
        return false;
      }
      writeDisk(new Disk(term, candidate, disk.log));
      return true;
    }

    private boolean acceptEntries(long term, List<Long> log) {
      if (term < disk.term || (omission != Omission.FILTER && !filter.allowsAppend(term))) {
        return false;
      }
      advanceTerm(term);
      if (!startsWith(disk.log, log)) {
        writeDisk(new Disk(term, disk.votedFor, log));
      }
      return true;
    }

    private void becomeLeader() {
      leader = true;
      matchedSizes.clear();
      if (initialLogsByTerm.put(disk.term, disk.log) != null) {
        throw new AssertionError("term " + disk.term + " has two leaders");
      }
      checkLeaderCompleteness();
    }

    private void recordMatch(int voterIndex, int size) {
      matchedSizes.merge(String.valueOf(voterIndex), size, Math::max);
      List<String> holders =
          matchedSizes.keySet().stream().filter(id -> matchedSizes.get(id) >= size).toList();
      if (membership.hasMajority(holders)) {
        commits.add(new Commit(disk.term, disk.log.subList(0, size)));
        checkLeaderCompleteness();
      }
    }

    private boolean allowsVote(EntryId candidateLastEntry, long term, boolean preVote) {
      return omission == Omission.FILTER || filter.allowsVote(candidateLastEntry, term, preVote);
    }

    private void advanceTerm(long term) {
      if (term > disk.term) {
        leader = false;
        writeDisk(new Disk(term, -1, disk.log));
      }
    }

    private void writeDisk(Disk newDisk) {
      if (index == 0) {
        oldDisks.add(disk);
      }
      disk = newDisk;
    }
  }
}

package io.chainlog.simulator.invariant;

import io.chainlog.protocol.Response;
import io.chainlog.storage.LogStore;
import org.jspecify.annotations.Nullable;

/** One promise. {@link InvariantChecker} calls each hook, and a hook throws on a violation. */
abstract class Invariant {
  private final String promise;

  Invariant(String promise) {
    this.promise = promise;
  }

  /** Runs after every step of {@code node}, for each of its replicas. */
  void checkStep(ObservedNode node, LogStore replica, ReferenceLog log) {}

  /** Runs when any node first treats {@code entry} as committed, before it enters {@code log}. */
  void checkFirstCommit(ReferenceLog log, CommittedEntry entry) {}

  /** Runs when the commit offset of a replica passes an entry that is already in {@code log}. */
  void checkReplicaCommit(
      ObservedNode node, LogStore replica, ReferenceLog log, CommittedEntry entry) {}

  /**
   * Runs when {@code node}, or a gateway in its place, writes {@code response} to a client's
   * connection.
   */
  void checkResponse(Object node, SentRequest sent, Response response) {}

  @SuppressWarnings("AnnotateFormatMethod")
  final void requireThat(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new PromiseViolationError(promise, format.formatted(arguments));
    }
  }
}

package io.chainlog.bench.monitor;

import io.chainlog.bench.system.ObservedTopic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** The observed states of one log's chain over a run. */
public final class ChainTimeline {
  /** A fault that caused no new epoch by this long after its end has caused none. */
  private static final long DETECTION_NANOS = 1_000_000_000;

  private final List<Sample> samples = new ArrayList<>();

  /** {@code copiedBytes} is the total over all members since the first sample. */
  private record Sample(long timeNanos, ObservedTopic.Chain chain, long copiedBytes) {}

  /** Returns whether the chain differs from the previous sample. */
  public boolean addSample(long timeNanos, ObservedTopic.Chain chain) {

    if (samples.isEmpty()) {
      samples.add(new Sample(timeNanos, chain, 0));
      return true;
    }
    Sample last = samples.getLast();
    if (last.chain().equals(chain)) {
      return false;
    }
    long copiedBytes = last.copiedBytes();
    for (Map.Entry<String, Long> counter : chain.copiedBytes().entrySet()) {
      long previous = findLastCounter(counter.getKey());
      // A counter that has fallen belongs to a new process or a new copy.
      copiedBytes += counter.getValue() - (counter.getValue() >= previous ? previous : 0);
    }
    samples.add(new Sample(timeNanos, chain, copiedBytes));
    return true;
  }

  public boolean holdsAny(long timeNanos, List<String> processIds) {
    return !Collections.disjoint(findSample(timeNanos).chain().members(), processIds);
  }

  public long getCopiedBytes(long fromNanos, long toNanos) {
    return findSample(toNanos).copiedBytes() - findSample(fromNanos).copiedBytes();
  }

  /**
   * Returns when the chain was first seen in a state that satisfies {@code recovered} after a
   * fault, or {@link FiredFault#NEVER}. A state counts only in a newer epoch, and only without the
   * faulty processes while their fault lasts, because the controller learns of a fault with a
   * delay.
   */
  public long findRecoveryNanos(FiredFault fault, Predicate<ObservedTopic.Chain> recovered) {
    long epoch = findSample(fault.firedNanos()).chain().epoch();
    // A process that has exited returns only in a new epoch.
    if (!fault.exited() && fault.endNanos() != FiredFault.NEVER) {
      ObservedTopic.Chain later = findSample(fault.endNanos() + DETECTION_NANOS).chain();
      if (later.epoch() == epoch && recovered.test(later)) {
        return fault.endNanos();
      }
    }
    return samples.stream()
        .filter(sample -> sample.chain().epoch() > epoch && recovered.test(sample.chain()))
        .filter(
            sample ->
                sample.timeNanos() >= fault.endNanos()
                    || Collections.disjoint(sample.chain().members(), fault.processIds()))
        .mapToLong(Sample::timeNanos)
        .findFirst()
        .orElse(FiredFault.NEVER);
  }

  private long findLastCounter(String nodeId) {
    return samples.reversed().stream()
        .map(sample -> sample.chain().copiedBytes().get(nodeId))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(0L);
  }

  private Sample findSample(long timeNanos) {
    return samples.reversed().stream()
        .filter(sample -> sample.timeNanos() <= timeNanos)
        .findFirst()
        .orElse(samples.getFirst());
  }
}

package io.chainlog.simulator.runtime;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The only source of time, order and randomness in a simulation, so that a seed replays exactly.
 */
public final class EventLoop {
  /** No correct run has this many events within one millisecond of simulated time. */
  private static final int MAX_EVENTS_PER_MILLISECOND = 200_000;

  private static final Pattern ARRAY_IDENTITY = Pattern.compile("\\[B@\\w+");

  private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final @Nullable Consumer<String> traceOutput;
  private long nowNanos;
  private long nextSequence;
  private long eventCount;
  private long eventCountAtLastMillisecond;
  private long digest;

  public EventLoop(long seed, @Nullable Consumer<String> traceOutput) {
    this.random = new SplittableRandom(seed);
    this.traceOutput = traceOutput;
  }

  public static long convertMillis(long millis) {
    return millis * 1_000_000;
  }

  /** Returns the true time, which no simulated process can read. */
  public long getNowNanos() {
    return nowNanos;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of the times and the order of all events so far. */
  public long getDigest() {
    return digest;
  }

  public boolean drawChance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /**
   * Draws a value whose logarithm is uniform, so that each order of magnitude is equally likely.
   */
  public long drawLogUniform(long minimum, long maximum) {
    return Math.round(minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, task));
  }

  /** Runs events until {@code condition} holds, and returns false if the timeout passes first. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.poll();
      runEvent(event);
    }
    return true;
  }

  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  public boolean isTracing() {
    return traceOutput != null;
  }

  public void writeTrace(Supplier<String> line) {
    if (traceOutput != null) {
      // The text of an array is its identity hash, which differs between two replays.
      String text = ARRAY_IDENTITY.matcher(line.get()).replaceAll("bytes");
      traceOutput.accept("%10.3f %s".formatted(nowNanos / 1e6, text));
    }
  }

  private void runEvent(Event event) {
    if (event.timeNanos / 1_000_000 != nowNanos / 1_000_000) {
      eventCountAtLastMillisecond = eventCount;
    } else if (eventCount - eventCountAtLastMillisecond > MAX_EVENTS_PER_MILLISECOND) {
      throw new AssertionError("livelock: simulated time does not advance");
    }
    nowNanos = event.timeNanos;
    eventCount++;
    digest = (digest * 31 + event.timeNanos) * 31 + event.sequence;
    event.task.run();
  }
}

package io.chainlog.controllerserver.raft;

import java.lang.reflect.Field;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;
import org.slf4j.LoggerFactory;

/**
 * Extends the election timeouts of Ratis, so that the syncs of a vote fit on a slow disk. It also
 * keeps the short first timeouts, which Ratis ends at a pre-vote that the startup filter refuses.
 */
final class AdaptiveTimeouts implements DivisionProperties {
  /** A vote takes two syncs, and may wait for two of an earlier term. */
  private static final int SYNCS_PER_ELECTION = 4;

  private static final long MAX_TIMEOUT_MS = 12_000;

  private final DivisionProperties configured;
  private final OrderedTermWriter writer;
  private volatile boolean starting = true;

  /** Ratis reads the minimum and then the maximum, and throws if the maximum is lower. */
  private static final ThreadLocal<TimeDuration> LAST_MINIMUM =
      ThreadLocal.withInitial(() -> TimeDuration.ZERO);

  private AdaptiveTimeouts(RaftServer.Division division) {
    configured = division.properties();
    writer = (OrderedTermWriter) division.getRaftStorage().getMetadataFile();
  }

  /** It uses reflection, because Ratis reads its settings only once. */
  static void installTimeouts(RaftServer.Division division) {
    try {
      Field field = division.getClass().getDeclaredField("divisionProperties");
      field.setAccessible(true);
      field.set(division, new AdaptiveTimeouts(division));
    } catch (ReflectiveOperationException exception) {
      // A later JDK may refuse the change of a final field.
      LoggerFactory.getLogger(AdaptiveTimeouts.class)
          .warn("Election timeouts do not adapt to slow syncs", exception);
    }
  }

  /** Ends the short first timeouts, which the syncs of a vote may exceed. */
  static void endStartup(RaftServer.Division division) {
    if (division.properties() instanceof AdaptiveTimeouts timeouts) {
      timeouts.starting = false;
    }
  }

  /** Returns the present addition to both timeouts, which is 0 on a fast disk. */
  static long getExtensionMs(RaftServer.Division division) {
    return division.properties() instanceof AdaptiveTimeouts timeouts
        ? timeouts.computeExtensionMs()
        : 0;
  }

  @Override
  public TimeDuration minRpcTimeout() {
    LAST_MINIMUM.set(
        extendTimeout(starting ? RaftSettings.FIRST_TIMEOUT_MIN : configured.minRpcTimeout()));
    return LAST_MINIMUM.get();
  }

  @Override
  public TimeDuration maxRpcTimeout() {
    TimeDuration minimum = LAST_MINIMUM.get();
    LAST_MINIMUM.remove();
    return TimeDuration.max(
        minimum,
        extendTimeout(starting ? RaftSettings.FIRST_TIMEOUT_MAX : configured.maxRpcTimeout()));
  }

  @Override
  public TimeDuration rpcSleepTime() {
    return configured.rpcSleepTime();
  }

  @Override
  public TimeDuration rpcSlownessTimeout() {
    return configured.rpcSlownessTimeout();
  }

  private TimeDuration extendTimeout(TimeDuration timeout) {
    return timeout.add(computeExtensionMs(), TimeUnit.MILLISECONDS);
  }

  private long computeExtensionMs() {
    long requiredMs =
        Math.min(SYNCS_PER_ELECTION * writer.getRecentWriteDurationMs(), MAX_TIMEOUT_MS);
    return Math.max(0, requiredMs - configured.minRpcTimeoutMs());
  }
}

package io.chainlog.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.LogRoute;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class SessionPoolTest {
  private final SimulatedNetwork network = new SimulatedNetwork();
  private final CoreContext context =
      new CoreContext(
          new CoreEnvironment(network.scheduler, network, new SplittableRandom(1)),
          SimulatedNetwork.createOptions().build(),
          new AtomicLong(),
          new AtomicLong(),
          new AtomicLong());

  @Test
  void removesOnlyTheWatchesOfDeletedLogs() {
    var pool = new SessionPool(context, null, 1);
    CachedRoute liveLog = createRoute(0);
    RouteWatch liveWatch = pool.getAppendWatch(liveLog);
    var deletedLogs = new ArrayList<CachedRoute>();
    for (int logId = 1; logId <= 100; logId++) {
      CachedRoute log = createRoute(logId);
      pool.getAppendWatch(log);
      log.invalidateLog();
      deletedLogs.add(log);
    }

    assertThat(deletedLogs.stream().filter(pool::hasAppendWatch).count()).isLessThanOrEqualTo(2);
    assertThat(pool.getWatch(liveLog)).isSameAs(liveWatch);
  }

  private CachedRoute createRoute(int logId) {
    return new CachedRoute(null, SimulatedNetwork.LOG, new LogRoute(logId, 1, List.of()), context);
  }
}

package io.chainlog.replication.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.NodeDelay;
import org.junit.jupiter.api.Test;

class DelayMeterTest {
  private final DelayMeter meter = new DelayMeter(0);

  @Test
  void reportsTheFirstSyncBeforeTheWindowEnds() {
    meter.recordSync(1_000_000);
    meter.recordRoundTrip("healthy", 300_000);
    meter.handleTick(5_000_000);

    assertThat(meter.getDelay()).isEqualTo(new NodeDelay(1000, 300, 0));
  }

  @Test
  void reportsMeansOfLastWindowAndIgnoresSlowPeer() {
    meter.recordSync(1_000_000);
    meter.recordSync(3_000_000);
    meter.recordRoundTrip("slow", 50_000_000);
    meter.recordRoundTrip("healthy", 300_000);
    meter.recordClientDelay(700_000);
    meter.handleTick(1_000_000_000);
    assertThat(meter.getDelay()).isEqualTo(new NodeDelay(2000, 300, 700));

    meter.recordRoundTrip("healthy", 300_000);
    meter.handleTick(2_000_000_000);
    assertThat(meter.getDelay()).as("without a sync").isEqualTo(NodeDelay.UNKNOWN);
  }
}

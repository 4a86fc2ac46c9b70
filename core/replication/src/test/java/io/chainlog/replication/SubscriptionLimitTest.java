package io.chainlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SubscriptionLimitTest {
  @Test
  void limitsTheNodeAndGivesOneConnectionHalf() {
    var limit = new SubscriptionLimit(10);
    var first = new RecordingConnection();
    var second = new RecordingConnection();
    limit.addSubscriptions(first, 5);
    assertThat(limit.hasCapacity(first)).isFalse();
    assertThat(limit.hasCapacity(second)).isTrue();
    limit.addSubscriptions(second, 5);
    assertThat(limit.hasCapacity(new RecordingConnection())).isFalse();
    limit.addSubscriptions(first, -1);
    assertThat(limit.hasCapacity(first)).isTrue();
  }
}

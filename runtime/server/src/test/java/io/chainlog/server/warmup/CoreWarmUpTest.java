package io.chainlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import org.junit.jupiter.api.Test;

class CoreWarmUpTest {
  @Test
  void runsRemovalAndReplacementOfMembers() {
    ClusterStatus status = CoreWarmUp.runWarmUp();
    assertThat(status.whole()).isTrue();
    assertThat(status.changes())
        .extracting(Reconfiguration::kind)
        .contains(Reconfiguration.Kind.FAILURE, Reconfiguration.Kind.JOIN);
  }
}

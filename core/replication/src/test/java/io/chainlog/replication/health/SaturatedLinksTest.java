package io.chainlog.replication.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SaturatedLinksTest {
  private static final long FAST_BYTES_PER_SECOND = 12_000_000;
  private static final long SLOW_BYTES_PER_SECOND = 120_000;

  private final SaturatedLinks links = new SaturatedLinks();

  @Test
  void excusesOneNodesSlowLinksOnlyIfAnotherLinkIsAsSlow() {
    links.recordLink("a", "b", FAST_BYTES_PER_SECOND, 0);
    links.recordLink("c", "d", FAST_BYTES_PER_SECOND, 1);
    links.recordLink("a", "b", SLOW_BYTES_PER_SECOND, 2);
    links.recordLink("b", "c", SLOW_BYTES_PER_SECOND, 3);

    assertThat(links.isNetworkSlow(FAST_BYTES_PER_SECOND, 4)).isTrue();
    assertThat(links.isNetworkSlow(SLOW_BYTES_PER_SECOND, 4)).isFalse();

    links.recordLink("a", "c", SLOW_BYTES_PER_SECOND, 5);

    assertThat(links.isNetworkSlow(SLOW_BYTES_PER_SECOND, 6)).isTrue();
  }
}

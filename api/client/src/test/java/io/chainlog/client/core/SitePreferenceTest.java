package io.chainlog.client.core;

import static io.chainlog.client.testing.SimulatedNetwork.HEAD;
import static io.chainlog.client.testing.SimulatedNetwork.LOG;
import static io.chainlog.client.testing.SimulatedNetwork.MIDDLE;
import static io.chainlog.client.testing.SimulatedNetwork.TAIL;
import static io.chainlog.client.testing.SimulatedNetwork.appendText;
import static io.chainlog.client.testing.SimulatedNetwork.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.ChainlogException;
import io.chainlog.client.LogEntry;
import io.chainlog.client.StartPosition;
import io.chainlog.client.SubscriptionListener;
import io.chainlog.client.testing.FakeCluster;
import io.chainlog.client.testing.SimulatedNetwork;
import io.chainlog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SitePreferenceTest {
  private static final Map<String, String> SITES =
      Map.of(HEAD, "east", MIDDLE, "west", TAIL, "north");

  private final SimulatedNetwork network = new SimulatedNetwork();
  private final FakeCluster cluster = network.cluster;
  private final ClientCore writer = network.createClient(createOptions());
  private final List<Long> offsets = new ArrayList<>();

  @BeforeEach
  void appendFirstEntry() {
    cluster.sitesByAddress.putAll(SITES);
    network.awaitResult(appendText(writer, 0, "first"));
  }

  @ParameterizedTest
  @ValueSource(strings = {HEAD, MIDDLE, TAIL})
  void readsFromOwnSiteUntilItsMemberFails(String address) {
    ClientCore reader = network.createClient(createOptions().setSite(SITES.get(address)));
    network.awaitResult(reader.read(LOG, 0, 1));
    runWithHeartbeats(100);
    cluster.received.clear();
    for (int count = 0; count < 10; count++) {
      network.awaitResult(reader.read(LOG, 0, 1));
    }
    assertThat(listAddresses(Request.Read.class)).hasSize(10).containsOnly(address);

    network.crashNode(address);
    assertThat(network.awaitResult(reader.read(LOG, 0, 1)).entries()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {HEAD, MIDDLE, TAIL})
  void subscribesInOwnSiteUntilItsMemberFails(String address) {
    subscribeFromSite(SITES.get(address));
    runWithHeartbeats(3000);
    assertThat(listAddresses(Request.Subscribe.class))
        .hasSizeLessThanOrEqualTo(2)
        .endsWith(address);

    network.crashNode(address);
    cluster.startEpoch(
        cluster.getMembers().stream().filter(member -> !member.equals(address)).toList(), true);
    network.awaitResult(appendText(writer, 1, "second"));
    runWithHeartbeats(1000);
    assertThat(offsets).containsExactly(0L, 1L);
  }

  @Test
  void subscribesAtFollowerIfOwnSiteHasNoMember() {
    subscribeFromSite("south");
    runWithHeartbeats(3000);
    assertThat(listAddresses(Request.Subscribe.class)).doesNotContain(HEAD);
    assertThat(offsets).containsExactly(0L);
  }

  @Test
  void refusesLabelThatNoNodeCanHave() {
    assertThatThrownBy(() -> createOptions().setSite("East")).hasMessageContaining("lower-case");
  }

  private void subscribeFromSite(String site) {
    network
        .createClient(createOptions().setSite(site))
        .subscribe(
            LOG,
            StartPosition.atStart(),
            new SubscriptionListener() {
              @Override
              public void handleEntry(LogEntry entry) {
                offsets.add(entry.getOffset());
              }

              @Override
              public void handleError(ChainlogException failure) {
                offsets.add(-1L);
              }
            });
  }

  private void runWithHeartbeats(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
      cluster.sendHeartbeats();
      network.scheduler.advanceMillis(50);
    }
  }

  private List<String> listAddresses(Class<? extends Request> type) {
    return cluster.received.stream()
        .filter(item -> type.isInstance(item.request()))
        .map(FakeCluster.Received::address)
        .toList();
  }
}

package io.chainlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.RepairOrders;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.protocol.LogRoute;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChainTableTest {
  private static final NodeIdentity HEAD = new NodeIdentity("head", 1, 1);

  private final ChainTable table = new ChainTable();

  private void applyTopics(TopicDescriptor... topics) {
    table.applyUpdate(
        new TableUpdate(
            0,
            table.getVersion() + 1,
            List.of(),
            List.of(topics),
            List.of(),
            List.of(),
            0,
            0,
            List.of(),
            null));
  }

  private static TopicDescriptor createTopic(String name, Integer... logIds) {
    return new TopicDescriptor(name, 1, List.of(logIds), 3, 2, 0, 0);
  }

  @Test
  void forgetsFormerNameOfAdoptedLogs() {
    applyTopics(createTopic("early", 0, 1), createTopic("late", 2, 3));
    applyTopics(createTopic("early", 0, 1), createTopic("adopted-2", 2, 3));

    assertThat(table.getTopics())
        .extracting(TopicDescriptor::name)
        .containsExactly("adopted-2", "early");
  }

  @Test
  void keepsNewTopicThatReusesFormerName() {
    applyTopics(createTopic("late", 0));
    applyTopics(createTopic("late", 1), createTopic("adopted-0", 0));

    assertThat(table.findTopic("late").logIds()).containsExactly(1);
  }

  @Test
  void notifiesRouteListenersWhenOnlyAMembersAddressChanges() {
    var member = new ChainMember(HEAD, ChainMember.State.SERVING);
    applyHeadAddress(
        "",
        new ChainConfiguration(
            7,
            2,
            ChainConfiguration.Mode.RUNNING,
            List.of(member),
            List.of(),
            List.of(),
            false,
            0,
            RepairOrders.NONE));
    var routes = new ArrayList<LogRoute>();
    table.addRouteListener(logId -> routes.add(table.createRoute(logId)));

    applyHeadAddress("head:7000");
    applyHeadAddress("head:7000");

    assertThat(routes).containsExactly(new LogRoute(7, 2, List.of("head:7000")));
  }

  private void applyHeadAddress(String clientAddress, ChainConfiguration... chains) {
    var node = new NodeDescriptor(HEAD, clientAddress, "head:7001", "", "head", "");
    table.applyUpdate(
        new TableUpdate(
            0,
            table.getVersion() + 1,
            List.of(node),
            List.of(),
            List.of(chains),
            List.of(),
            0,
            0,
            List.of(),
            null));
  }
}

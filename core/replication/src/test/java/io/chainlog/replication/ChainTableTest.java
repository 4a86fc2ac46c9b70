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
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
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

  @Test
  void listsContactNodesWithoutReadingUnchangedChains() {
    var readCount = new AtomicInteger();
    var member = new ChainMember(HEAD, ChainMember.State.SERVING);
    List<ChainMember> countedMembers =
        new AbstractList<>() {
          @Override
          public ChainMember get(int index) {
            readCount.incrementAndGet();
            return List.of(member).get(index);
          }

          @Override
          public int size() {
            return 1;
          }
        };
    var other = new NodeIdentity("other", 2, 1);
    List<ChainMember> otherMembers = List.of(new ChainMember(other, ChainMember.State.SERVING));
    applyNode(new NodeDescriptor(other, "other:7000", "other:7001", "", "other", ""));
    applyHeadAddress("head:7000", createChain(0, countedMembers), createChain(1, List.of(member)));
    readCount.set(0);

    applyHeadAddress("head:7000", createChain(1, otherMembers));
    assertThat(table.listContactNodes())
        .extracting(NodeDescriptor::identity)
        .containsExactly(HEAD, other);
    assertThat(readCount).hasValue(0);

    applyHeadAddress("head:7000", createChain(0, otherMembers));
    assertThat(table.listContactNodes())
        .extracting(NodeDescriptor::identity)
        .containsExactly(other);
  }

  private static ChainConfiguration createChain(int logId, List<ChainMember> members) {
    return new ChainConfiguration(
        logId,
        2,
        ChainConfiguration.Mode.RUNNING,
        members,
        List.of(),
        List.of(),
        false,
        0,
        RepairOrders.NONE);
  }

  private void applyHeadAddress(String clientAddress, ChainConfiguration... chains) {
    applyNode(new NodeDescriptor(HEAD, clientAddress, "head:7001", "", "head", ""), chains);
  }

  private void applyNode(NodeDescriptor node, ChainConfiguration... chains) {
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

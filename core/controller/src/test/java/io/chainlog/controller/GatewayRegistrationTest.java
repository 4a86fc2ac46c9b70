package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.GatewayPoll;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.TableStamp;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.cluster.VersionRange;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.GatewayStatus;
import io.chainlog.controller.session.PollConnection;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatewayRegistrationTest {
  private ModelCluster cluster = new ModelCluster(3);
  private long lastIncarnation;

  private final class ModelGateway implements PollConnection {
    final GatewayDescriptor descriptor;
    long clusterId;
    long sequence;
    TableStamp stamp = TableStamp.NONE;
    boolean polling = true;
    boolean listed = true;
    List<GatewayDescriptor> gateways = List.of();
    String rejection = "";

    ModelGateway(String gatewayId, String peerAddress) {
      this(gatewayId, peerAddress, ClusterVersion.LATEST);
    }

    ModelGateway(String gatewayId, String peerAddress, int latestVersion) {
      descriptor =
          new GatewayDescriptor(
              gatewayId, ++lastIncarnation, "public:1", "", "", peerAddress, "", latestVersion);
      cluster.scheduler.scheduleMs(0, this::sendPoll);
    }

    @Override
    public void sendReply(PollReply reply) {
      if (reply instanceof PollReply.Rejected rejected) {
        rejection = rejected.reason();
        polling = false;
      } else if (reply instanceof PollReply.Accepted(_, _, _, TableUpdate update, _, _)
          && update != null) {
        stamp =
            new TableStamp(
                update.version(),
                update.leaderships().isEmpty()
                    ? stamp.leadershipId()
                    : update.leaderships().getLast().leadershipId());
        gateways = update.gateways() == null ? gateways : update.gateways().gateways();
      }
    }

    private void sendPoll() {
      if (polling) {
        cluster.core.handleGatewayPoll(
            this,
            new GatewayPoll(
                clusterId,
                descriptor,
                ++sequence,
                stamp,
                listed,
                VersionRange.THIS_RELEASE,
                "",
                List.of()));
      }
      cluster.scheduler.scheduleMs(100, this::sendPoll);
    }
  }

  @Test
  void publishesTheGatewaysAndRemovesSilentClosedAndStoppingOnes() {
    var silent = new ModelGateway("d", "d:1");
    var closed = new ModelGateway("c", "c:1");
    var stopping = new ModelGateway("b", "b:1");
    var observer = new ModelGateway("a", "a:1");
    cluster.runFor(200);
    assertThat(listGatewayIds()).containsExactly("a", "b", "c", "d");
    assertThat(observer.gateways).hasSize(4);

    silent.polling = false;
    closed.polling = false;
    cluster.core.handleConnectionClose(closed);
    stopping.listed = false;
    cluster.runFor(300);
    assertThat(listGatewayIds()).containsExactly("a", "c", "d");
    cluster.runFor(500);
    assertThat(listGatewayIds()).containsExactly("a", "d");
    cluster.runFor(2500);
    assertThat(observer.gateways).containsExactly(observer.descriptor);

    silent.polling = true;
    cluster.runFor(300);
    assertThat(listGatewayIds()).containsExactly("a", "d");
  }

  @Test
  void keepsTheListAcrossALeaderChange() {
    var delayed = new ModelGateway("a", "a:1");
    var vanished = new ModelGateway("b", "b:1");
    cluster.runFor(200);
    delayed.polling = false;
    vanished.polling = false;
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(2000);
    assertThat(listGatewayIds()).containsExactly("a", "b");

    delayed.polling = true;
    cluster.runFor(2000);
    assertThat(listGatewayIds()).containsExactly("a");
  }

  @Test
  void rejectsASecondLiveProcessWithTheSameId() {
    var owner = new ModelGateway("a", "a:1");
    cluster.runFor(200);
    var rival = new ModelGateway("a", "other:1");
    cluster.runFor(2000);

    assertThat(rival.rejection).contains("gatewayId=a is in use", "a:1");
    assertThat(owner.gateways).containsExactly(owner.descriptor);
  }

  @Test
  void replacesASilentProcessOnAnotherHost() {
    var owner = new ModelGateway("a", "a:1");
    cluster.runFor(200);
    owner.polling = false;
    var successor = new ModelGateway("a", "other:1");
    cluster.runFor(3500);

    assertThat(successor.gateways).containsExactly(successor.descriptor);
  }

  @Test
  void rejectsAGatewayOfAnotherCluster() {
    var gateway = new ModelGateway("a", "a:1");
    gateway.clusterId = 2;
    cluster.runFor(200);

    assertThat(gateway.rejection).contains("clusterId=2");
    assertThat(listGatewayIds()).isEmpty();
  }

  @Test
  void rejectsATableOfAnotherHistoryOnlyWithAMajority() {
    cluster.hasMajority = false;
    var gateway = new ModelGateway("a", "a:1");
    gateway.stamp = new TableStamp(1, /* leadershipId= */ 7);
    cluster.runFor(1000);
    assertThat(gateway.rejection).isEmpty();

    cluster.hasMajority = true;
    cluster.runFor(2000);
    assertThat(gateway.rejection).contains("a history that the controllers no longer have");
    assertThat(listGatewayIds()).isEmpty();
  }

  @Test
  void rejectsAGatewayBeforeTheUpgradeIsFinalized() {
    cluster = new ModelCluster(3, ClusterVersion.RELEASE_1_1);
    var gateway = new ModelGateway("a", "a:1");
    cluster.runFor(200);

    assertThat(gateway.rejection).contains("chainlog cluster finalize-upgrade");
  }

  @Test
  void refusesTheFinalizationWhileAGatewayRunsThePreviousRelease() {
    cluster = new ModelCluster(3, ClusterVersion.RELEASE_1_2);
    var outdated = new ModelGateway("a", "a:1", ClusterVersion.RELEASE_1_2);
    var _ = new ModelGateway("b", "b:1");
    cluster.runFor(200);
    var finalization = new AdminRequest.FinalizeUpgrade(false);

    cluster.assertRefusal(cluster.sendAdmin(finalization), "without support for version 5: a");

    outdated.polling = false;
    cluster.runFor(4000);
    cluster.sendAdmin(finalization);
    assertThat(cluster.getStatus().clusterVersion()).isEqualTo(ClusterVersion.LATEST);
  }

  private List<String> listGatewayIds() {
    return cluster.getStatus().gateways().stream().map(GatewayStatus::id).toList();
  }
}

package io.chainlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.Quota;
import io.chainlog.cluster.RepairOrders;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.controller.state.ClusterSettings;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.StateCodec;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A new field of the table needs a source in an adoption, or a reason why its default is safe. */
class AdoptedFieldsTest {
  /** The new controllers have their own addresses, and a copy limit only delays repairs. */
  private static final String[] RESET_SETTINGS = {
    "controllerAddresses", "addressesByControllerId", "restore", "copyLimitBytesPerSecond"
  };

  private static final List<String> LOG_FIELDS_FROM_CATALOG =
      List.of("topic", "index", "logId", "dataLosses");

  private static final List<String> LOG_FIELDS_FROM_REPORTS =
      List.of("chain", "repairs", "epoch", "epochs", "holders", "trimOffset", "acceptedLosses");

  /** The recovery, the planners or an archiver set these again. */
  private static final List<String> LOG_FIELDS_PLANNED_AGAIN =
      List.of(
          "mode",
          "members",
          "learners",
          "requiresLeaseWait",
          "activeEpoch",
          "referencePosition",
          "move",
          "copyTargets",
          "deletions",
          "copyRestrictions",
          "outOfSpace",
          "needsLearners",
          "archive",
          "archiveHistoryId",
          "archivePosition",
          "awaitedIdHolders",
          "archiveSearch");

  /** Without these, a log waits for a catalog or an operator, or confirms fewer entries. */
  private static final List<String> LOG_FIELDS_WITH_SAFE_DEFAULT =
      List.of(
          "lostRanges",
          "lossPreviewEpoch",
          "lossPreviewPosition",
          "committedTermStarts",
          "timeLimits",
          "admittedNodeIds");

  @Test
  void classifiesEveryFieldOfALog() {
    assertThat(
            Stream.of(LogRecord.class, ChainConfiguration.class, RepairOrders.class)
                .flatMap(type -> Arrays.stream(type.getRecordComponents()))
                .map(RecordComponent::getName))
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(
                    LOG_FIELDS_FROM_CATALOG,
                    LOG_FIELDS_FROM_REPORTS,
                    LOG_FIELDS_PLANNED_AGAIN,
                    LOG_FIELDS_WITH_SAFE_DEFAULT)
                .flatMap(List::stream)
                .toList());
  }

  @Test
  void recoversEverySettingThatIsNotListedAsReset() throws ReflectiveOperationException {
    var cluster = ModelCluster.startCluster(3, 1, 0);
    cluster.sendAdmin(new AdminRequest.SetSiteOutageWait(7_200_000));
    cluster.sendAdmin(new AdminRequest.SetQuota(Quota.Subject.CLIENT_ID, "truck-*", 5000));
    cluster.runFor(1000);
    ClusterSettings expected = cluster.core.copyState().settings();
    for (RecordComponent component : ClusterSettings.class.getRecordComponents()) {
      if (!List.of(RESET_SETTINGS).contains(component.getName())) {
        assertThat(component.getAccessor().invoke(expected))
            .as("the test must set %s", component.getName())
            .isNotEqualTo(component.getAccessor().invoke(new ClusterState().getSettings()));
      }
    }
    cluster.replaceLeader(StateCodec.encodeSnapshot(new ClusterState().createSnapshot()));
    cluster.runFor(5000);

    cluster.sendAdmin(new AdminRequest.AdoptNodeState(List.of(), false));

    assertThat(cluster.core.copyState().settings())
        .usingRecursiveComparison()
        .ignoringFields(RESET_SETTINGS)
        .isEqualTo(expected);
  }
}

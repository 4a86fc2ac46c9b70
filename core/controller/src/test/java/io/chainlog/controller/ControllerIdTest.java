package io.chainlog.controller;

import io.chainlog.cluster.admin.AdminRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControllerIdTest {
  @Test
  void refusesFormerIdAtOtherAddressAfterSnapshot() {
    var cluster = new ModelCluster(1);
    cluster.followerIds = List.of("c1");
    cluster.runFor(500);
    cluster.followerIds = List.of("c2");
    cluster.runFor(500);
    cluster.replaceLeader(cluster.core.createSnapshot());
    cluster.runFor(500);

    var response =
        cluster.sendAdmin(new AdminRequest.ReplaceController("c2", "c1", "new:2", "new:1", false));

    cluster.assertRefusal(response, "'c1' has been used at c1:1");
  }
}

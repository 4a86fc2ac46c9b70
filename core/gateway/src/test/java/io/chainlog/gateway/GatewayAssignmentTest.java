package io.chainlog.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.LogRoute;
import org.junit.jupiter.api.Test;

class GatewayAssignmentTest {
  private static final int MAX_NUMBER = GatewayAssignment.NUMBER_COUNT - 1;

  @Test
  void encodesEveryFieldInAGatewayEpoch() {
    var highest =
        new GatewayAssignment(
            GatewayAssignment.MAX_MOVE_COUNT,
            GatewayAssignment.SEED_COUNT - 1,
            MAX_NUMBER,
            MAX_NUMBER);
    var mixed = new GatewayAssignment(1, 2, 3, 4);

    assertThat(highest.encodeEpoch()).isEqualTo(Long.MAX_VALUE);
    assertThat(new GatewayAssignment(0, 0, 0, 0).encodeEpoch())
        .isEqualTo(LogRoute.MIN_GATEWAY_EPOCH);
    assertThat(GatewayAssignment.decodeEpoch(mixed.encodeEpoch())).isEqualTo(mixed);
    assertThat(GatewayAssignment.decodeEpoch(highest.encodeEpoch())).isEqualTo(highest);
  }

  @Test
  void raisesTheEpochWithEveryMove() {
    var current = new GatewayAssignment(7, 9, MAX_NUMBER, MAX_NUMBER - 1);

    assertThat(current.moveTo(1, GatewayAssignment.NO_GATEWAY).encodeEpoch())
        .isGreaterThan(current.encodeEpoch());
  }
}

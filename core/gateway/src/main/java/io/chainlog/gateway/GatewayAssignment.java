package io.chainlog.gateway;

import io.chainlog.protocol.LogRoute;

/**
 * A device's two gateways, as the epoch of its route encodes them. A poll names that epoch, so any
 * gateway knows the assignment and can replace it with a higher epoch, without shared state.
 *
 * <pre>
 * bit 62     set: {@link LogRoute#MIN_GATEWAY_EPOCH}
 * 42 to 61   move count
 * 28 to 41   seed
 * 14 to 27   primary
 *  0 to 13   spare
 * </pre>
 *
 * @param seed determines the order in which the device prefers the gateways
 * @param primary a {@linkplain PeerGateways.Peer#getNumber number}
 * @param spare a number, or {@link #NO_GATEWAY}
 */
record GatewayAssignment(int moveCount, int seed, int primary, int spare) {
  static final int NO_GATEWAY = 0;
  static final int SEED_COUNT = 1 << 14;
  static final int NUMBER_COUNT = 1 << 14;
  static final int MAX_MOVE_COUNT = (1 << 20) - 1;

  static GatewayAssignment decodeEpoch(long epoch) {
    return new GatewayAssignment(
        (int) (epoch >> 42) & MAX_MOVE_COUNT,
        (int) (epoch >> 28) & (SEED_COUNT - 1),
        (int) (epoch >> 14) & (NUMBER_COUNT - 1),
        (int) epoch & (NUMBER_COUNT - 1));
  }

  long encodeEpoch() {
    return LogRoute.MIN_GATEWAY_EPOCH
        | (long) moveCount << 42
        | (long) seed << 28
        | (long) primary << 14
        | spare;
  }

  GatewayAssignment moveTo(int nextPrimary, int nextSpare) {
    return new GatewayAssignment(moveCount + 1, seed, nextPrimary, nextSpare);
  }
}

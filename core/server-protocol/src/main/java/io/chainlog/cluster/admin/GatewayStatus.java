package io.chainlog.cluster.admin;

import io.chainlog.cluster.GatewayDescriptor;

/** A registered gateway; see {@link GatewayDescriptor}. */
public record GatewayStatus(
    String id,
    String address,
    String httpAddress,
    String kafkaAddress,
    String site,
    int latestVersion) {
  public static GatewayStatus createStatus(GatewayDescriptor gateway) {
    return new GatewayStatus(
        gateway.gatewayId(),
        gateway.clientAddress(),
        gateway.httpAddress(),
        gateway.kafkaAddress(),
        gateway.site(),
        gateway.latestVersion());
  }
}

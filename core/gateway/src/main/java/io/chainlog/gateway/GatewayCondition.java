package io.chainlog.gateway;

import java.util.List;

/**
 * What a gateway has found out about its own links.
 *
 * @param fault why its clients should use other gateways, or an empty string
 * @param unreachedNodeIds the members and standbys that have not answered it for seconds
 * @param reachesMember false if the table has members, and none of them answers
 */
public record GatewayCondition(String fault, List<String> unreachedNodeIds, boolean reachesMember) {
  public static final GatewayCondition HEALTHY = new GatewayCondition("", List.of(), true);

  public boolean hasFault() {
    return !fault.isEmpty();
  }
}

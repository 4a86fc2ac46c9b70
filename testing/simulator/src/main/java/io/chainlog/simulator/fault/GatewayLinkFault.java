package io.chainlog.simulator.fault;

import static io.chainlog.simulator.cluster.SimulatedCluster.isController;
import static io.chainlog.simulator.cluster.SimulatedCluster.isGateway;
import static io.chainlog.simulator.cluster.SimulatedCluster.isNode;

import io.chainlog.protocol.Request;
import io.chainlog.simulator.runtime.Network;

/** The loss of some links of a running gateway. Nodes, controllers and devices keep their own. */
public enum GatewayLinkFault {
  NO_TRAFFIC_TO_NODES,
  NO_TRAFFIC_FROM_NODES,
  NO_TRAFFIC_TO_ONE_NODE,
  NO_TRAFFIC_FROM_ONE_NODE,
  ONLY_ONE_NODE,
  ONE_NODE_WITHOUT_ANY_GATEWAY,
  NO_TRAFFIC_TO_CONTROLLERS,
  NO_TRAFFIC_FROM_CONTROLLERS,
  NO_TRAFFIC_TO_GATEWAYS,

  /** As with a wrong egress rule: it still answers the other gateways and polls the controllers. */
  NO_OUTBOUND_LINKS,

  NO_TRAFFIC_FROM_SERVERS,
  NO_TRAFFIC_FROM_DEVICES;

  /** Returns whether a path from the devices to every chain needs a second gateway. */
  public boolean needsOtherGateway() {
    return this != NO_TRAFFIC_TO_ONE_NODE
        && this != NO_TRAFFIC_FROM_ONE_NODE
        && this != ONE_NODE_WITHOUT_ANY_GATEWAY;
  }

  /** Returns the rule that matches the lost messages. Only some faults concern {@code node}. */
  public Network.Rule createRule(String gateway, String node) {
    return (from, to, message) ->
        switch (this) {
          case NO_TRAFFIC_TO_NODES -> from.equals(gateway) && isNode(to);
          case NO_TRAFFIC_FROM_NODES -> isNode(from) && to.equals(gateway);
          case NO_TRAFFIC_TO_ONE_NODE -> from.equals(gateway) && to.equals(node);
          case NO_TRAFFIC_FROM_ONE_NODE -> from.equals(node) && to.equals(gateway);
          case ONLY_ONE_NODE -> from.equals(gateway) && isNode(to) && !to.equals(node);
          case ONE_NODE_WITHOUT_ANY_GATEWAY -> isGateway(from) && to.equals(node);
          case NO_TRAFFIC_TO_CONTROLLERS -> from.equals(gateway) && isController(to);
          case NO_TRAFFIC_FROM_CONTROLLERS -> isController(from) && to.equals(gateway);
          case NO_TRAFFIC_TO_GATEWAYS -> from.equals(gateway) && isGateway(to);
          case NO_OUTBOUND_LINKS ->
              from.equals(gateway) && (isNode(to) || (isGateway(to) && message instanceof Request));
          case NO_TRAFFIC_FROM_SERVERS -> isServer(from) && to.equals(gateway);
          case NO_TRAFFIC_FROM_DEVICES -> !isServer(from) && to.equals(gateway);
        };
  }

  private static boolean isServer(String machine) {
    return isNode(machine) || isGateway(machine) || isController(machine);
  }
}

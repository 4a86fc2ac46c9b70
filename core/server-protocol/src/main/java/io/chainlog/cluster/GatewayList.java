package io.chainlog.cluster;

import java.util.List;

/** The registered gateways, sorted by id. */
public record GatewayList(List<GatewayDescriptor> gateways) {}

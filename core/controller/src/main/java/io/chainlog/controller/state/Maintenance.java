package io.chainlog.controller.state;

import java.util.List;

/**
 * A grant to stop a node.
 *
 * @param endTimeMs the cluster time at which it expires
 * @param logIds the logs that keep the node's position in their chains vacant
 */
public record Maintenance(long endTimeMs, List<Integer> logIds) {}

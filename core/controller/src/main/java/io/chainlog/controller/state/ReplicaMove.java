package io.chainlog.controller.state;

/** A planned move of a replica. The source stays a member until the target is serving. */
public record ReplicaMove(String sourceNode, String targetNode) {}

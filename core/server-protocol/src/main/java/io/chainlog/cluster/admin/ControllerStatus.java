package io.chainlog.cluster.admin;

/**
 * A member of the controller group. It takes polls at {@code address}. Only a leader knows whether
 * the others are {@code up}.
 */
public record ControllerStatus(String id, String address, boolean leader, boolean up) {}

package io.chainlog.cluster.admin;

/** A member of the controller group. It takes polls at {@code address}. */
public record ControllerStatus(String id, String address, boolean leader) {}

package io.chainlog.cluster.admin;

/** A request as the leader gets it. {@code credentialId} is empty if security is off. */
public record AdminCall(AdminRequest request, AdminCondition condition, String credentialId) {
  public AdminCall(AdminRequest request) {
    this(request, AdminCondition.NONE, "");
  }
}

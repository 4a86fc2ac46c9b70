package io.chainlog.launcher;

import io.chainlog.cluster.admin.AdminResponse;

/** The controllers refused an admin request, or did not decide it in time. */
public final class AdminRequestException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final AdminResponse.Code code;

  AdminRequestException(AdminResponse.Code code, String message) {
    super(message);
    this.code = code;
  }

  public AdminResponse.Code getCode() {
    return code;
  }
}

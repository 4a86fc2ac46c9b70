package io.chainlog.controller.admin;

/** The requests that this controller process has handled. */
public final class RequestCounts {
  private long pollCount;
  private long adminRequestCount;

  public void countPoll() {
    pollCount++;
  }

  public void countAdminRequest() {
    adminRequestCount++;
  }

  long getPollCount() {
    return pollCount;
  }

  long getAdminRequestCount() {
    return adminRequestCount;
  }
}

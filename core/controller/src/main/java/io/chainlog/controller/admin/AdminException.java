package io.chainlog.controller.admin;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.controller.state.ClusterState;

/** Refuses an admin request. It becomes an {@link AdminResponse.Failure}. */
final class AdminException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final AdminResponse.Code code;

  private AdminException(AdminResponse.Code code, String message) {
    super(message.replaceAll("\\p{Cntrl}", "?"));
    this.code = code;
  }

  static AdminException rejectArgument(String message) {
    return new AdminException(AdminResponse.Code.INVALID_ARGUMENT, message);
  }

  static AdminException rejectName(String message) {
    return new AdminException(AdminResponse.Code.NOT_FOUND, message);
  }

  static AdminException rejectState(String message) {
    return new AdminException(AdminResponse.Code.FAILED_PRECONDITION, message);
  }

  /** Refuses {@code feature} until the cluster has committed {@code requiredVersion}. */
  static void checkClusterVersion(ClusterState state, int requiredVersion, String feature) {
    if (state.getClusterVersion() < requiredVersion) {
      throw rejectState(
          ClusterVersion.formatRefusal(feature, requiredVersion, state.getClusterVersion()));
    }
  }

  static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw rejectArgument(
          max == Long.MAX_VALUE
              ? "%s must be at least %d, but is %d".formatted(name, min, value)
              : "%s must be from %d to %d, but is %d".formatted(name, min, max, value));
    }
  }

  AdminResponse toResponse() {
    return new AdminResponse.Failure(code, String.valueOf(getMessage()));
  }

  static AdminException rejectNode(String nodeId) {
    return rejectName("node '%s' is not registered".formatted(nodeId));
  }
}

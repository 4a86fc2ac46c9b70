package io.chainlog.controller;

import io.chainlog.cluster.GatewayDescriptor;
import io.chainlog.cluster.admin.AdminChange;
import io.chainlog.controller.retention.RetentionRules;
import io.chainlog.controller.state.Change;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the committed changes that operators need to see to the process log. */
final class ChangeLogger {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);

  private ChangeLogger() {}

  static void logChange(Change change) {
    switch (change) {
      case Change.PutLog put when put.cause() != null -> {
        Change.Cause cause = Objects.requireNonNull(put.cause());
        LOGGER.info(
            "Log {} epoch {} {} {}: {}",
            put.log().formatName(),
            put.log().chain().epoch(),
            cause.kind(),
            put.log().getMemberIds(),
            cause.reason());
      }
      case Change.PutTopic put when put.topic().ageLimitSuspended() ->
          LOGGER.warn("{}", RetentionRules.formatSuspension(put.topic()));
      case Change.RecordAdminChange(AdminChange admin) ->
          LOGGER.info(
              "Admin change: revision={} credentialId='{}' request={}",
              admin.revision(),
              admin.credentialId(),
              admin.request());
      case Change.PutGateways put ->
          LOGGER.info(
              "Gateways: {}", put.gateways().stream().map(GatewayDescriptor::gatewayId).toList());
      default -> {}
    }
  }
}

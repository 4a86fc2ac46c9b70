package io.chainlog.controller.admin;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.retention.ArchiveRules;
import io.chainlog.controller.state.ArchiveProgress;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import java.util.List;
import java.util.regex.Pattern;

/** Records what archivers report. A report may be repeated, delayed or from an earlier history. */
final class ArchiveReports {
  private static final int MAX_FAILURE_LENGTH = 1500;
  private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");
  private static final Pattern CONTROL_CHARACTERS = Pattern.compile("\\p{Cc}+");

  private ArchiveReports() {}

  static AdminOutcome planReport(
      AdminRequest.ArchiverRequest request, ClusterState state, ChainView view) {
    LogRecord log = view.log();
    if (!view.topic().archive().isWritable()
        || request.historyId() != ArchiveRules.computeHistoryId(state, log)) {
      throw AdminException.rejectState(
          "log %s is not archived in history_id=%d"
              .formatted(log.formatName(), request.historyId()));
    }
    ArchiveProgress progress = ArchiveProgress.findProgress(view.topic(), log);
    boolean isConfirmed = progress.historyId() == request.historyId();
    ArchiveProgress next =
        switch (request) {
          case AdminRequest.CheckArchiveHistory _ -> progress;
          case AdminRequest.ReportArchivedOffset report ->
              isConfirmed && report.offset() < progress.archivedOffset()
                  ? progress
                  : createProgress(progress.archiveId(), report);
          // Another archiver has succeeded since, and the log may have been trimmed under this one.
          case AdminRequest.ReportArchiveFailure report
              when isConfirmed && report.archivedOffset() < progress.archivedOffset() ->
              progress;
          case AdminRequest.ReportArchiveFailure report ->
              progress.withFailure(formatFailure(report.message()), report.damaged());
        };
    return AdminOutcome.createResult(
        false,
        next.equals(progress)
            ? List.of()
            : List.of(new Change.PutLog(log.editLog().setArchive(next).buildLog(), null)),
        List.of());
  }

  private static ArchiveProgress createProgress(
      long archiveId, AdminRequest.ReportArchivedOffset report) {
    AdminException.checkRange("offset", report.offset(), 0, Long.MAX_VALUE);
    AdminException.checkRange("timestamp_ms", report.timestampMs(), 0, Long.MAX_VALUE);
    if (!DIGEST.matcher(report.digest()).matches()) {
      throw AdminException.rejectArgument("digest does not match " + DIGEST);
    }
    return new ArchiveProgress(
        archiveId,
        report.historyId(),
        report.offset(),
        report.digest(),
        report.timestampMs(),
        "",
        false);
  }

  private static String formatFailure(String message) {
    if (message.isBlank()) {
      throw AdminException.rejectArgument("message is empty");
    }
    return CONTROL_CHARACTERS
        .matcher(message.substring(0, Math.min(message.length(), MAX_FAILURE_LENGTH)))
        .replaceAll(" ");
  }
}

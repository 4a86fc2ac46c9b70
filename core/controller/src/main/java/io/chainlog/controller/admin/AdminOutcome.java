package io.chainlog.controller.admin;

import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.controller.state.Change;
import java.util.List;

/** The changes that an admin request makes, and its response once they have committed. */
public record AdminOutcome(List<Change> changes, AdminResponse response) {
  static AdminOutcome createAnswer(AdminResponse response) {
    return new AdminOutcome(List.of(), response);
  }

  static AdminOutcome createResult(
      boolean preview, List<? extends Change> changes, List<String> effects) {
    return new AdminOutcome(
        preview ? List.of() : List.copyOf(changes), new AdminResponse.Result(!preview, effects));
  }

  static AdminOutcome createResult(boolean preview, Change change, String effect) {
    return createResult(preview, List.of(change), List.of(effect));
  }
}

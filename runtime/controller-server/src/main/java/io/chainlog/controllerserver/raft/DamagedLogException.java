package io.chainlog.controllerserver.raft;

import java.io.IOException;

/** The Raft files were read without an I/O error, and their content is invalid or incomplete. */
final class DamagedLogException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedLogException(String message) {
    super(message);
  }
}

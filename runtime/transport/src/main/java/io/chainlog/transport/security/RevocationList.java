package io.chainlog.transport.security;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;

/** The text of a revocation file, which is empty if there is none, and its normalized ids. */
record RevocationList(String text, Set<String> ids) {
  /** An interrupted copy leaves a prefix of the file, which must not lift the other revocations. */
  void checkNotTruncated(Path file, RevocationList previous) throws IOException {
    if (previous.text.startsWith(text) && !ids.containsAll(previous.ids)) {
      throw new IOException(
          file
              + " is a truncated copy of its previous contents; copy it again, or append a new # comment to lift its last revocations");
    }
  }

  /** Omits the text, which may contain tokens. */
  @Override
  public String toString() {
    return "RevocationList[idCount=" + ids.size() + "]";
  }
}

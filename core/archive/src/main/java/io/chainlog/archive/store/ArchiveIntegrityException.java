package io.chainlog.archive.store;

import static java.util.Objects.requireNonNull;

/** An object is missing, damaged or foreign. The message names it. */
public final class ArchiveIntegrityException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private ArchiveIntegrityException(String url, String state, String detail) {
    super("object %s is %s: %s".formatted(url, state, detail));
  }

  public static ArchiveIntegrityException createMissing(String url, String detail) {
    return new ArchiveIntegrityException(url, "missing", detail);
  }

  public static ArchiveIntegrityException createDamaged(String url, String detail) {
    return new ArchiveIntegrityException(url, "damaged", detail);
  }

  /** The object is intact, but belongs to another key, log or history. */
  public static ArchiveIntegrityException createForeign(String url, String detail) {
    return new ArchiveIntegrityException(url, "foreign", detail);
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}

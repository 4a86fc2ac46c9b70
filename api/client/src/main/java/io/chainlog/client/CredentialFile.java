package io.chainlog.client;

import io.chainlog.platform.SecurityFileReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A credential that is read for each new connection, so that a renewal needs no restart. */
final class CredentialFile implements Supplier<String> {
  private static final Logger LOGGER = LoggerFactory.getLogger(CredentialFile.class);

  private final Path file;
  private volatile String lastCredential;

  CredentialFile(Path file) {
    this.file = file;
    try {
      lastCredential = readCredential();
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** Removes the byte-order mark and the line terminator that a file's text may have. */
  static String stripCredential(String text) {
    return text.replace("\uFEFF", "").strip();
  }

  /** Returns the previous credential if the file is absent or empty, as it is during a rewrite. */
  @Override
  public String get() {
    try {
      lastCredential = readCredential();
    } catch (IOException e) {
      LOGGER.warn("using the previous credential: {}", e.getMessage());
    }
    return lastCredential;
  }

  private String readCredential() throws IOException {
    List<String> lines = SecurityFileReader.readLines(file);
    if (lines.size() != 1) {
      throw new IOException(
          "credential file %s has lineCount=%d, expected 1".formatted(file, lines.size()));
    }
    return lines.get(0);
  }
}

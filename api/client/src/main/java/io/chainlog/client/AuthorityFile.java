package io.chainlog.client;

import io.chainlog.platform.SecurityFileReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;

/** The last valid certificates of a PEM file that may be replaced. Thread-safe. */
final class AuthorityFile implements Supplier<List<X509Certificate>> {
  private final Path file;
  private List<X509Certificate> authorities;

  AuthorityFile(Path file) throws IOException {
    this.file = file;
    authorities = SecurityFileReader.readCertificates(file);
  }

  @Override
  public synchronized List<X509Certificate> get() {
    try {
      // A second read of a named pipe would block.
      if (Files.isRegularFile(file)) {
        authorities = SecurityFileReader.readCertificates(file);
      }
    } catch (IOException e) {
      // The file may be partly written. The next connection reads it again.
    }
    return List.copyOf(authorities);
  }
}

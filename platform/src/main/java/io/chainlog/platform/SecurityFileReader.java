package io.chainlog.platform;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;

/** Reads security files for clients and servers, so that both accept the same copy of a file. */
public final class SecurityFileReader {
  private SecurityFileReader() {}

  /** Returns the PEM certificates in {@code file}, of which there is at least one. */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    var input = new ByteArrayInputStream(readText(file).getBytes(StandardCharsets.UTF_8));
    try {
      var certificates = CertificateFactory.getInstance("X.509").generateCertificates(input);
      if (certificates.isEmpty()) {
        throw new IOException(file + " holds no certificate");
      }
      return certificates.stream().map(X509Certificate.class::cast).toList();
    } catch (CertificateException exception) {
      throw new IOException(file + " is not a PEM certificate file: " + exception, exception);
    }
  }

  /** Returns the lines of {@link #readLines} as one string. PEM parsers reject trailing spaces. */
  public static String readText(Path file) throws IOException {
    return String.join("\n", readLines(file)) + "\n";
  }

  /** Returns the non-blank lines of {@code file}, stripped and without byte-order marks. */
  public static List<String> readLines(Path file) throws IOException {
    try {
      return Files.readString(file)
          .replace("\uFEFF", "")
          .lines()
          .map(String::strip)
          .filter(line -> !line.isEmpty())
          .toList();
    } catch (NoSuchFileException exception) {
      throw new IOException("security file " + file + " does not exist", exception);
    } catch (AccessDeniedException exception) {
      throw new IOException("cannot read security file " + file + ": permission denied", exception);
    }
  }
}

package io.chainlog.platform;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads security files for clients and servers, so that both accept the same copy of a file. */
public final class SecurityFileReader {
  /** A block starts a line or directly follows another, so a commented-out one is not trusted. */
  private static final Pattern CERTIFICATE_BODY =
      Pattern.compile(
          "(?:^(?:\\xEF\\xBB\\xBF)?|\\G)\\h*-----BEGIN CERTIFICATE-----([^-]*)(?:-----END CERTIFICATE-----)?",
          Pattern.MULTILINE | Pattern.UNIX_LINES);

  /** A server exits when its heap is full, so a wrong file must be refused before it is parsed. */
  private static final int MAX_BYTES =
      (int) Math.min(1 << 28, Runtime.getRuntime().maxMemory() / 16);

  private static final int MAX_LINE_COUNT = MAX_BYTES / 64;

  private SecurityFileReader() {}

  /**
   * Returns the PEM certificates in {@code file}, of which there is at least one. Text between them
   * is ignored, as RFC 7468 requires and the JDK's PEM parser does not.
   */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    // Without UNIX_LINES, the byte 0x85 of a UTF-8 character would end a comment's line.
    String text = readString(file, StandardCharsets.ISO_8859_1).replace('\r', '\n');
    Matcher matcher = CERTIFICATE_BODY.matcher(text);
    try {
      var factory = CertificateFactory.getInstance("X.509");
      List<X509Certificate> certificates = new ArrayList<>();
      while (matcher.find()) {
        String body = matcher.group(1).replaceAll("\\s", "");
        var input = new ByteArrayInputStream(Base64.getDecoder().decode(body));
        certificates.add((X509Certificate) factory.generateCertificate(input));
      }
      if (certificates.isEmpty()) {
        throw new IOException(file + " holds no PEM certificate");
      }
      return certificates;
    } catch (CertificateException | IllegalArgumentException exception) {
      throw new IOException(file + " is not a PEM certificate file: " + exception, exception);
    }
  }

  /** Returns the non-blank lines of {@code file}, stripped and without byte-order marks. */
  public static List<String> readLines(Path file) throws IOException {
    return splitLines(file, readString(file, StandardCharsets.UTF_8));
  }

  /** Like {@link #readLines}, for the {@code content} that the caller has read from the file. */
  public static List<String> splitLines(Path file, String content) throws IOException {
    String text = content.replace("\uFEFF", "");
    if (text.lines().count() > MAX_LINE_COUNT) {
      throw new IOException(
          "security file %s exceeds maxLineCount=%d, which depends on the heap"
              .formatted(file, MAX_LINE_COUNT));
    }
    return text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
  }

  /** Returns the text of {@code file}, and fails if that is too large for the heap. */
  public static String readString(Path file, Charset charset) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      checkSize(file, Files.size(file));
      // The file may still be growing.
      byte[] bytes = input.readNBytes(MAX_BYTES + 1);
      checkSize(file, bytes.length);
      return charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (NoSuchFileException exception) {
      throw new IOException("security file " + file + " does not exist", exception);
    } catch (AccessDeniedException exception) {
      throw new IOException("cannot read security file " + file + ": permission denied", exception);
    } catch (CharacterCodingException exception) {
      throw new IOException("security file " + file + " is not " + charset + " text", exception);
    }
  }

  private static void checkSize(Path file, long byteCount) throws IOException {
    if (byteCount > MAX_BYTES) {
      throw new IOException(
          "security file %s exceeds maxBytes=%d, which depends on the heap"
              .formatted(file, MAX_BYTES));
    }
  }
}

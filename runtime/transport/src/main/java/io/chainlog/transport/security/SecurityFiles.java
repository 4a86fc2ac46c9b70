package io.chainlog.transport.security;

import io.chainlog.platform.SecurityFileReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;

/** The names and formats of the files in an authority directory and a member directory. */
public final class SecurityFiles {
  /** PEM certificates of the trusted authorities. Clients get a copy of this file. */
  public static final String CA_CERTIFICATE = "ca.crt";

  static final String CA_KEY = "ca.key";
  static final String MEMBER_CERTIFICATE = "member.crt";
  static final String MEMBER_KEY = "member.key";

  /** One Base64 key a line. The first signs credentials, and each one verifies them. */
  static final String CREDENTIAL_KEYS = "credential.keys";

  /** Optional. One credential or credential id a line. */
  static final String REVOKED_CREDENTIALS = "revoked-credentials";

  static final int CREDENTIAL_KEY_BYTES = 32;

  private static final Pattern FIELD_SEPARATOR = Pattern.compile("[\\h,;#\"']+");
  private static final Pattern WORD_SEPARATOR =
      Pattern.compile("[`=:(){}<>\\[\\]\\p{Cf}\\p{Pi}\\p{Pf}]+");

  private static final Pattern COMMENT_START = Pattern.compile("\\h*#");

  private SecurityFiles() {}

  static PrivateKey readPrivateKey(Path file) throws IOException {
    String text = String.join("\n", SecurityFileReader.readLines(file));
    try (var parser = new PEMParser(new StringReader(text))) {
      return new JcaPEMKeyConverter()
          .getPrivateKey(
              switch (parser.readObject()) {
                case PrivateKeyInfo key -> key;
                case PEMKeyPair pair -> pair.getPrivateKeyInfo();
                case null, default -> throw new IOException("no key found");
              });
    } catch (IOException | IllegalStateException exception) {
      throw new IOException(file + " is not an unencrypted PEM private key", exception);
    }
  }

  static List<byte[]> readCredentialKeys(Path file) throws IOException {
    String error =
        "%s must hold one Base64 key of at least %d bytes on each line"
            .formatted(file, CREDENTIAL_KEY_BYTES);
    try {
      List<byte[]> keys =
          SecurityFileReader.readLines(file).stream().map(Base64.getDecoder()::decode).toList();
      if (keys.isEmpty() || keys.stream().anyMatch(key -> key.length < CREDENTIAL_KEY_BYTES)) {
        throw new IOException(error);
      }
      return keys;
    } catch (IllegalArgumentException exception) {
      throw new IOException(error, exception);
    }
  }

  /**
   * An id may be any string, so no line can be refused as malformed. Each line and each word before
   * its comment counts, because a comment, a quote or a separator must not leave a credential
   * valid. An empty or zeroed file is refused, because an interrupted copy leaves one.
   */
  static RevocationList readRevocations(Path file) throws IOException {
    if (Files.notExists(file, LinkOption.NOFOLLOW_LINKS)) {
      return new RevocationList("", Set.of());
    }
    String text = SecurityFileReader.readString(file, StandardCharsets.UTF_8);
    return new RevocationList(text, parseRevokedIds(file, text));
  }

  private static Set<String> parseRevokedIds(Path file, String text) throws IOException {
    List<String> lines = SecurityFileReader.splitLines(file, text);
    if (lines.isEmpty() || lines.stream().anyMatch(line -> line.contains("\0"))) {
      throw new IOException(
          file
              + " is empty or has zero bytes; copy it again, or leave a # comment in it to revoke nothing");
    }
    return lines.stream()
        .filter(line -> !line.startsWith("#"))
        .flatMap(SecurityFiles::listPossibleIds)
        .map(Credential::parseId)
        .map(SecurityFiles::normalizeId)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** An id may contain {@code #}, so the text before each one counts as a whole too. */
  private static Stream<String> listPossibleIds(String line) {
    List<String> prefixes =
        Stream.concat(
                COMMENT_START
                    .matcher(line)
                    .results()
                    .map(match -> line.substring(0, match.start())),
                Stream.of(line))
            .toList();
    String content = prefixes.getFirst();
    Stream<String> words =
        Stream.concat(Stream.of(content), FIELD_SEPARATOR.splitAsStream(content))
            .flatMap(field -> Stream.concat(Stream.of(field), WORD_SEPARATOR.splitAsStream(field)));
    return Stream.concat(prefixes.stream(), words);
  }

  /** Ids are compared without case, because some tools print a UUID in upper case. */
  static String normalizeId(String id) {
    return id.toLowerCase(Locale.ROOT);
  }
}

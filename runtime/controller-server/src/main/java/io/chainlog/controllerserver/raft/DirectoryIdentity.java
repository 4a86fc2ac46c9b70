package io.chainlog.controllerserver.raft;

import io.chainlog.platform.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The content of a controller directory's {@code identity} file: one line of text with a checksum.
 *
 * @param groupId identifies one history of the Raft log, or 0 before the first commit
 * @param restoredTerm the term of the last entry when an operator restored from this log, or 0
 */
public record DirectoryIdentity(String controllerId, long groupId, long restoredTerm) {
  private static final int FORMAT_VERSION = 2;
  private static final Pattern LINE =
      Pattern.compile("(chainlog-controller version=(\\d+) (.*)) crc32c=(\\p{XDigit}+)\\s*");
  private static final Pattern FIELDS =
      Pattern.compile("id=(\\S+) group=(-?\\d+) restored_term=(\\d+)");

  /** Returns the identity, or empty if the file is absent or damaged. */
  static Optional<DirectoryIdentity> readIdentity(Path file) throws IOException {
    if (!DurableFiles.isPresent(file)) {
      return Optional.empty();
    }
    Matcher line = matchLine(RepeatedReads.readFile(file, content -> matchLine(content) != null));
    if (line == null) {
      return Optional.empty();
    }
    Matcher fields = FIELDS.matcher(line.group(3));
    // Version 1 has the same fields.
    if (!List.of("1", Integer.toString(FORMAT_VERSION)).contains(line.group(2))
        || !fields.matches()) {
      throw new IOException(
          "%s has format version=%s, expected %d".formatted(file, line.group(2), FORMAT_VERSION));
    }
    return Optional.of(
        new DirectoryIdentity(
            fields.group(1), Long.parseLong(fields.group(2)), Long.parseLong(fields.group(3))));
  }

  /** Returns whether a release before 1.1.0 was the last to open the directory {@code root}. */
  public static boolean needsConversion(Path root) throws IOException {
    Path file = root.resolve(ControllerDirectory.IDENTITY_FILE);
    Matcher line = DurableFiles.isPresent(file) ? matchLine(Files.readAllBytes(file)) : null;
    return line != null && line.group(2).equals("1");
  }

  void writeIdentity(Path file) throws IOException {
    String text =
        "chainlog-controller version="
            + FORMAT_VERSION
            + " id="
            + controllerId
            + " group="
            + groupId
            + " restored_term="
            + restoredTerm;
    String line = text + " crc32c=" + computeChecksum(text) + "\n";
    DurableFiles.writeFile(file, line.getBytes(StandardCharsets.ISO_8859_1));
  }

  private static @Nullable Matcher matchLine(byte[] content) {
    Matcher line = LINE.matcher(new String(content, StandardCharsets.ISO_8859_1));
    return line.matches() && computeChecksum(line.group(1)).equals(line.group(4)) ? line : null;
  }

  private static String computeChecksum(String text) {
    var checksum = new CRC32C();
    checksum.update(text.getBytes(StandardCharsets.ISO_8859_1));
    return Long.toHexString(checksum.getValue());
  }
}

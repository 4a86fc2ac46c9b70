package io.chainlog.cluster.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Names one request for a change. Its text has a checksum, because the controllers would report a
 * mistyped id as never applied.
 *
 * @param revision the revision that the sender read before it sent the request
 * @param requestId see {@link AdminCondition#requestId}
 */
public record ChangeId(long revision, long requestId) {
  private static final Pattern FORMAT =
      Pattern.compile("([0-9]{1,18})-([0-9a-f]{1,15})-[0-9a-f]{4}");

  /** Parses the result of {@link #formatId}, or throws {@link IllegalArgumentException}. */
  public static ChangeId parseId(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (matcher.matches()) {
      var id = new ChangeId(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2), 16));
      if (id.formatId().equals(text)) {
        return id;
      }
    }
    throw new IllegalArgumentException(
        "change id '%.60s' has a wrong format or checksum; copy it from the failed command's error"
            .formatted(text));
  }

  public String formatId() {
    String prefix = "%d-%x".formatted(revision, requestId);
    var checksum = new CRC32C();
    checksum.update(prefix.getBytes(UTF_8));
    return "%s-%04x".formatted(prefix, checksum.getValue() & 0xffff);
  }
}

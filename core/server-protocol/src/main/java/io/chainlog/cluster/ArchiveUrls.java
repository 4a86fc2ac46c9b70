package io.chainlog.cluster;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.regex.Pattern;

/** The syntax of an archive's URL: {@code s3://BUCKET[/PREFIX]} or {@code file:///DIRECTORY}. */
public final class ArchiveUrls {
  /** Leaves space for the archive's own keys within the 1,024 bytes that S3 allows. */
  private static final int MAX_LENGTH = 512;

  private static final Pattern S3_URL =
      Pattern.compile("s3://[a-z0-9][a-z0-9.-]{1,61}[a-z0-9](/[A-Za-z0-9!_.*'()=-]+)*");
  private static final Pattern FILE_URL = Pattern.compile("file://(/[^/?#\\p{Cntrl}]+)+");

  private ArchiveUrls() {}

  /**
   * Returns {@code url} without trailing slashes.
   *
   * @throws IllegalArgumentException if it is not the URL of an archive
   */
  public static String normalizeUrl(String url) {
    String stripped = url.length() > MAX_LENGTH ? "" : url.replaceFirst("/+$", "");
    if (!(S3_URL.matcher(stripped).matches() || FILE_URL.matcher(stripped).matches())
        || !isNormalizedUri(stripped)) {
      throw new IllegalArgumentException(
          "archive URL '%.140s' is not s3://BUCKET[/PREFIX] or file:///DIRECTORY, percent-encoded and with at most %d characters"
              .formatted(url, MAX_LENGTH));
    }
    return stripped;
  }

  private static boolean isNormalizedUri(String url) {
    try {
      return Arrays.stream(new URI(url).getPath().split("/", -1))
          .noneMatch(name -> name.equals(".") || name.equals("..") || name.contains("\0"));
    } catch (URISyntaxException _) {
      return false;
    }
  }
}

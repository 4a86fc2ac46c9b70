package io.chainlog.cluster;

import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Names of sites: groups of machines that can fail together. The empty label names no site. */
public final class SiteLabels {
  /** Lower case only, because two spellings of one site would count as two sites. */
  private static final Pattern LABEL = Pattern.compile("([a-z0-9][a-z0-9._-]{0,63})?");

  private SiteLabels() {}

  /** Returns {@code label}, or throws {@link IllegalArgumentException} if it is malformed. */
  public static String checkLabel(String label) {
    if (!LABEL.matcher(label).matches()) {
      throw new IllegalArgumentException(
          "a site label has up to 64 lower-case letters, digits, '.', '_' and '-', and starts with a letter or digit");
    }
    return label;
  }

  public static int countSites(Stream<String> labels) {
    return (int) labels.filter(label -> !label.isEmpty()).distinct().count();
  }

  /** Returns how many more sites {@code labels} need. A {@code minSites} below 2 needs no label. */
  public static int countMissingSites(int minSites, Stream<String> labels) {
    return minSites < 2 ? 0 : Math.max(0, minSites - countSites(labels));
  }
}

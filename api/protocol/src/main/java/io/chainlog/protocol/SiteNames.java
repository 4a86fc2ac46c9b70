package io.chainlog.protocol;

import java.util.regex.Pattern;

/** The syntax of site labels, which servers and clients share. The empty label names no site. */
public final class SiteNames {
  /** Lower case only, because two spellings of one site would count as two sites. */
  private static final Pattern LABEL = Pattern.compile("([a-z0-9][a-z0-9._-]{0,63})?");

  private SiteNames() {}

  /** Returns {@code label}, or throws {@link IllegalArgumentException} if it is malformed. */
  public static String checkLabel(String label) {
    if (!LABEL.matcher(label).matches()) {
      throw new IllegalArgumentException(
          "a site label has up to 64 lower-case letters, digits, '.', '_' and '-', and starts with a letter or digit");
    }
    return label;
  }
}

package io.chainlog.cluster;

import java.util.stream.Stream;

/** Names of sites: groups of machines that can fail together. The empty label names no site. */
public final class SiteLabels {
  private SiteLabels() {}

  public static int countSites(Stream<String> labels) {
    return (int) labels.filter(label -> !label.isEmpty()).distinct().count();
  }

  /** Returns how many more sites {@code labels} need. A {@code minSites} below 2 needs no label. */
  public static int countMissingSites(int minSites, Stream<String> labels) {
    return minSites < 2 ? 0 : Math.max(0, minSites - countSites(labels));
  }
}

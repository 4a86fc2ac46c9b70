package io.chainlog.archive.read;

import io.chainlog.archive.format.ArchiveObject;
import io.chainlog.archive.format.ChainEnd;
import io.chainlog.archive.format.LogLocation;
import io.chainlog.archive.format.ObjectName;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.TopicDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Finds what a former cluster has uploaded since a restore, which a resumption would hide. */
public final class ArchiveGrowth {
  private ArchiveGrowth() {}

  /** Returns a hash of the last object's name in each history of each log of {@code topic}. */
  public static long hashEnds(ObjectStore store, TopicDescriptor topic) {
    return IntStream.range(0, topic.logIds().size())
        .parallel()
        .mapToObj(index -> new LogLocation(topic.name(), topic.topicId(), index))
        .flatMap(location -> listLastNames(store, location).stream())
        .mapToLong(
            name ->
                mixBits(
                    mixBits(mixBits(name.log().logIndex()) ^ name.historyId())
                        ^ name.firstOffset()))
        .sum();
  }

  /** Returns the end of each history that has an intact last object of its own. */
  public static List<ChainEnd> listEnds(ObjectStore store, LogLocation location) {
    var ends = new ArrayList<ChainEnd>();
    for (ObjectName name : listLastNames(store, location)) {
      try {
        ends.add(ArchiveObject.openObject(store, name).getEnd());
      } catch (ArchiveIntegrityException _) {
        // No archiver continues a history after such an object.
      }
    }
    return ends;
  }

  private static List<ObjectName> listLastNames(ObjectStore store, LogLocation location) {
    return location.listHistoryIds(store).stream()
        .flatMap(
            id -> new ObjectName(location, id, Long.MAX_VALUE).listDescending(store, 1).stream())
        .toList();
  }

  /** One step of SplitMix64. A later release must compute the same hash. */
  private static long mixBits(long value) {
    long bits = value + 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}

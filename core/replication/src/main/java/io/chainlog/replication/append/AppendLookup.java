package io.chainlog.replication.append;

import io.chainlog.replication.AppendView;
import io.chainlog.storage.LookupResult;
import io.chainlog.storage.StoredEntry;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LookupResult} without its batch, which a waiting append would keep in memory outside the
 * {@link AppendBudget}.
 */
sealed interface AppendLookup {
  record Found(long offset, boolean isSameEntry) implements AppendLookup {}

  record Absent() implements AppendLookup {}

  /** Of a group: the ids of its first {@code entryCount} entries are absent. */
  record AbsentPrefix(int entryCount) implements AppendLookup {}

  record Expired() implements AppendLookup {}

  record Undecidable() implements AppendLookup {}

  record Undetermined() implements AppendLookup {}

  /** Returns how many leading entries of an append {@code lookup} has shown to be absent. */
  static int countAbsentEntries(@Nullable AppendLookup lookup) {
    return switch (lookup) {
      case Absent _ -> 1;
      case AbsentPrefix prefix -> prefix.entryCount();
      case null, default -> 0;
    };
  }

  /** Converts the result for a later entry of a group whose earlier entries are absent. */
  static AppendLookup convertGroupResult(AppendLookup result, int entryIndex) {
    return switch (result) {
      case Absent _ -> new AbsentPrefix(entryIndex + 1);
      case Undetermined _ -> new AbsentPrefix(entryIndex);
      default -> result;
    };
  }

  static AppendLookup convertResult(LookupResult result, AppendView append) {
    return switch (result) {
      case LookupResult.Found(StoredEntry entry) ->
          new Found(
              entry.offset(), append.isStoredAt(entry.batch().getBytes(), entry.entryIndex()));
      case LookupResult.Absent _ -> new Absent();
      case LookupResult.Expired _ -> new Expired();
      case LookupResult.Undecidable _ -> new Undecidable();
      case LookupResult.Undetermined _ -> new Undetermined();
    };
  }
}

package io.chainlog.replication.append;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.replication.AppendView;
import io.chainlog.storage.LookupResult;
import io.chainlog.storage.StoredEntry;

/**
 * A {@link LookupResult} without its batch, which a waiting append would keep in memory outside the
 * {@link AppendBudget}.
 */
sealed interface AppendLookup {
  record Found(long offset, boolean isSameEntry) implements AppendLookup {}

  record Absent() implements AppendLookup {}

  record Expired() implements AppendLookup {}

  record Undetermined() implements AppendLookup {}

  static AppendLookup convertResult(LookupResult result, AppendView append) {
    return switch (result) {
      case LookupResult.Found(StoredEntry entry) ->
          new Found(
              entry.offset(),
              EntryFormat.isSameEntry(
                  entry.batch().getBytes(),
                  entry.entryIndex(),
                  append.getBuffer(),
                  append.getEntryIndex()));
      case LookupResult.Absent _ -> new Absent();
      case LookupResult.Expired _ -> new Expired();
      case LookupResult.Undetermined _ -> new Undetermined();
    };
  }
}

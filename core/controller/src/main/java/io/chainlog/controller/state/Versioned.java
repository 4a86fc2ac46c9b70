package io.chainlog.controller.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/** A part of the table, with the table version at which nodes last saw it change. */
public record Versioned<T>(T value, long version) {
  /** Returns the values that changed after {@code baseVersion}. */
  static <T> List<T> selectValues(Collection<Versioned<T>> parts, long baseVersion) {
    var values = new ArrayList<T>();
    for (Versioned<T> part : parts) {
      if (part.version() > baseVersion) {
        values.add(part.value());
      }
    }
    return Collections.unmodifiableList(values);
  }
}

package io.chainlog.client.queue;

import java.io.IOException;
import java.util.List;

/** Confirmed events may be lost. See {@link DiskQueue#listDamage}. */
public final class QueueDamageException extends IOException {
  private static final long serialVersionUID = 1;

  QueueDamageException(List<QueueDamage> reports) {
    super(
        "the queue has damageCount=%d until dismissDamage is called; the first is: %s"
            .formatted(reports.size(), reports.get(0).message()));
  }
}

package io.chainlog.client.queue;

import java.io.IOException;

/** Work on the queue's files that can be repeated after a failure. */
interface DiskOperation {
  void runOperation() throws IOException;
}

package io.chainlog.platform;

import java.io.IOException;

/** Work on files that can be repeated after a failure. */
public interface DiskOperation {
  void runOperation() throws IOException;
}

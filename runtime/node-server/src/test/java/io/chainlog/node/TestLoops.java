package io.chainlog.node;

import io.chainlog.node.runtime.NodeLoop;
import java.util.concurrent.CompletableFuture;

/** Loops without a node, for the tests of other packages. */
public final class TestLoops {
  private TestLoops() {}

  public static NodeLoop createLoop() {
    return new NodeLoop("test-loop", 0, new CompletableFuture<>());
  }
}

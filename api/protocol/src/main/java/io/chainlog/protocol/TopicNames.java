package io.chainlog.protocol;

/** Topic names that have the same meaning to clients and controllers. */
public final class TopicNames {
  /** Stores readers' checkpoints. The controller refuses retention on it. */
  public static final String CHECKPOINTS = "checkpoints";

  private TopicNames() {}
}

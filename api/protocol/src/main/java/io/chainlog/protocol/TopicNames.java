package io.chainlog.protocol;

import java.util.regex.Pattern;

/** Topic names that have the same meaning to clients and controllers. */
public final class TopicNames {
  /** Stores readers' checkpoints. The controller refuses retention on it. */
  public static final String CHECKPOINTS = "checkpoints";

  public static final Pattern PATTERN = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9._-]{0,127}");

  private TopicNames() {}
}

package io.chainlog.client;

/** What determines the log of a destination. It is fixed when the topic is created. */
public record TopicLayout(int logCount) {
  /** Returns the log of {@code destination}, whose index may be out of range. */
  public LogName selectLog(Destination destination) {
    return new LogName(destination.topic(), destination.selectLogIndex(logCount));
  }
}

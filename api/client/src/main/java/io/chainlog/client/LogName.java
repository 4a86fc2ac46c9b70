package io.chainlog.client;

/** One log of a topic. Indexes start at 0. */
public record LogName(String topic, int index) implements Destination {
  @Override
  public String toString() {
    return topic + "/" + index;
  }
}

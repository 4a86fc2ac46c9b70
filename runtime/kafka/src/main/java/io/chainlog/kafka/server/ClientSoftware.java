package io.chainlog.kafka.server;

/** What a connection's ApiVersions request has named. Both are empty before its version 3. */
public record ClientSoftware(String name, String version) {
  public boolean isJava() {
    return name.equals("apache-kafka-java");
  }

  /**
   * Returns whether the client validates a committed offset's leader epoch before its first fetch.
   * Java's releases 2.4 to 2.7 name themselves, but get no leader epochs in their metadata.
   */
  public boolean validatesCommittedOffsets() {
    return isJava() && !version.matches("2\\.[4-7]\\..*");
  }
}

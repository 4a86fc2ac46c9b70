package io.chainlog.server;

/** A setting is unknown, missing or invalid. The message names the key, value and source. */
public final class ConfigurationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ConfigurationException(String message) {
    super(message);
  }
}

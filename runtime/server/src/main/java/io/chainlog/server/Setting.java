package io.chainlog.server;

/**
 * One key of a process's configuration.
 *
 * @param key the name in a file; the flag is {@code --key}
 * @param label the placeholder of the value in help text; empty for a switch
 */
public record Setting(String key, String label, String description) {}

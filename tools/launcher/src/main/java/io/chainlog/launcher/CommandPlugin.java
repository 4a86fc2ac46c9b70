package io.chainlog.launcher;

import java.util.concurrent.Callable;

/**
 * A subcommand from a jar that is not on the servers' class path. The CLI finds implementations
 * through {@link java.util.ServiceLoader}, and takes the name from their picocli annotation.
 */
public interface CommandPlugin extends Callable<Integer> {}

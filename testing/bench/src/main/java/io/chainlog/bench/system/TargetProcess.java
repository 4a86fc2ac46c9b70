package io.chainlog.bench.system;

import java.nio.file.Path;
import java.util.Optional;

/** A local node, controller or gateway, across its restarts. */
public interface TargetProcess {
  String getId();

  boolean isController();

  default boolean isGateway() {
    return false;
  }

  default boolean isNode() {
    return !isController() && !isGateway();
  }

  /** Returns the site label, or an empty string. */
  default String getSite() {
    return "";
  }

  Optional<Long> findPid();

  /** Returns false while a restarted process is still catching up with its peers. */
  boolean isReady();

  /** Returns false until a restarted process accepts connections. */
  default boolean isListening() {
    return isReady();
  }

  /** Returns the directory that holds the data directory and survives a wipe. */
  Path getDirectory();

  Path getDataDirectory();

  Path getLogFile();

  /** Returns before the process accepts connections. */
  void startProcess();

  /** Sends SIGKILL and waits for the exit. */
  void killProcess();

  /** Sends SIGTERM and waits for the exit. */
  void stopProcess();

  void pauseProcess();

  void resumeProcess();
}

package io.chainlog.cli;

import java.nio.file.Path;

/** The archiver of a local cluster. Its argument is a file in the archiver's directory. */
public final class LocalArchiverMain {
  private LocalArchiverMain() {}

  public static void main(String[] arguments) {
    String clusterDirectory = Path.of(arguments[0]).resolve("../..").normalize().toString();
    Main.main(new String[] {"archive", "run", "--dir", clusterDirectory, "--interval", "2s"});
  }
}

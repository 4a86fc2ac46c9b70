package io.chainlog.server.warmup;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.chainlog.platform.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.time.Instant;

/** The temporary directories of warm-ups. A node that is killed during one leaves its directory. */
final class WarmUpDirectories {
  private static final String PREFIX = "chainlog-warm-up";

  /** Longer than all timeouts of a warm-up together. */
  private static final Duration STALE_AGE = Duration.ofHours(1);

  private WarmUpDirectories() {}

  /** Creates a private directory in {@code parent}, and deletes this user's stale ones there. */
  static Path createDirectory(Path parent) throws IOException {
    Path directory = Files.createTempDirectory(parent, PREFIX);
    try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parent, PREFIX + "[0-9]*")) {
      UserPrincipal owner = Files.getOwner(directory);
      Instant staleTime = Instant.now().minus(STALE_AGE);
      for (Path sibling : siblings) {
        if (Files.getOwner(sibling, NOFOLLOW_LINKS).equals(owner)
            && Files.getLastModifiedTime(sibling, NOFOLLOW_LINKS).toInstant().isBefore(staleTime)) {
          FileTrees.deleteTree(sibling);
        }
      }
    } catch (IOException | UncheckedIOException _) {
      // Another node may be deleting the same directories. The next start deletes the rest.
    }
    return directory;
  }
}

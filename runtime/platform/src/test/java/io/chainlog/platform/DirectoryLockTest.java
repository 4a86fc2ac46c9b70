package io.chainlog.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryLockTest {
  @TempDir Path root;

  /** The other process of the test. */
  public static void main(String[] arguments) throws IOException {
    DirectoryLock.lockDirectory(Path.of(arguments[0])).close();
    System.out.print("locked");
  }

  @Test
  void keepsLockAfterRefusingSecondAttemptOfSameProcess() throws IOException {
    Path directory = Files.createDirectory(root.resolve("data"));
    Path alias = Files.createSymbolicLink(root.resolve("alias"), directory);
    DirectoryLock lock = DirectoryLock.lockDirectory(directory);

    assertThatIOException()
        .isThrownBy(() -> DirectoryLock.lockDirectory(alias))
        .withMessageContaining("in use by this process");
    assertThat(lockInOtherProcess(directory)).contains("in use by another process");

    lock.close();
    assertThat(lockInOtherProcess(directory)).endsWith("locked");
    DirectoryLock.lockDirectory(directory).close();
  }

  @Test
  void changesFingerprintOnlyInCopyOfDirectory() throws IOException {
    Path directory = Files.createDirectory(root.resolve("data"));
    DirectoryLock.lockDirectory(directory).close();
    long expected = DirectoryLock.readFingerprint(directory);

    Path renamed = Files.move(directory, root.resolve("renamed"));
    DirectoryLock.lockDirectory(renamed).close();
    Files.copy(
        renamed.resolve(DirectoryLock.FILE_NAME),
        Files.createDirectory(directory).resolve(DirectoryLock.FILE_NAME),
        StandardCopyOption.COPY_ATTRIBUTES);

    assertThat(DirectoryLock.readFingerprint(renamed)).isEqualTo(expected);
    assertThat(DirectoryLock.readFingerprint(directory)).isNotEqualTo(expected);
  }

  @Test
  void changesFingerprintOnceAfterRestoreIntoSameDirectory() throws Exception {
    DirectoryLock.lockDirectory(root).close();
    long original = DirectoryLock.readFingerprint(root);
    // The restore must follow the lock file's creation by over a second.
    Thread.sleep(1100);
    Path restored = Files.createFile(root.resolve("checkpoint"));
    assertThat(DirectoryLock.readFingerprint(root)).isEqualTo(original);
    Files.setLastModifiedTime(restored, FileTime.fromMillis(1000));
    boolean hasCreationTime =
        !Files.getAttribute(restored, "creationTime").equals(FileTime.fromMillis(1000));

    long fingerprint = DirectoryLock.readFingerprint(root);
    Files.delete(restored);

    assertThat(fingerprint != original).isEqualTo(hasCreationTime);
    assertThat(DirectoryLock.readFingerprint(root)).isEqualTo(fingerprint);
  }

  private static String lockInOtherProcess(Path directory) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                DirectoryLockTest.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.onExit().join();
    return output;
  }
}

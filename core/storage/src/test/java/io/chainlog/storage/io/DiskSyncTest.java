package io.chainlog.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Killing a process cannot reveal a missing sync, so this test observes the calls themselves. */
final class DiskSyncTest {
  private interface DiskAction {
    void run() throws IOException;
  }

  @TempDir Path path;

  @ParameterizedTest
  @ValueSource(strings = {"direct.data", "buffered.index"})
  void forcesFile(String name) throws IOException {
    try (var directory = DiskDirectory.openDirectory(path)) {
      directory.createFile(name);
      directory.writeFile(name, 0, List.of(new byte[1]));

      assertThat(recordForcedPaths(() -> directory.syncFile(name)))
          .contains(path.toRealPath().resolve(name).toString());
    }
  }

  @Test
  void forcesDirectory() throws IOException {
    try (var directory = DiskDirectory.openDirectory(path)) {
      assertThat(recordForcedPaths(directory::syncDirectory))
          .contains(path.toRealPath().toString());
    }
  }

  @Test
  void forcesParentOfNewDirectory() throws IOException {
    assertThat(recordForcedPaths(() -> DiskDirectory.openDirectory(path.resolve("new")).close()))
        .contains(path.toString());
  }

  private List<String> recordForcedPaths(DiskAction action) throws IOException {
    Path recordingFile = path.resolve("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.run();
      recording.stop();
      recording.dump(recordingFile);
    }
    return RecordingFile.readAllEvents(recordingFile).stream()
        .map(event -> event.getString("path"))
        .toList();
  }
}

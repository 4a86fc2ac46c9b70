package io.chainlog.archiver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryObjectStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  ObjectStore createStore() {
    return ObjectStores.openStore(directory.resolve("an archive").toUri().toString());
  }

  @Test
  void deletesAbandonedUploadsAndListsNoHiddenFile() throws IOException {
    ObjectStore store = createStore();
    store.createObject("d/a", List.of());
    Path root = directory.resolve("an archive");
    Files.createFile(root.resolve("d/.DS_Store"));
    Path upload = Files.createFile(root.resolve(".uploads/abandoned"));
    Files.setLastModifiedTime(upload, FileTime.fromMillis(0));
    store.createObject("d/b", List.of());

    assertThat(root.resolve(".uploads")).isEmptyDirectory();
    assertThat(store.listKeys("d/", "", 10)).containsExactly("d/a", "d/b");
  }

  @Test
  void namesThePathOfAFailedWrite() throws IOException {
    Files.createFile(directory.resolve("an archive"));

    assertThatThrownBy(() -> createStore().createObject("d/a", List.of()))
        .isInstanceOf(ObjectStoreException.class)
        .hasMessageContaining("archive/d/a");
  }
}

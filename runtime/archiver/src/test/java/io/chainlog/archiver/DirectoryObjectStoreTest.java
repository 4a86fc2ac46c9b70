package io.chainlog.archiver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.archive.store.MarkedObjectStore;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.platform.MountTables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryObjectStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  ObjectStore createStore() {
    return new DirectoryObjectStore(directory.resolve("an archive").toUri().toString());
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
  void createsNoArchiveBelowAnUnmountedEntryOfTheFileSystemTable() throws IOException {
    Path mountPoint = Files.createDirectory(directory.toRealPath().resolve("volume"));
    String rootEntry = "/dev/a / ext4 rw 0 0\n";
    String allEntries = rootEntry + "server:/export " + mountPoint + " nfs nofail 0 0\n";
    var mounts =
        new MountTables(
            Files.writeString(directory.resolve("fstab"), allEntries),
            Files.writeString(directory.resolve("mounts"), rootEntry));
    String url = mountPoint.resolve("archive").toUri().toString();
    var store = new MarkedObjectStore(new DirectoryObjectStore(url, mounts), 0);

    assertThatThrownBy(store::initializeRoot)
        .isInstanceOf(ObjectStoreException.class)
        .hasMessageContaining("nothing is mounted");
    assertThat(mountPoint).isEmptyDirectory();

    Files.writeString(mounts.mountTable(), allEntries);
    store.initializeRoot();
    assertThat(store.createObject("topics/a/b", List.of())).isTrue();
  }

  @Test
  void failsWhileItsVolumeIsUnmounted() throws IOException {
    Path root = directory.resolve("mount");
    String url = root.toUri().toString();
    ObjectStore store = ObjectStores.openStore(url);
    store.initializeRoot();
    store.createObject("topics/a/b", List.of(new byte[1]));
    Files.move(root, directory.resolve("volume"));
    Files.createDirectory(root);

    for (ObjectStore unmounted : List.of(store, ObjectStores.openStore(url))) {
      for (ThrowingCallable operation :
          List.<ThrowingCallable>of(
              () -> unmounted.readSuffix("topics/a/b", 1),
              () -> unmounted.readRange("topics/a/b", 0, 1),
              () -> unmounted.listKeys("topics/", "", 1),
              () -> unmounted.listDirectories("topics/"),
              () -> unmounted.deleteObjects(List.of("topics/a/b")),
              () -> unmounted.createObject("topics/a/c", List.of()))) {
        assertThatThrownBy(operation)
            .isInstanceOf(ObjectStoreException.class)
            .hasMessageContaining("mount its volume");
      }
    }
    assertThat(root).isEmptyDirectory();

    Files.delete(root);
    Files.move(directory.resolve("volume"), root);
    assertThat(store.readSuffix("topics/a/c", 1)).isNull();
    Files.delete(root.resolve(MarkedObjectStore.MARKER_KEY));
    assertThat(ObjectStores.openStore(url).listDirectories("topics/")).containsExactly("a");
  }

  @Test
  void namesThePathOfAFailedWrite() throws IOException {
    Files.createFile(directory.resolve("an archive"));

    assertThatThrownBy(() -> createStore().createObject("d/a", List.of()))
        .isInstanceOf(ObjectStoreException.class)
        .hasMessageContaining("archive/d/a");
  }
}

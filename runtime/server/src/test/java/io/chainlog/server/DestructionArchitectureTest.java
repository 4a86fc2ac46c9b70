package io.chainlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.AccessTarget;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.chainlog.storage.destruction.Destructive;
import io.chainlog.storage.io.StorageDirectory;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Lists the classes of a node that can destroy data, through a call or a method reference. */
final class DestructionArchitectureTest {
  private static final JavaClasses NODE_CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages(
              "io.chainlog.storage",
              "io.chainlog.replication",
              "io.chainlog.node",
              "io.chainlog.server");

  @Test
  void onlyDataDestroyerRemovesEntries() {
    assertThat(listCallers(target -> target.isAnnotatedWith(Destructive.class)))
        .containsOnly("DataDestroyer");
  }

  /**
   * The stream writer only extends its file, the reserve has no content, and the others forward.
   */
  @Test
  void onlyFileDeleterRemovesStoreFiles() {
    assertThat(listCallers(target -> isDirectoryMethod(target, "deleteFile")))
        .containsOnly("FileDeleter", "ForwardingDirectory", "SpaceEstimatingDirectory");
    assertThat(listCallers(target -> isDirectoryMethod(target, "resizeFile")))
        .containsOnly(
            "FileDeleter",
            "ForwardingDirectory",
            "SpaceEstimatingDirectory",
            "FileWrite",
            "ReservedSpaceDirectory");
  }

  @Test
  void onlyDiskDirectoryRemovesFilesOfTheFileSystem() {
    assertThat(
            listCallers(
                target ->
                    target
                            .getOwner()
                            .getPackageName()
                            .matches("java\\.n?io.*|io\\.chainlog\\.platform")
                        && target.getName().matches("delete.*|move|renameTo|truncate|setLength")))
        .containsOnly("DiskDirectory", "GradualDeletion");
  }

  private static boolean isDirectoryMethod(AccessTarget target, String name) {
    return target.getOwner().isAssignableTo(StorageDirectory.class)
        && target.getName().equals(name);
  }

  /** The warm-up deletes its own temporary directory, and has no access to the data directory. */
  private static List<String> listCallers(Predicate<AccessTarget> isTarget) {
    return NODE_CLASSES.stream()
        .filter(type -> !type.getPackageName().endsWith(".warmup"))
        .flatMap(type -> type.getAccessesFromSelf().stream())
        .filter(access -> isTarget.test(access.getTarget()))
        .map(JavaAccess::getOriginOwner)
        .map(JavaClass::getSimpleName)
        .toList();
  }
}

package io.chainlog.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

final class FileCheckTest {
  @Test
  void ownersOfDurableStateTakeNoErrorForAbsentFile() {
    noClasses()
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "the target returns false, 0 or null at an I/O error", FileCheckTest::hidesError))
        .because("DurableFiles.isPresent and Files.size throw instead")
        .check(
            new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages(
                    "io.chainlog.storage.engine",
                    "io.chainlog.storage.io",
                    "io.chainlog.controllerserver.raft",
                    "io.chainlog.client.queue"));
  }

  private static boolean hidesError(JavaAccess<?> access) {
    return (access.getTargetOwner().getName() + "#" + access.getName())
        .matches(
            "java.nio.file.Files#(exists|isDirectory|isRegularFile)"
                + "|java.io.File#(exists|isDirectory|isFile|length|list|listFiles)");
  }
}

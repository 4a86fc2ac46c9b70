package io.chainlog.architecture;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class PackageStructureTest {
  private static final JavaClasses CLASSES = new ClassFileImporter().importPackages("io.chainlog");

  /**
   * One slice for each package, except {@code io.chainlog.client}. Its released API has both the
   * facade, which calls {@code client.core}, and the value types that {@code client.core} returns.
   */
  private static final class PackageSlices implements SliceAssignment {
    private static final Pattern CLIENT_FACADE =
        Pattern.compile(
            "io\\.chainlog\\.client\\."
                + "(ChainlogClient|ClientHandle|ClientRuntime|EventLoopFuture|EventLoopWatchdog|PositionQueries|SubmissionGuard)"
                + "(\\$.*)?");

    @Override
    public SliceIdentifier getIdentifierOf(JavaClass type) {
      return SliceIdentifier.of(
          CLIENT_FACADE.matcher(type.getName()).matches()
              ? "client facade"
              : type.getPackageName());
    }

    @Override
    public String getDescription() {
      return "packages";
    }
  }

  @Test
  void packagesHaveNoCycles() {
    slices().assignedFrom(new PackageSlices()).should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void topLevelClassNamesAreUnique() {
    assertThat(
            CLASSES.stream()
                .filter(JavaClass::isTopLevelClass)
                .map(JavaClass::getSimpleName)
                .filter(name -> !name.equals("package-info")))
        .contains("ChainlogClient", "NodeServer", "ControllerCore", "SimulatedCluster")
        .doesNotHaveDuplicates();
  }
}

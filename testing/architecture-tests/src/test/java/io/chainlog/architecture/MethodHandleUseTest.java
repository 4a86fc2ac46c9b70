package io.chainlog.architecture;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;

final class MethodHandleUseTest {
  @Test
  void noClassCallsInvokeExact() {
    noClasses()
        .should()
        .callMethodWhere(target(name("invokeExact")))
        .because("it compares method types by identity, and JDK 25 can create one type twice")
        .check(new ClassFileImporter().importPackages("io.chainlog"));
  }
}

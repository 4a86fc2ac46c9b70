package io.chainlog.cluster.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record, an enum constant or a record component that a cluster version has added.
 *
 * <p>Below that version the record and the constant must not be written, and the component must
 * have its <em>default value</em>: null if it is nullable, and otherwise 0, false, empty, the first
 * enum constant, or a record of such values. A default value is not written, and an absent one is
 * read as the default. {@link VersionCheck} finds violations.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD, ElementType.RECORD_COMPONENT})
public @interface SinceVersion {
  int value();
}

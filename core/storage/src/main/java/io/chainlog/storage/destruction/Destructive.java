package io.chainlog.storage.destruction;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method that removes stored entries. Outside the storage module only {@code DataDestroyer}
 * may call it, which an architecture test enforces.
 */
@Retention(RetentionPolicy.CLASS)
@Target(ElementType.METHOD)
public @interface Destructive {}

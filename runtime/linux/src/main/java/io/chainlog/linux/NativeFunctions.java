package io.chainlog.linux;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Links functions of the C library. */
public final class NativeFunctions {
  private NativeFunctions() {}

  /** Linking generates code, which takes milliseconds, so a frequent caller keeps the handle. */
  @SuppressWarnings("restricted")
  public static MethodHandle linkFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}

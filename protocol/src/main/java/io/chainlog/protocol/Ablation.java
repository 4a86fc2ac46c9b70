package io.chainlog.protocol;

import java.nio.file.Files;
import java.nio.file.Path;

/** Throwaway: the variant is the name of the benchmark's present phase. */
public final class Ablation {
  public static volatile String variant = "base";
  public static volatile java.util.function.LongConsumer sliceSetter = n -> {};
  private static final ThreadLocal<Boolean> NO_SLICE = ThreadLocal.withInitial(() -> false);

  static {
    String file = System.getenv("ABLATION_FILE");
    if (file != null) {
      Thread t = new Thread(() -> {
        while (true) {
          try {
            Thread.sleep(20);
            variant = Files.readString(Path.of(file)).split("-")[0];
          } catch (Exception e) {
          }
        }
      });
      t.setDaemon(true);
      t.start();
    }
  }

  public static void applySlice() {
    boolean noSlice = variant.equals("noslice");
    if (noSlice != NO_SLICE.get()) {
      NO_SLICE.set(noSlice);
      sliceSetter.accept(noSlice ? 0 : 100_000);
    }
  }
}

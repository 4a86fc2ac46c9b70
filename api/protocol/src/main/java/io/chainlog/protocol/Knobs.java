package io.chainlog.protocol;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Settings of an experiment, which change during a run. */
public final class Knobs {
  private static volatile Map<String, Long> values = new HashMap<>();

  public static final int DILATION = Integer.getInteger("dilation", 1);

  static {
    String file = System.getProperty("knobs");
    if (file != null) {
      var thread = new Thread(() -> {
        while (true) {
          try {
            var next = new HashMap<String, Long>();
            for (String pair : Files.readString(Path.of(file)).split(",")) {
              String[] parts = pair.split("=");
              if (parts.length == 2) next.put(parts[0], Long.parseLong(parts[1]));
            }
            values = next;
            Thread.sleep(150);
          } catch (Exception e) { return; }
        }
      }, "knobs");
      thread.setDaemon(true);
      thread.start();
    }
  }

  public static long get(String name, long fallback) {
    Long value = values.get(name);
    return value == null ? fallback : value;
  }
}

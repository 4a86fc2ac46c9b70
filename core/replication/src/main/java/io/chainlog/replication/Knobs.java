package io.chainlog.replication;
public final class Knobs {
  public static volatile long[] K = {-1,0,1,400,500,0,0};
  public static final long OFFSET = (long) (Math.random() * 1e9);
  static { String f = System.getenv("KNOBS"); if (f != null) Thread.ofPlatform().daemon().start(() -> { while (true) { try { Thread.sleep(50);
    long[] k = java.util.Arrays.stream(java.nio.file.Files.readString(java.nio.file.Path.of(f)).trim().split("_")).mapToLong(Long::parseLong).toArray(); if (k.length == 7) K = k; } catch (Exception e) {} } }); }
}

package io.chainlog.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Big-endian integers and CRC32C checksums in byte arrays. */
public final class BigEndian {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private BigEndian() {}

  public static int getInt(byte[] buffer, int index) {
    return (int) INT.get(buffer, index);
  }

  public static long getLong(byte[] buffer, int index) {
    return (long) LONG.get(buffer, index);
  }

  public static void putInt(byte[] buffer, int index, int value) {
    INT.set(buffer, index, value);
  }

  public static void putLong(byte[] buffer, int index, long value) {
    LONG.set(buffer, index, value);
  }

  public static int computeCrc32c(byte[] buffer, int index, int length) {
    var checksum = new CRC32C();
    checksum.update(buffer, index, length);
    return (int) checksum.getValue();
  }
}

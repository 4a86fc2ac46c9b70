package io.chainlog.archive.format;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** SHA-256 digests, as 64 hexadecimal digits. */
public final class Digests {
  static final int BYTE_COUNT = 32;

  /** Stands for the predecessor of a log's first object. */
  public static final String NONE = "0".repeat(2 * BYTE_COUNT);

  private Digests() {}

  static String computeDigest(byte[] bytes, int index, int byteCount) {
    try {
      var digest = MessageDigest.getInstance("SHA-256");
      digest.update(bytes, index, byteCount);
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK must provide SHA-256", e);
    }
  }

  static void encodeDigest(String digest, FieldWriter output) {
    output.putBytes(HexFormat.of().parseHex(digest));
  }

  static String decodeDigest(ByteBuffer input) {
    var bytes = new byte[BYTE_COUNT];
    input.get(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}

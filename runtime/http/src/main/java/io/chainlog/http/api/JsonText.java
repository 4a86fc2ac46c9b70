package io.chainlog.http.api;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import tools.jackson.core.JsonGenerator;

/**
 * Writes UTF-8 bytes as a JSON string. Jackson escapes and Netty validates one byte at a time,
 * which took most of the time of a read as JSON. This class escapes quotes and backslashes eight
 * bytes at a time, and leaves control characters and the validation of non-ASCII text to the
 * libraries.
 */
final class JsonText {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;

  private JsonText() {}

  /** Returns false, and writes nothing, if {@code text} is not UTF-8. */
  static boolean tryWriteProperty(JsonGenerator json, String name, byte[] text) {
    long nonAsciiBits = 0;
    long controlBits = 0;
    for (int index = 0; index < text.length; index += Long.BYTES) {
      long word = readWord(text, index);
      nonAsciiBits |= word & HIGH_BITS;
      controlBits |= findBytesBelow(word, ' ');
    }
    if (nonAsciiBits != 0
        && !ByteBufUtil.isText(Unpooled.wrappedBuffer(text), StandardCharsets.UTF_8)) {
      return false;
    }
    json.writeName(name);
    if (controlBits != 0) {
      json.writeUTF8String(text, 0, text.length);
    } else {
      var escaped = new byte[2 * text.length + Long.BYTES];
      json.writeRawUTF8String(escaped, 0, escapeText(text, escaped));
    }
    return true;
  }

  /** Returns the length of the result in {@code escaped}. */
  private static int escapeText(byte[] text, byte[] escaped) {
    int addedCount = 0;
    for (int index = 0; index < text.length; index += Long.BYTES) {
      long word = readWord(text, index);
      WORDS.set(escaped, index + addedCount, word);
      long matches =
          findBytesBelow(word ^ (LOW_BITS * '"'), 1) | findBytesBelow(word ^ (LOW_BITS * '\\'), 1);
      for (; matches != 0; matches &= matches - 1) {
        int byteIndex = Long.numberOfTrailingZeros(matches) / Byte.SIZE;
        int position = index + byteIndex + addedCount++;
        escaped[position] = '\\';
        WORDS.set(escaped, position + 1, word >>> (byteIndex * Byte.SIZE));
      }
    }
    return text.length + addedCount;
  }

  /** Returns the high bit of each byte of {@code word} that is below the ASCII {@code limit}. */
  private static long findBytesBelow(long word, int limit) {
    return ~(((word | HIGH_BITS) - LOW_BITS * limit) | word) & HIGH_BITS;
  }

  /** Bytes past the end of {@code text} read as spaces. */
  private static long readWord(byte[] text, int index) {
    if (index <= text.length - Long.BYTES) {
      return (long) WORDS.get(text, index);
    }
    long word = LOW_BITS * ' ';
    for (int position = text.length - 1; position >= index; position--) {
      word = (word << Byte.SIZE) | Byte.toUnsignedLong(text[position]);
    }
    return word;
  }
}

package io.chainlog.archive.format;

import java.nio.ByteBuffer;

/** One zstd frame of an object. {@code digest} covers its stored bytes. */
public record ObjectSection(long position, int storedBytes, int rawBytes, String digest) {
  /** The section of a gap. */
  static ObjectSection createEmpty(long position) {
    return new ObjectSection(position, 0, 0, Digests.NONE);
  }

  long getEndPosition() {
    return position + storedBytes;
  }

  void encodeSection(FieldWriter output) {
    output.putLong(position);
    output.putInt(storedBytes);
    output.putInt(rawBytes);
    Digests.encodeDigest(digest, output);
  }

  static ObjectSection decodeSection(ByteBuffer input) {
    return new ObjectSection(
        input.getLong(), input.getInt(), input.getInt(), Digests.decodeDigest(input));
  }
}

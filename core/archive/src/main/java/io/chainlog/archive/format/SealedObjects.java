package io.chainlog.archive.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Objects of one zstd frame, followed by a digest that also covers their key. */
final class SealedObjects {
  private static final int MAX_STORED_BYTES = 64 << 20;
  private static final int COMPRESSION_LEVEL = 1;

  private SealedObjects() {}

  /** Does nothing if {@code key} exists. */
  static void storeContent(ObjectStore store, String key, byte[] content) {
    byte[] frame = Zstd.compress(content, COMPRESSION_LEVEL);
    store.createObject(key, List.of(frame, computeDigest(key, frame, frame.length)));
    store.syncObject(key);
  }

  static ByteBuffer readContent(ObjectStore store, String key) {
    byte[] bytes = store.readSuffix(key, MAX_STORED_BYTES);
    if (bytes == null) {
      throw ArchiveIntegrityException.createMissing(store.formatUrl(key), "it has request ids");
    }
    int frameBytes = bytes.length - Digests.BYTE_COUNT;
    if (frameBytes < 0
        || !Arrays.equals(
            computeDigest(key, bytes, frameBytes),
            Arrays.copyOfRange(bytes, frameBytes, bytes.length))) {
      throw ArchiveIntegrityException.createDamaged(
          store.formatUrl(key), "it does not end with its digest");
    }
    byte[] frame = Arrays.copyOf(bytes, frameBytes);
    return ByteBuffer.wrap(
        Zstd.decompress(frame, Math.toIntExact(Zstd.getFrameContentSize(frame))));
  }

  private static byte[] computeDigest(String key, byte[] frame, int frameBytes) {
    byte[] content = (key + Digests.computeDigest(frame, 0, frameBytes)).getBytes(UTF_8);
    return HexFormat.of().parseHex(Digests.computeDigest(content, 0, content.length));
  }
}

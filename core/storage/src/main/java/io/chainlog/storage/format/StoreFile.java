package io.chainlog.storage.format;

import io.chainlog.protocol.BigEndian;
import io.chainlog.storage.io.FileRange;
import io.chainlog.storage.io.FileSource;
import io.chainlog.storage.io.IoErrors;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The identity of one file of a store, from which its name and its checksum salt derive. */
public record StoreFile(long storageId, Kind kind, long number, String name) {
  /** What a file holds. The code is part of the stored format. */
  public enum Kind {
    STREAM(1, "stream.data"),
    STREAM_INDEX(2, "stream.index"),
    COPY(3, "copy.data"),
    COPY_INDEX(4, "copy.index"),
    HINTS(5, "hints"),
    /** Only format version 1 has these two kinds. */
    CLIENTS(6, "clients"),
    CLIENTS_MIRROR(7, "clients.mirror"),
    CHECKPOINT(8, "checkpoint"),
    CHECKPOINT_MIRROR(9, "checkpoint.mirror"),
    CLIENT_RUN(10, "ids"),
    CLIENT_RUN_MIRROR(11, "ids.mirror");

    private final int code;
    private final String extension;

    Kind(int code, String extension) {
      this.code = code;
      this.extension = extension;
    }
  }

  /** The unit in which a disk fails reads. */
  private static final int SECTOR_BYTES = 4096;

  /** The reads that must all fail a check before the bytes count as damaged. */
  private static final int MAX_READ_COUNT = 16;

  private static final Pattern NAME_PATTERN =
      Pattern.compile("([0-9a-f]{16})-(\\d{10})(?:-([1-8]\\d{8}))?\\.(.+)");

  public static StoreFile createIdentity(long storageId, Kind kind, long number) {
    String digits = Long.toString(FileNumbers.getSequence(number));
    long generation = FileNumbers.getGeneration(number);
    String prefix = HexFormat.of().toHexDigits(storageId) + "-" + "0".repeat(10 - digits.length());
    return new StoreFile(
        storageId,
        kind,
        number,
        prefix + digits + (generation == 0 ? "" : "-" + generation) + "." + kind.extension);
  }

  /** Returns the identity in {@code name}, or null if no store gives a file that name. */
  public static @Nullable StoreFile parseName(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    if (matcher.matches()) {
      for (Kind kind : Kind.values()) {
        if (kind.extension.equals(matcher.group(4))) {
          long storageId = HexFormat.fromHexDigitsToLong(matcher.group(1));
          long generation = matcher.group(3) == null ? 0 : Long.parseLong(matcher.group(3));
          return new StoreFile(
              storageId,
              kind,
              FileNumbers.combineNumber(generation, Long.parseLong(matcher.group(2))),
              name);
        }
      }
    }
    return null;
  }

  public boolean isDataFile() {
    return kind == Kind.STREAM || kind == Kind.COPY;
  }

  public boolean isClientRun() {
    return kind == Kind.CLIENT_RUN || kind == Kind.CLIENT_RUN_MIRROR;
  }

  /** Returns the index of a data file, or the mirror of a checkpoint or of a client file. */
  public StoreFile getCompanion() {
    Kind companionKind =
        switch (kind) {
          case STREAM -> Kind.STREAM_INDEX;
          case COPY -> Kind.COPY_INDEX;
          case CLIENTS -> Kind.CLIENTS_MIRROR;
          case CLIENT_RUN -> Kind.CLIENT_RUN_MIRROR;
          case CHECKPOINT -> Kind.CHECKPOINT_MIRROR;
          default -> throw new IllegalStateException("file=" + name + " has no companion");
        };
    return createIdentity(storageId, companionKind, number);
  }

  /** Returns a checksum that is valid only at {@code position} of this file. */
  int computeChecksum(long position, byte[] buffer, int index, int length) {
    long salt = Hashing.mixValue(Hashing.mixValue(storageId, number << 8 | kind.code), position);
    return BigEndian.computeCrc32c(buffer, index, length) ^ (int) salt;
  }

  /**
   * Fills {@code buffer} from {@code position}. Absent bytes and unreadable sectors become zeros,
   * so every kind of damage appears as a checksum mismatch.
   *
   * @return false if a read error hides any of the bytes
   * @throws IOException only if the error is transient
   */
  public boolean readBytes(FileSource directory, long position, byte[] buffer) throws IOException {
    int count = 0;
    boolean isReadable = true;
    try {
      count = directory.readFile(name, position, buffer);
    } catch (IOException e) {
      IoErrors.rethrowIfTransient(e);
      isReadable = e instanceof NoSuchFileException;
      if (!isReadable && position % SECTOR_BYTES + buffer.length > SECTOR_BYTES) {
        return readSectors(directory, position, buffer);
      }
    }
    Arrays.fill(buffer, count, buffer.length, (byte) 0);
    return isReadable;
  }

  /**
   * Reads bytes again that have failed a check, because a disk can return wrong bytes for intact
   * ones.
   *
   * @param parser returns null for invalid bytes
   * @return the first valid result, or null if there is none or the bytes are unreadable
   */
  <T> @Nullable T repeatRead(
      FileSource directory, long position, int length, Function<byte[], @Nullable T> parser)
      throws IOException {
    var buffer = new byte[length];
    for (int readCount = 1; readCount < MAX_READ_COUNT; readCount++) {
      directory.evictCachedPages(name);
      if (!readBytes(directory, position, buffer)) {
        return null;
      }
      T result = parser.apply(buffer);
      if (result != null) {
        return result;
      }
    }
    return null;
  }

  private boolean readSectors(FileSource directory, long position, byte[] buffer)
      throws IOException {
    boolean isReadable = true;
    for (int index = 0; index < buffer.length; ) {
      int remainingSectorBytes = SECTOR_BYTES - (int) ((position + index) % SECTOR_BYTES);
      var sector = new byte[Math.min(remainingSectorBytes, buffer.length - index)];
      isReadable &= readBytes(directory, position + index, sector);
      System.arraycopy(sector, 0, buffer, index, sector.length);
      index += sector.length;
    }
    return isReadable;
  }

  /** Fills new {@code ranges} as {@link #readBytes} would. */
  public void readRanges(FileSource directory, List<FileRange> ranges) throws IOException {
    try {
      directory.readRanges(name, ranges);
    } catch (IOException e) {
      IoErrors.rethrowIfTransient(e);
      // An unreadable sector must cost only the ranges that contain it.
      for (FileRange range : ranges) {
        readBytes(directory, range.position, range.bytes);
      }
    }
  }

  /** Returns the size, or 0 if the file is absent or unreadable. */
  public long readSize(StorageDirectory directory) throws IOException {
    try {
      return directory.getFileSize(name);
    } catch (IOException e) {
      IoErrors.rethrowIfTransient(e);
      return 0;
    }
  }
}

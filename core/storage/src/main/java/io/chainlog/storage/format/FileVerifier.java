package io.chainlog.storage.format;

import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.io.StorageDirectory;
import java.io.IOException;
import java.util.List;

/** Verifies the checksums of one file from its start to its end, in steps. */
public final class FileVerifier {
  private interface UnitReader {
    /** Verifies the record, page or chunk at {@code position}, and returns its size or 0. */
    int verifyUnit(long position) throws IOException;
  }

  private final UnitReader reader;
  private long position;

  private FileVerifier(UnitReader reader) {
    this.reader = reader;
  }

  /** Creates a verifier of a data file whose last record ends at {@code length}. */
  public static FileVerifier createRecordVerifier(
      StorageDirectory directory, StoreFile file, int length) {
    var scanner = new RecordScanner(directory, file, length);
    return new FileVerifier(
        position -> {
          if (position == length) {
            return 0;
          }
          ScannedRecord record = scanner.readRecord();
          if (record == null || record.skippedBytes() > 0 || record.hasDamagedBatch()) {
            throw new MalformedDataException(
                "damaged record in file=%s at position=%d".formatted(file.name(), position));
          }
          return record.getEndPosition() - record.position();
        });
  }

  public static FileVerifier createRowVerifier(
      StorageDirectory directory, StoreFile file, int columnCount, long rowCount) {
    var rows = new RowFileReader(directory, file, columnCount);
    return new FileVerifier(
        position -> {
          long pageNumber = position / RowFileWriter.PAGE_BYTES;
          long row = pageNumber * RowFileWriter.countRowsPerPage(columnCount);
          if (row >= rowCount) {
            return 0;
          }
          rows.verifyPage(pageNumber);
          return RowFileWriter.PAGE_BYTES;
        });
  }

  /** Creates a verifier of one copy of a tree file. */
  public static FileVerifier createTreeVerifier(StorageDirectory directory, StoreFile file) {
    var pages = new TreeFileReader(directory, List.of(file));
    return new FileVerifier(
        position -> pages.verifyPage((int) (position / TreePage.BYTES)) ? TreePage.BYTES : 0);
  }

  /** Creates a verifier of one copy of a mirrored file. */
  public static FileVerifier createChunkVerifier(StorageDirectory directory, StoreFile file) {
    var chunks = new MirroredFileReader(directory, List.of(file));
    return new FileVerifier(_ -> chunks.isAtEnd() ? 0 : chunks.readChunk().limit());
  }

  /**
   * Verifies at least {@code byteCount} bytes, or fewer at the file's end, and returns how many.
   *
   * @throws MalformedDataException if they are damaged
   */
  public long verifyBytes(int byteCount) throws IOException {
    long start = position;
    for (int size; position - start < byteCount && (size = reader.verifyUnit(position)) > 0; ) {
      position += size;
    }
    return position - start;
  }
}

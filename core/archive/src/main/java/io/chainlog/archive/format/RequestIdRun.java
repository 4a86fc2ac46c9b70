package io.chainlog.archive.format;

import static java.util.Objects.requireNonNull;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.protocol.EntryFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The offsets of an object's requests, sorted by client id and request id. Being part of the
 * object, the run is complete whenever the entries are.
 */
final class RequestIdRun {
  private static final int ROWS_PER_PAGE = 4096;

  /** An encoded page, with its first row. */
  @SuppressWarnings("ArrayRecordComponent")
  record EncodedPage(ByteBuffer clientId, long requestId, byte[] bytes) {}

  private final Map<ByteBuffer, List<RequestRow>> rowsByClientId = new HashMap<>();
  private long heapBytes;

  void addEntry(byte[] bytes, int entryIndex, long offset) {
    int clientIdIndex = entryIndex + EntryFormat.HEADER_BYTES;
    int payloadIndex = EntryFormat.getPayloadIndex(bytes, entryIndex);
    var clientId = ByteBuffer.wrap(Arrays.copyOfRange(bytes, clientIdIndex, payloadIndex));
    List<RequestRow> rows = rowsByClientId.computeIfAbsent(clientId, _ -> new ArrayList<>(2));
    heapBytes += 48 + (rows.isEmpty() ? 160 + clientId.remaining() : 0);
    rows.add(new RequestRow(EntryFormat.getRequestId(bytes, entryIndex), offset));
  }

  long estimateHeapBytes() {
    return heapBytes;
  }

  /** Passes on one page at a time, because all of them together can exceed the rows in size. */
  @SuppressWarnings("ByteBufferBackingArray") // Each client id wraps a whole array.
  void encodePages(Consumer<EncodedPage> output) {
    var clientIds = new ArrayList<>(rowsByClientId.keySet());
    clientIds.sort((left, right) -> Arrays.compareUnsigned(left.array(), right.array()));
    var page = new FieldWriter();
    int rowCount = 0;
    ByteBuffer firstClientId = ByteBuffer.allocate(0);
    long firstRequestId = 0;
    for (ByteBuffer clientId : clientIds) {
      List<RequestRow> rows = requireNonNull(rowsByClientId.get(clientId));
      rows.sort(Comparator.comparingLong(RequestRow::requestId));
      while (!rows.isEmpty()) {
        if (rowCount == 0) {
          firstClientId = clientId;
          firstRequestId = rows.getFirst().requestId();
        }
        int groupSize = Math.min(rows.size(), ROWS_PER_PAGE - rowCount);
        encodeGroup(clientId, rows.subList(0, groupSize), page);
        rows = rows.subList(groupSize, rows.size());
        rowCount += groupSize;
        if (rowCount == ROWS_PER_PAGE || (rows.isEmpty() && clientId.equals(clientIds.getLast()))) {
          output.accept(new EncodedPage(firstClientId, firstRequestId, page.takeBytes()));
          rowCount = 0;
        }
      }
    }
  }

  /** Orders rows as the pages do. */
  static int compareRows(
      ByteBuffer clientId, long requestId, ByteBuffer otherClientId, long otherRequestId) {
    int index = clientId.mismatch(otherClientId);
    if (index < 0) {
      return Long.compare(requestId, otherRequestId);
    }
    return index < Math.min(clientId.remaining(), otherClientId.remaining())
        ? Byte.compareUnsigned(clientId.get(index), otherClientId.get(index))
        : Integer.compare(clientId.remaining(), otherClientId.remaining());
  }

  static Map<ByteBuffer, List<RequestRow>> decodePage(byte[] page) {
    var groups = new LinkedHashMap<ByteBuffer, List<RequestRow>>();
    for (ByteBuffer input = ByteBuffer.wrap(page); input.hasRemaining(); ) {
      var rows = new ArrayList<RequestRow>();
      groups.put(ObjectFooter.decodeClientId(input), rows);
      var row = new RequestRow(0, 0);
      for (int count = input.getInt(); count > 0; count--) {
        row = new RequestRow(row.requestId() + input.getLong(), row.offset() + input.getLong());
        rows.add(row);
      }
    }
    return groups;
  }

  /** Differences between rows compress to a few bits. */
  private static void encodeGroup(ByteBuffer clientId, List<RequestRow> rows, FieldWriter output) {
    output.putClientId(clientId);
    output.putInt(rows.size());
    var previous = new RequestRow(0, 0);
    for (RequestRow row : rows) {
      output.putLong(row.requestId() - previous.requestId());
      output.putLong(row.offset() - previous.offset());
      previous = row;
    }
  }

  /** Adds the ids of {@code page} whose offsets are in {@code ranges}. */
  static void collectIds(byte[] page, List<OffsetRange> ranges, RequestIdSet ids) {
    decodePage(page)
        .forEach(
            (clientId, rows) ->
                rows.stream()
                    .filter(row -> OffsetRanges.findRange(ranges, row.offset()) != null)
                    .forEach(row -> ids.addId(clientId, row.requestId())));
  }
}

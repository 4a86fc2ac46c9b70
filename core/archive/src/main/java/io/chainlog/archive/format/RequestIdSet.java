package io.chainlog.archive.format;

import io.chainlog.cluster.archive.ArchivedIds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects request ids by client id. */
public final class RequestIdSet {
  private static final class IdList {
    long[] ids = new long[2];
    int count;
  }

  private final Map<ByteBuffer, IdList> listsByClientId = new LinkedHashMap<>();
  private int idCount;

  void addId(ByteBuffer clientId, long requestId) {
    IdList list = listsByClientId.computeIfAbsent(clientId, _ -> new IdList());
    if (list.count == list.ids.length) {
      list.ids = Arrays.copyOf(list.ids, 2 * list.count);
    }
    list.ids[list.count++] = requestId;
    idCount++;
  }

  /** Returns whether the set takes about 16 MiB. */
  public boolean isFull() {
    return idCount + 8 * listsByClientId.size() >= 1 << 19;
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each client id wraps a whole array.
  public List<ArchivedIds.ClientIds> listClients() {
    var clients = new ArrayList<ArchivedIds.ClientIds>();
    listsByClientId.forEach(
        (clientId, list) ->
            clients.add(new ArchivedIds.ClientIds(clientId.array(), computeBounds(list))));
    return clients;
  }

  private static long[] computeBounds(IdList list) {
    Arrays.sort(list.ids, 0, list.count);
    var bounds = new long[2 * list.count];
    int length = 0;
    for (int index = 0; index < list.count; index++) {
      long id = list.ids[index];
      if (length == 0 || id - 1 > bounds[length - 1]) {
        bounds[length] = id;
        length += 2;
      }
      bounds[length - 1] = id;
    }
    return Arrays.copyOf(bounds, length);
  }
}

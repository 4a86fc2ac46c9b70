package io.chainlog.storage.dedup;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.storage.format.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The highest committed and the highest trimmed request id of every client of one log, in a few
 * primitive arrays. Clients are numbered in order of arrival and never removed. Both values only
 * rise, so encoded items can be merged in any order and any number of times.
 *
 * <p>An encoded item is the client id's length (u8), the client id, and both values (i64).
 */
public final class ClientTable {
  /** In place of a request id: there is none. */
  public static final long NONE = -1;

  static final int MAX_ITEM_BYTES = 1 + EntryFormat.MAX_CLIENT_ID_BYTES + 2 * Long.BYTES;
  private static final int TRIM_PAGE_BYTES = 256 << 10;
  private static final byte TRIM_PAGE_VERSION = 1;

  private final long seed;

  /** Open addressing: a client's number plus one, or 0. At most half of the slots are in use. */
  private int[] slots = new int[8];

  /** Client {@code n} has the id between {@code idStarts[n]} and {@code idStarts[n + 1]}. */
  private int[] idStarts = new int[5];

  private byte[] idBytes = new byte[64];
  private long[] highestIds = new long[4];

  /** The highest trimmed id plus one. It is only as long as trimming has needed. */
  private long[] trimmedIdLimits = new long[0];

  private BitSet changedClients = new BitSet();
  private int clientCount;

  public ClientTable(long seed) {
    this.seed = seed;
  }

  public int getClientCount() {
    return clientCount;
  }

  public long hashClientId(byte[] buffer, int index, int length) {
    return Hashing.hashBytes(seed, buffer, index, length);
  }

  public long getHighestId(byte[] buffer, int index, int length) {
    int client = slots[findSlot(hashClientId(buffer, index, length), buffer, index, length)] - 1;
    return client < 0 ? NONE : highestIds[client];
  }

  public long getHighestTrimmedId(byte[] clientId) {
    int length = clientId.length;
    int client = slots[findSlot(hashClientId(clientId, 0, length), clientId, 0, length)] - 1;
    return client < 0 ? NONE : getTrimmedId(trimmedIdLimits, client);
  }

  /** Returns the number of a client, which is added if it is new. */
  public int addClient(long hash, byte[] buffer, int index, int length) {
    int slot = findSlot(hash, buffer, index, length);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    int client = clientCount++;
    if (client == highestIds.length) {
      highestIds = Arrays.copyOf(highestIds, client + client / 2);
      idStarts = Arrays.copyOf(idStarts, highestIds.length + 1);
    }
    int idEnd = Math.addExact(idStarts[client], length);
    if (idEnd > idBytes.length) {
      idBytes = Arrays.copyOf(idBytes, (int) Math.min(Integer.MAX_VALUE - 8, idEnd * 3L / 2));
    }
    System.arraycopy(buffer, index, idBytes, idStarts[client], length);
    idStarts[client + 1] = idEnd;
    highestIds[client] = NONE;
    slots[slot] = client + 1;
    if (2 * clientCount > slots.length) {
      growSlots();
    }
    return client;
  }

  public void raiseHighestId(int client, long requestId) {
    if (requestId > highestIds[client]) {
      highestIds[client] = requestId;
      changedClients.set(client);
    }
  }

  public void raiseTrimmedId(int client, long requestId) {
    if (requestId > getTrimmedId(trimmedIdLimits, client)) {
      if (client >= trimmedIdLimits.length) {
        trimmedIdLimits = Arrays.copyOf(trimmedIdLimits, highestIds.length);
      }
      trimmedIdLimits[client] = requestId + 1;
      changedClients.set(client);
      raiseHighestId(client, requestId);
    }
  }

  /** Declares that the client files hold the whole table. */
  public void clearChanges() {
    changedClients.clear();
  }

  /** Returns all clients, or those that changed since the last snapshot. */
  public ClientSnapshot takeSnapshot(int logId, boolean full) {
    BitSet clients = changedClients;
    changedClients = new BitSet();
    if (full) {
      clients.set(0, clientCount);
    }
    return new ClientSnapshot(logId, clients, idStarts, idBytes, highestIds, trimmedIdLimits);
  }

  /** Merges the item at the position of a heap buffer. */
  void mergeItem(ByteBuffer buffer) {
    int length = buffer.get() & 0xff;
    int index = buffer.arrayOffset() + buffer.position();
    if (length == 0 || buffer.remaining() < length + 2 * Long.BYTES) {
      throw new MalformedDataException("client item with idLength=" + length + " is incomplete");
    }
    byte[] bytes = buffer.array();
    int client = addClient(hashClientId(bytes, index, length), bytes, index, length);
    raiseHighestId(client, buffer.position(buffer.position() + length).getLong());
    raiseTrimmedId(client, buffer.getLong());
  }

  /** Returns the trimmed ids as pages, each of them a version byte followed by items. */
  public List<byte[]> exportTrimmedIds() {
    var pages = new ArrayList<byte[]>();
    int capacity = 1 + (int) Math.min(TRIM_PAGE_BYTES, (clientCount + 1L) * MAX_ITEM_BYTES);
    ByteBuffer page = ByteBuffer.allocate(capacity).put(TRIM_PAGE_VERSION);
    for (int client = 0; client < clientCount; client++) {
      long trimmedId = getTrimmedId(trimmedIdLimits, client);
      if (trimmedId != NONE) {
        if (page.remaining() < MAX_ITEM_BYTES) {
          pages.add(Arrays.copyOf(page.array(), page.position()));
          page.position(1);
        }
        putClientId(page, idStarts, idBytes, client).putLong(trimmedId).putLong(trimmedId);
      }
    }
    pages.add(Arrays.copyOf(page.array(), page.position()));
    return pages;
  }

  /** Merges one page of {@link #exportTrimmedIds}. */
  public void importTrimmedIds(byte[] page) {
    if (page.length == 0 || page[0] != TRIM_PAGE_VERSION) {
      throw new MalformedDataException("trim state page lacks version=" + TRIM_PAGE_VERSION);
    }
    for (ByteBuffer buffer = ByteBuffer.wrap(page).position(1); buffer.hasRemaining(); ) {
      mergeItem(buffer);
    }
  }

  static long getTrimmedId(long[] trimmedIdLimits, int client) {
    return client < trimmedIdLimits.length ? trimmedIdLimits[client] - 1 : NONE;
  }

  static ByteBuffer putClientId(ByteBuffer buffer, int[] idStarts, byte[] idBytes, int client) {
    int length = idStarts[client + 1] - idStarts[client];
    return buffer.put((byte) length).put(idBytes, idStarts[client], length);
  }

  /** Returns the slot of a client, or the free slot for it. */
  private int findSlot(long hash, byte[] buffer, int index, int length) {
    int slot = (int) hash & (slots.length - 1);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int start = idStarts[slots[slot] - 1];
      if (Arrays.equals(idBytes, start, idStarts[slots[slot]], buffer, index, index + length)) {
        break;
      }
    }
    return slot;
  }

  private void growSlots() {
    slots = new int[2 * slots.length];
    for (int client = 0; client < clientCount; client++) {
      long hash = hashClientId(idBytes, idStarts[client], idStarts[client + 1] - idStarts[client]);
      int slot = (int) hash & (slots.length - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = client + 1;
    }
  }
}

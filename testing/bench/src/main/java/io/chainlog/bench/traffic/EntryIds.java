package io.chainlog.bench.traffic;

/**
 * The identity of an entry in one {@code long}: a client index and the position of the append in
 * that client's submission order. The client id, the request id and the payload derive from it.
 */
public final class EntryIds {
  /** No entry. */
  public static final long ABSENT = -1;

  /** An entry that no client of the run can have sent: a foreign id or a wrong payload. */
  public static final long INVALID = -2;

  /** Preloading clients have the indexes from here; those below are the workload's clients. */
  public static final int FIRST_PRELOAD_CLIENT = 2_000_000;

  public static final int PRELOAD_CLIENTS_PER_LOG = 8;

  /** Shard {@code s} appends its finish markers as the client with this index plus {@code s}. */
  public static final int FIRST_MARKER_CLIENT = 4_000_000;

  static final int SEQUENCE_BITS = 40;

  private static final String CLIENT_ID_PREFIX = "bench-";

  private EntryIds() {}

  public static long createEntryId(int clientIndex, long sequence) {
    return ((long) clientIndex << SEQUENCE_BITS) | sequence;
  }

  public static int getClientIndex(long entryId) {
    return (int) (entryId >> SEQUENCE_BITS);
  }

  public static long getSequence(long entryId) {
    return entryId & ((1L << SEQUENCE_BITS) - 1);
  }

  public static boolean isMarker(long entryId) {
    return getClientIndex(entryId) >= FIRST_MARKER_CLIENT;
  }

  public static String formatClientId(int clientIndex) {
    return CLIENT_ID_PREFIX + clientIndex;
  }

  /** Returns the client index, or -1 for an id that {@link #formatClientId} does not produce. */
  public static int parseClientId(String clientId) {
    int start = CLIENT_ID_PREFIX.length();
    if (!clientId.startsWith(CLIENT_ID_PREFIX)) {
      return -1;
    }
    try {
      int clientIndex = Integer.parseInt(clientId, start, clientId.length(), 10);
      return clientIndex >= 0 && clientIndex < FIRST_MARKER_CLIENT + Shard.MAX_COUNT
          ? clientIndex
          : -1;
    } catch (NumberFormatException exception) {
      return -1;
    }
  }

  /** The SplitMix64 finalizer, a bijection that spreads every input bit. */
  public static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}

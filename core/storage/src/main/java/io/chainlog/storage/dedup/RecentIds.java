package io.chainlog.storage.dedup;

import io.chainlog.storage.dedup.ClientKey.Kind;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The request ids that were added between two checkpoints, as one splay tree of ranges for each row
 * of a {@link ClientCache}. A rising id changes only the root, and an id in any other order takes
 * logarithmic amortized time.
 */
final class RecentIds {
  /** In place of a node. A splay uses its links to collect the two subtrees. */
  private static final int NO_NODE = 0;

  private static final int LEFT = 0;
  private static final int RIGHT = 1;
  private static final int ROW = 2;
  private static final int LINK_COUNT = 3;

  /** What the two rows of a client add to its id twice, and what a range adds, in a run. */
  private static final int CLIENT_BYTES = 44;

  private static final int RANGE_BYTES = 4;
  private static final int MIN_RUN_BYTES = 4096;

  final ClientCache cache;

  /** The ids that were added after these. */
  @Nullable RecentIds successor;

  /** By row number. */
  private int[] roots = new int[16];

  /** Each node's first and last id. */
  private long[] ids;

  /** Each node's children and its cache row. */
  private int[] links;

  private int rangeCount;
  private long runBytes;

  RecentIds(ClientCache cache, int expectedRangeCount) {
    int capacity = expectedRangeCount + expectedRangeCount / 8 + 16;
    this.cache = cache;
    this.ids = new long[2 * capacity];
    this.links = new int[LINK_COUNT * capacity];
  }

  int getRangeCount() {
    return rangeCount;
  }

  long estimateRunBytes() {
    return Math.max(runBytes, MIN_RUN_BYTES);
  }

  void addId(int row, int clientIdLength, long requestId) {
    int rowNumber = cache.getRowNumber(row);
    if (rowNumber >= roots.length) {
      roots = Arrays.copyOf(roots, 2 * rowNumber);
    }
    if (roots[rowNumber] != NO_NODE && canExtendRoot(roots[rowNumber], requestId)) {
      ids[2 * roots[rowNumber] + 1] = requestId;
      return;
    }
    int root = splayTree(roots[rowNumber], requestId);
    if (root == NO_NODE) {
      runBytes += CLIENT_BYTES + 2L * clientIdLength;
      root = addNode(row, requestId);
    } else if (requestId - 1 == getLastId(root)) {
      ids[2 * root + 1] = requestId;
    } else if (!containsId(root, requestId)) {
      int side = findSide(root, requestId);
      int node = addNode(row, requestId);
      setChild(node, side, getChild(root, side));
      setChild(node, side ^ 1, root);
      setChild(root, side, NO_NODE);
      root = node;
    }
    roots[rowNumber] = root;
  }

  /** Returns the highest id of {@code row}, or {@link ClientIndex#NO_ID}. */
  long findHighestId(int row) {
    int root = splayRow(row, Long.MAX_VALUE);
    return root == NO_NODE ? ClientIndex.NO_ID : getLastId(root);
  }

  /**
   * Returns the lowest id of {@code row} from {@code requestId} on, or {@link ClientIndex#NO_ID}.
   */
  long findNextId(int row, long requestId) {
    int node = splayRow(row, requestId);
    if (node != NO_NODE && getLastId(node) < requestId) {
      int nextNode = splayTree(getChild(node, RIGHT), requestId);
      setChild(node, RIGHT, nextNode);
      node = nextNode;
    }
    return node == NO_NODE ? ClientIndex.NO_ID : Math.max(requestId, getFirstId(node));
  }

  /**
   * Returns the content of this object's run, which another thread may read while searches
   * continue. No id may be added afterwards.
   */
  ClientRunWriter.SourceFactory freezeRanges() {
    ClientKeySnapshot keys = cache.snapshotKeys();
    return () -> new SortedRanges(keys);
  }

  /** A rebuild adds ids again, and the search tree requires that ranges do not overlap. */
  private boolean canExtendRoot(int root, long requestId) {
    if (requestId - 1 != getLastId(root)) {
      return false;
    }
    if (getChild(root, RIGHT) == NO_NODE) {
      return true;
    }
    int nextNode = splayTree(getChild(root, RIGHT), requestId);
    setChild(root, RIGHT, nextNode);
    return requestId < getFirstId(nextNode);
  }

  private int splayRow(int row, long requestId) {
    if (row == ClientCache.NO_ROW || cache.getRowNumber(row) >= roots.length) {
      return NO_NODE;
    }
    int rowNumber = cache.getRowNumber(row);
    roots[rowNumber] = splayTree(roots[rowNumber], requestId);
    return roots[rowNumber];
  }

  /** Returns the new root: the node that contains {@code requestId}, or one of its neighbours. */
  private int splayTree(int root, long requestId) {
    if (root == NO_NODE || findChild(root, requestId) == NO_NODE) {
      return root;
    }
    setChild(NO_NODE, LEFT, NO_NODE);
    setChild(NO_NODE, RIGHT, NO_NODE);
    int lastLowerNode = NO_NODE;
    int firstHigherNode = NO_NODE;
    int node = root;
    for (int child; (child = findChild(node, requestId)) != NO_NODE; node = child) {
      int side = findSide(node, requestId);
      int grandchild = findChild(child, requestId);
      if (grandchild != NO_NODE && findSide(child, requestId) == side) {
        setChild(node, side, getChild(child, side ^ 1));
        setChild(child, side ^ 1, node);
        node = child;
        child = grandchild;
      }
      if (side == LEFT) {
        setChild(firstHigherNode, LEFT, node);
        firstHigherNode = node;
      } else {
        setChild(lastLowerNode, RIGHT, node);
        lastLowerNode = node;
      }
    }
    setChild(lastLowerNode, RIGHT, getChild(node, LEFT));
    setChild(firstHigherNode, LEFT, getChild(node, RIGHT));
    setChild(node, LEFT, getChild(NO_NODE, RIGHT));
    setChild(node, RIGHT, getChild(NO_NODE, LEFT));
    return node;
  }

  /** Returns the child at which a search for {@code requestId} continues. */
  private int findChild(int node, long requestId) {
    return containsId(node, requestId) ? NO_NODE : getChild(node, findSide(node, requestId));
  }

  private int addNode(int row, long requestId) {
    int node = ++rangeCount;
    if (2 * node == ids.length) {
      ids = Arrays.copyOf(ids, 2 * ids.length);
      links = Arrays.copyOf(links, 2 * links.length);
    }
    ids[2 * node] = requestId;
    ids[2 * node + 1] = requestId;
    links[LINK_COUNT * node + ROW] = row;
    runBytes += RANGE_BYTES;
    return node;
  }

  private boolean containsId(int node, long requestId) {
    return requestId >= getFirstId(node) && requestId <= getLastId(node);
  }

  private int findSide(int node, long requestId) {
    return requestId < getFirstId(node) ? LEFT : RIGHT;
  }

  private long getFirstId(int node) {
    return ids[2 * node];
  }

  private long getLastId(int node) {
    return ids[2 * node + 1];
  }

  private int getChild(int node, int side) {
    return links[LINK_COUNT * node + side];
  }

  private void setChild(int node, int side, int child) {
    links[LINK_COUNT * node + side] = child;
  }

  /**
   * Creates each range when it is read, so that a garbage collection finds few live objects. It
   * reads no child link, because searches change those.
   */
  private final class SortedRanges implements IdRange.Source {
    private final ClientKeySnapshot keys;
    private final long[] rowsAndNodes = new long[rangeCount];

    /** For each row in the order of the keys, its first index in {@code rowsAndNodes}. */
    private final int[] rowStarts;

    // The rows of one replica are read twice: for their highest ids, and then for the exact ones.
    private int highestRowIndex;
    private int exactRowIndex;

    private @Nullable ClientKey key;
    private long[] firstIds = {};
    private long[] lastIds = {};
    private int rangeIndex;

    SortedRanges(ClientKeySnapshot keys) {
      this.keys = keys;
      for (int node = 1; node <= rangeCount; node++) {
        rowsAndNodes[node - 1] = (long) links[LINK_COUNT * node + ROW] << Integer.SIZE | node;
      }
      Arrays.sort(rowsAndNodes);
      rowStarts =
          keys.sortByKey(
              IntStream.range(0, rangeCount)
                  .filter(index -> index == 0 || getRow(index) != getRow(index - 1))
                  .toArray(),
              this::getRow);
    }

    @Override
    public @Nullable IdRange readRange() {
      if (key == null || rangeIndex == lastIds.length) {
        if (exactRowIndex == rowStarts.length) {
          return null;
        }
        if (highestRowIndex < rowStarts.length
            && getIndexId(highestRowIndex) == getIndexId(exactRowIndex)) {
          int start = rowStarts[highestRowIndex++];
          long[] sortedIds = sortIds(start, RecentIds.this::getLastId);
          return new IdRange(
              keys.createKey(getRow(start), Kind.HIGHEST), 0, sortedIds[sortedIds.length - 1]);
        }
        // No range lies inside another, so both bounds have the same order.
        int start = rowStarts[exactRowIndex++];
        key = keys.createKey(getRow(start), Kind.EXACT);
        firstIds = sortIds(start, RecentIds.this::getFirstId);
        lastIds = sortIds(start, RecentIds.this::getLastId);
        rangeIndex = 0;
      }
      return new IdRange(key, firstIds[rangeIndex], lastIds[rangeIndex++]);
    }

    private int getRow(int index) {
      return (int) (rowsAndNodes[index] >>> Integer.SIZE);
    }

    private int getIndexId(int rowIndex) {
      return keys.getKeyWord(getRow(rowStarts[rowIndex]), 0);
    }

    private long[] sortIds(int start, IntToLongFunction idOfNode) {
      int end = start + 1;
      while (end < rowsAndNodes.length && getRow(end) == getRow(start)) {
        end++;
      }
      var sortedIds = new long[end - start];
      Arrays.setAll(sortedIds, index -> idOfNode.applyAsLong((int) rowsAndNodes[start + index]));
      Arrays.sort(sortedIds);
      return sortedIds;
    }
  }
}

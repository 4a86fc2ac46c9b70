package io.chainlog.storage.dedup;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** The keys of the rows that a {@link ClientCache} has now. Another thread may read them. */
interface ClientKeySnapshot {
  ClientKey createKey(int row, ClientKey.Kind kind);

  /**
   * Returns four bytes of a row's index id, client id length and client id, which zeros follow.
   * Word 0 is the index id.
   */
  int getKeyWord(int row, int wordIndex);

  /**
   * Returns {@code items} in the order of their rows' keys, which must be distinct. It sorts
   * primitive words, because a comparison of two keys costs several cache misses.
   */
  default int[] sortByKey(int[] items, IntUnaryOperator rowOfItem) {
    long[] wordsAndItems = Arrays.stream(items).asLongStream().toArray();
    sortRange(wordsAndItems, 0, items.length, 0, rowOfItem);
    return Arrays.stream(wordsAndItems).mapToInt(wordAndItem -> (int) wordAndItem).toArray();
  }

  private void sortRange(
      long[] wordsAndItems, int fromIndex, int toIndex, int wordIndex, IntUnaryOperator rowOfItem) {
    for (int index = fromIndex; index < toIndex; index++) {
      int item = (int) wordsAndItems[index];
      // With its sign bit inverted, a word sorts as an unsigned number.
      int word = getKeyWord(rowOfItem.applyAsInt(item), wordIndex) ^ Integer.MIN_VALUE;
      wordsAndItems[index] = (long) word << Integer.SIZE | item;
    }
    Arrays.sort(wordsAndItems, fromIndex, toIndex);
    for (int index = fromIndex; index < toIndex; ) {
      int groupIndex = index;
      long word = wordsAndItems[index] >> Integer.SIZE;
      while (index < toIndex && wordsAndItems[index] >> Integer.SIZE == word) {
        index++;
      }
      if (index - groupIndex > 1) {
        sortRange(wordsAndItems, groupIndex, index, wordIndex + 1, rowOfItem);
      }
    }
  }
}

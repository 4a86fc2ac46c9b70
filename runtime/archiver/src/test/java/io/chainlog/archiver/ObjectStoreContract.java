package io.chainlog.archiver;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.archive.store.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** What the archive relies on in every store. */
abstract class ObjectStoreContract {
  /** Returns an empty store. */
  abstract ObjectStore createStore();

  @Test
  void readsRangesAndSuffixes() {
    ObjectStore store = createStore();
    assertThat(store.createObject("a/b", List.of(new byte[] {0, 1, 2}, new byte[] {3, 4})))
        .isTrue();
    store.createObject("empty", List.of());

    assertThat(store.readRange("a/b", 1, 3)).containsExactly(1, 2, 3);
    assertThat(store.readRange("a/b", 4, 3)).containsExactly(4);
    assertThat(store.readRange("a/b", 9, 3)).isEmpty();
    assertThat(store.readSuffix("a/b", 2)).containsExactly(3, 4);
    assertThat(store.readSuffix("a/b", 100)).hasSize(5);
    assertThat(store.readSuffix("empty", 44)).isEmpty();
    assertThat(store.readSuffix("a/c", 1)).isNull();
    assertThat(store.readRange("x/y", 0, 1)).isNull();
  }

  @Test
  void listsInTheOrderOfKeys() {
    ObjectStore store = createStore();
    List<String> keys = List.of("d/a-1/x", "d/a/1", "d/a/2", "d/b", "d/c/c/1", "d/c/d/1");
    keys.reversed().forEach(key -> store.createObject(key, List.of(new byte[1])));
    store.createObject("dd/a", List.of(new byte[1]));

    assertThat(store.listKeys("d/", "", 100)).isEqualTo(keys);
    assertThat(store.listKeys("d/", "d/a/1", 3)).isEqualTo(keys.subList(2, 5));
    assertThat(store.listKeys("d/", "d/c/c/9", 1)).containsExactly("d/c/d/1");
    assertThat(store.listKeys("d/", "d/bb/9", 1)).containsExactly("d/c/c/1");
    assertThat(store.listKeys("absent/", "", 1)).isEmpty();
    assertThat(store.listDirectories("d/")).containsExactly("a", "a-1", "c");
  }

  @Test
  void keepsTheContentOfOneOfSeveralConcurrentWriters() throws Exception {
    ObjectStore store = createStore();
    try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
      for (int round = 0; round < 5; round++) {
        String key = "race/" + round;
        List<byte[]> contents = new ArrayList<>();
        var writes = new ArrayList<Callable<Boolean>>();
        for (int writer = 0; writer < 4; writer++) {
          var content = new byte[4 << 20];
          Arrays.fill(content, (byte) writer);
          contents.add(content);
          writes.add(() -> store.createObject(key, List.of(content)));
        }
        var winners = new ArrayList<byte[]>();
        List<Future<Boolean>> results = executor.invokeAll(writes);
        for (int writer = 0; writer < 4; writer++) {
          if (results.get(writer).get()) {
            winners.add(contents.get(writer));
          }
        }

        assertThat(winners.size()).isEqualTo(1);
        assertThat(Arrays.mismatch(store.readSuffix(key, 8 << 20), winners.getFirst()))
            .isEqualTo(-1);
      }
    }
  }
}

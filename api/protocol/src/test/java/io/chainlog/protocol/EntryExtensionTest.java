package io.chainlog.protocol;

import static io.chainlog.protocol.EntryExtension.EMPTY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class EntryExtensionTest {
  private static final byte[] CLIENT_ID = "truck".getBytes(UTF_8);
  private static final byte[] PAYLOAD = "scan".getBytes(UTF_8);
  private static final EntryExtension KEYED = EMPTY.withKey("parcel-1".getBytes(UTF_8));

  @Test
  void decodesWhatItEncodes() {
    for (int seed = 0; seed < 500; seed++) {
      EntryExtension extension = new MessageSamples(seed).createExtension();
      byte[] entry = encodeEntry(extension);

      assertThat(isValidEntry(entry)).isTrue();
      assertThat(EntryFormat.decodeExtension(entry, 0)).isEqualTo(extension);
      assertThat(EntryFormat.getPayloadLength(entry, 0)).isEqualTo(PAYLOAD.length);
      assertThat(EntryFormat.isWellFormed(entry, 0, entry.length - 1)).isFalse();
    }
  }

  @Test
  void detectsEveryFlippedBitOfTheExtension() {
    byte[] entry =
        encodeEntry(KEYED.withHeaders(List.of(Header.ofText("a", "b"))).withProducerId(7));
    for (int bit = 8 * EntryFormat.getPayloadLimit(entry, 0); bit < 8 * entry.length; bit++) {
      byte[] damaged = entry.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));

      assertThat(isValidEntry(damaged)).as("bit=%d", bit).isFalse();
    }
  }

  @Test
  void comparesKeyHeadersAndNullFlagIfBothEntriesHaveAnExtension() {
    EntryExtension oneHeader = EMPTY.withHeaders(List.of(Header.ofText("a", "1")));
    EntryExtension twoHeaders =
        EMPTY.withHeaders(List.of(Header.ofText("a", "1"), new Header("b", null)));

    assertThat(isRetry(EMPTY, KEYED)).isTrue();
    assertThat(isRetry(KEYED, EMPTY)).isTrue();
    assertThat(isRetry(KEYED, oneHeader)).isFalse();
    assertThat(isRetry(KEYED, KEYED.withHeaders(oneHeader.headers()))).isFalse();
    assertThat(isRetry(KEYED, new EntryExtension(KEYED.key(), List.of(), true, 0))).isFalse();
    assertThat(isRetry(KEYED.withProducerId(1), KEYED)).isTrue();
    assertThat(isRetry(twoHeaders.withProducerId(3), twoHeaders)).isTrue();
    assertThat(isRetry(KEYED, EMPTY.withKey(new byte[0]))).isFalse();
    assertThat(isRetry(oneHeader, twoHeaders)).isFalse();
  }

  @Test
  void matchesAnAutomaticRequestIdOnlyWithItsOwnProducer() {
    assertThat(isRetry(EMPTY.withProducerId(1), EMPTY.withProducerId(1))).isTrue();
    assertThat(isRetry(EMPTY.withProducerId(1), EMPTY)).isTrue();
    assertThat(isRetry(EMPTY.withProducerId(1), EMPTY.withProducerId(2))).isFalse();
    assertThat(isRetry(EMPTY, EMPTY.withProducerId(2))).isFalse();
  }

  @Test
  void updatesTheChecksumWithAField() {
    byte[] entry = encodeEntry(KEYED.withProducerId(1));

    entry = EntryFormat.copyWithAutomaticId(entry, 42, 2);

    assertThat(entry).isEqualTo(encodeEntry(KEYED.withProducerId(2)));
  }

  @Test
  void acceptsARetryWithAnotherProducerTimestamp() {
    for (EntryExtension extension : List.of(EMPTY, KEYED, KEYED.withProducerId(1))) {
      EntryExtension timestamped = extension.withProducerTimestampMs(5);

      assertThat(isRetry(timestamped, extension.withProducerTimestampMs(6))).isTrue();
      assertThat(isRetry(timestamped, extension)).isTrue();
      assertThat(isRetry(extension, timestamped)).isTrue();
    }
  }

  @Test
  void keepsTheProducerTimestampWithAnAutomaticRequestId() {
    byte[] entry = encodeEntry(EMPTY.withProducerTimestampMs(0));

    assertThat(EntryFormat.getProducerTimestampMs(EntryFormat.copyWithAutomaticId(entry, 42, 2), 0))
        .isZero();
  }

  @Test
  void ignoresAnInvalidProducerTimestamp() {
    byte[] negative = encodeEntry(EMPTY.withProducerTimestampMs(5));
    negative[negative.length - Long.BYTES] = -128;
    byte[] truncated = encodeEntry(EMPTY.withKey(new byte[1]));
    truncated[truncated.length - 4] = 5;

    for (byte[] entry : List.of(negative, truncated)) {
      assertThat(EntryFormat.isWellFormed(entry, 0, entry.length)).isTrue();
      assertThat(EntryFormat.decodeExtension(entry, 0)).isEqualTo(EMPTY);
    }
  }

  @Test
  void ignoresUnknownTags() {
    byte[] entry = encodeEntry(KEYED.withProducerId(1));
    entry[entry.length - 11] = 99;

    assertThat(EntryFormat.isWellFormed(entry, 0, entry.length)).isTrue();
    assertThat(EntryFormat.decodeExtension(entry, 0)).isEqualTo(KEYED);
  }

  @Test
  void refusesAnOversizedKey() {
    assertThatThrownBy(() -> encodeEntry(EMPTY.withKey(new byte[63_998])))
        .hasMessageContaining("encodedBytes=64001");
  }

  private static boolean isValidEntry(byte[] entry) {
    return EntryFormat.isWellFormed(entry, 0, entry.length)
        && EntryFormat.getEntryLength(entry, 0) == entry.length
        && EntryFormat.hasValidChecksum(entry, 0);
  }

  private static boolean isRetry(EntryExtension stored, EntryExtension retry) {
    return EntryFormat.isSameEntry(encodeEntry(stored), 0, encodeEntry(retry), 0);
  }

  private static byte[] encodeEntry(EntryExtension extension) {
    return EntryFormat.encodeEntry(CLIENT_ID, 42, PAYLOAD, extension);
  }
}

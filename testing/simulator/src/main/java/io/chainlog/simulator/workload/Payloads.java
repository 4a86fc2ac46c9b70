package io.chainlog.simulator.workload;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.simulator.invariant.RequestKey;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;

/** Payloads that depend only on the request, so that a retry repeats its payload. */
public final class Payloads {
  private Payloads() {}

  /** Another {@code variant} gives another payload, as from a device that reuses a request id. */
  public static byte[] createPayload(RequestKey key, int variant) {
    var random = new SplittableRandom(key.clientId().hashCode() * 1_000_003L + key.requestId());
    var payload = new byte[1 + random.nextInt(random.nextInt(16) == 0 ? 2_000 : 120)];
    random.nextBytes(payload);
    payload[0] = (byte) variant;
    return payload;
  }

  public static byte[] encodeEntry(RequestKey key, int variant) {
    return EntryFormat.encodeEntry(
        key.clientId().getBytes(StandardCharsets.UTF_8),
        key.requestId(),
        createPayload(key, variant));
  }

  /** Returns a group of the original entries of {@code first} and the following request ids. */
  public static byte[] encodeGroup(RequestKey first, int entryCount) {
    var entries = new ByteArrayOutputStream();
    for (int index = 0; index < entryCount; index++) {
      entries.writeBytes(
          encodeEntry(new RequestKey(first.clientId(), first.requestId() + index), 0));
    }
    return entries.toByteArray();
  }
}

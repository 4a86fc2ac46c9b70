package io.chainlog.transport.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.MalformedDataException;
import io.chainlog.transport.security.AuthenticationException.Reason;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CredentialVerdictFuzzTest {
  @Test
  void decodesOrRejectsSeededEditsAndAcceptsNoRefusedToken() {
    var random = new Random(1);
    List<Reason> reasons = List.of(Reason.values());
    for (int trial = 0; trial < 20_000; trial++) {
      Reason reason = reasons.get(random.nextInt(reasons.size()));
      ByteBuf frame =
          new CredentialVerdict(trial, 1, new AuthenticationException(reason, "refused"))
              .encodeVerdict(Unpooled.buffer());
      frame.setByte(random.nextInt(frame.readableBytes()), random.nextInt());
      int frameBytes = frame.readableBytes() - (random.nextBoolean() ? 0 : random.nextInt(20));

      try {
        assertThat(CredentialVerdict.decodeVerdict(frame, frameBytes).refusal())
            .as("trial=%d", trial)
            .isNotNull();
      } catch (MalformedDataException _) {
        // The only permitted failure.
      }
    }
  }
}

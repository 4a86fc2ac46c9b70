package io.chainlog.cluster.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  sealed interface OldMessage {
    record Element(long offset) {}

    @Tag(1)
    record Report(int logId, List<OldMessage.Element> elements) implements OldMessage {}
  }

  sealed interface NewMessage {
    record Element(long offset, String name) {}

    @Tag(1)
    record Report(
        int logId,
        List<NewMessage.Element> elements,
        NewMessage.Element first,
        NewMessage.@Nullable Element last)
        implements NewMessage {}

    @Tag(2)
    record Probe(long sequence) implements NewMessage {}
  }

  sealed interface AmbiguousMessage {
    @Tag(1)
    record First() implements AmbiguousMessage {}

    @Tag(1)
    record Second() implements AmbiguousMessage {}
  }

  private final MessageCodec<OldMessage> oldCodec = new MessageCodec<>(OldMessage.class);
  private final MessageCodec<NewMessage> newCodec = new MessageCodec<>(NewMessage.class);
  private final ByteBuf buffer = Unpooled.buffer();

  @Test
  void skipsNestedFieldsAndMessagesOfLaterRelease() {
    var element = new NewMessage.Element(-1, "name");
    newCodec.writeMessage(buffer, new NewMessage.Probe(9));
    newCodec.writeMessage(buffer, new NewMessage.Report(7, List.of(element), element, element));

    assertThat(oldCodec.readMessage(buffer)).isNull();
    assertThat(oldCodec.readMessage(buffer))
        .isEqualTo(new OldMessage.Report(7, List.of(new OldMessage.Element(-1))));
    assertThat(buffer.isReadable()).isFalse();
  }

  @Test
  void readsDefaultsForFieldsThatEarlierReleaseLacks() {
    oldCodec.writeMessage(buffer, new OldMessage.Report(7, List.of(new OldMessage.Element(3))));

    assertThat(newCodec.readMessage(buffer))
        .isEqualTo(
            new NewMessage.Report(
                7, List.of(new NewMessage.Element(3, "")), new NewMessage.Element(0, ""), null));
  }

  @Test
  void writesProtocolBuffersEncoding() {
    oldCodec.writeMessage(buffer, new OldMessage.Report(150, List.of(new OldMessage.Element(-1))));

    assertThat(ByteBufUtil.hexDump(buffer)).isEqualTo("0a8a80800008ac0212828080000801");
  }

  @Test
  void rejectsValueOutsideItsComponentType() {
    buffer.writeBytes(ByteBufUtil.decodeHexDump("0a06088080808010"));

    assertThatThrownBy(() -> oldCodec.readMessage(buffer))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("value=2147483648");
  }

  @Test
  void rejectsDuplicateTag() {
    assertThatThrownBy(() -> new MessageCodec<>(AmbiguousMessage.class))
        .hasMessageContaining("needs a @Tag that is unique");
  }
}

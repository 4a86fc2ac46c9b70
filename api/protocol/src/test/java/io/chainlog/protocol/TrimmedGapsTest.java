package io.chainlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TrimmedGapsTest {
  private static final ProtocolOptions RELEASE_1_2_OPTIONS = new ProtocolOptions(0x7f);

  @Test
  void sendsTrimmedGapsOnlyToAClientThatRequestsThem() {
    List<LogGap> trimmedGaps = List.of(new LogGap(2, 8, LogGap.Kind.END));
    for (List<LogGap> gaps :
        List.of(List.<LogGap>of(), List.of(new LogGap(10, 11, LogGap.Kind.ENTRIES)))) {
      var range = new Response.OffsetRange(1, 9, 12, gaps, trimmedGaps);

      assertThat(transferResponse(range, ProtocolOptions.ALL)).isEqualTo(range);
      assertThat(transferResponse(range, RELEASE_1_2_OPTIONS))
          .isEqualTo(new Response.OffsetRange(1, 9, 12, gaps, List.of()));
    }
  }

  private static Response transferResponse(Response response, ProtocolOptions options) {
    ByteBuf frame = Unpooled.buffer();
    ResponseCodec.encodeResponse(response, options, frame);
    return ResponseCodec.decodeResponse(frame, frame.readableBytes());
  }
}

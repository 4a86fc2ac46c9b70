package io.chainlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One message of every type, with seeded random fields. */
final class MessageSamples {
  private final Random random;

  MessageSamples(long seed) {
    random = new Random(seed);
  }

  static byte[] encodeFrame(Object message) {
    ByteBuf frame = Unpooled.buffer();
    if (message instanceof Request request) {
      RequestCodec.encodeRequest(request, frame);
    } else {
      ResponseCodec.encodeResponse((Response) message, frame);
    }
    return ByteBufUtil.getBytes(frame);
  }

  List<Request> createRequests() {
    int id = random.nextInt();
    int logId = random.nextInt();
    return List.of(
        new Request.Hello(
            id,
            random.nextInt(1 << 16),
            createText(),
            new ProtocolOptions(random.nextInt(1 << 16))),
        new Request.Ping(id),
        new Request.SelectStream(id, random.nextInt(), random.nextBoolean(), createText()),
        new Request.GetCredit(id),
        new Request.GetTopic(id, createText()),
        new Request.GetRoute(id, logId),
        new Request.WatchRoute(
            id, logId, random.nextLong(), random.nextInt(), random.nextBoolean()),
        new Request.ReportLateAppend(
            id,
            logId,
            createText(),
            random.nextInt(),
            random.nextBoolean(),
            random.nextBoolean(),
            random.nextBoolean()),
        new Request.DeclareStream(id, logId, random.nextLong(), random.nextLong()),
        new Request.Append(id, logId, random.nextLong(), createEntry()),
        new Request.AppendGroup(id, logId, random.nextLong(), random.nextLong(), createEntry()),
        new Request.AppendGroup(id, logId, random.nextLong(), createEntry()),
        new Request.Read(id, logId, random.nextLong(), random.nextInt(), random.nextInt()),
        new Request.GetOffsetRange(id, logId),
        new Request.FindSizeBoundary(id, logId, random.nextLong()),
        new Request.FindTimestamp(id, logId, random.nextLong(), random.nextBoolean()),
        new Request.GetHighestRequestId(id, logId, createText()),
        new Request.ListRequestIds(
            id, logId, random.nextLong(), random.nextBoolean(), createEntry()),
        new Request.FindRequest(id, logId, createText(), random.nextLong()),
        new Request.Subscribe(id, logId, random.nextLong(), random.nextInt()),
        new Request.GrantCredit(id, logId, random.nextInt()),
        new Request.DeclareSender(id, createText()),
        new Request.Unsubscribe(id, logId),
        new Request.Admin(id, createText()));
  }

  List<Response> createResponses() {
    int id = random.nextInt();
    List<ErrorCode> codes = List.of(ErrorCode.values());
    ErrorCode code = codes.get(random.nextInt(codes.size()));
    List<RecordBatch> batches =
        Stream.generate(this::createBatch).limit(random.nextInt(3)).toList();
    return List.of(
        new Response.Welcome(
            id,
            random.nextLong(),
            createText(),
            random.nextInt(),
            random.nextLong(),
            ProtocolOptions.ALL,
            random.nextLong(),
            createText()),
        new Response.Welcome(
            id, random.nextLong(), createText(), random.nextInt(), random.nextLong()),
        new Response.Pong(id),
        new Response.Throttled(id, random.nextInt()),
        new Response.Stopping(id),
        new Response.Topic(
            id,
            createText(),
            List.of(createRoute(), createRoute()),
            KeyHashType.MURMUR2,
            random.nextLong()),
        new Response.Route(id, createRoute()),
        new Response.Acknowledged(id, random.nextLong(), random.nextLong()),
        new Response.Refused(id, code, createText(), random.nextBoolean() ? createRoute() : null),
        new Response.OutcomeUnknown(id, createRoute()),
        new Response.Entries(id, batches, random.nextLong()),
        new Response.OffsetRange(id, random.nextLong(), random.nextLong()),
        new Response.RequestIdPage(id, createEntry(), createEntry()),
        new Response.QueryResult(id, random.nextLong()),
        new Response.Admin(id, createText()));
  }

  Stream<byte[]> createFrames() {
    return Stream.concat(createRequests().stream(), createResponses().stream())
        .map(MessageSamples::encodeFrame);
  }

  RecordBatch createBatch() {
    int entryCount = random.nextInt(4);
    ByteBuf bytes = Unpooled.buffer().writeZero(RecordBatch.HEADER_BYTES);
    Stream.generate(this::createEntry).limit(entryCount).forEach(bytes::writeBytes);
    return RecordBatch.sealBatch(
        ByteBufUtil.getBytes(bytes), entryCount, random.nextInt(9), random.nextInt(999), 5);
  }

  private LogRoute createRoute() {
    List<String> addresses = Stream.generate(this::createText).limit(random.nextInt(4)).toList();
    return new LogRoute(random.nextInt(), random.nextLong(), addresses);
  }

  private byte[] createEntry() {
    var payload = new byte[random.nextInt(40)];
    random.nextBytes(payload);
    byte[] clientId = ("c" + createText()).getBytes(StandardCharsets.UTF_8);
    return EntryFormat.encodeEntry(clientId, random.nextLong() >>> 1, payload, createExtension());
  }

  EntryExtension createExtension() {
    if (random.nextBoolean()) {
      return EntryExtension.EMPTY;
    }
    return new EntryExtension(
        createOptionalBytes(),
        Stream.generate(() -> new Header(createText(), createOptionalBytes()))
            .limit(random.nextInt(3))
            .toList(),
        random.nextBoolean(),
        random.nextInt(2) * random.nextLong(),
        random.nextBoolean() ? EntryExtension.NO_TIMESTAMP : random.nextLong() >>> 1);
  }

  private byte @Nullable [] createOptionalBytes() {
    return random.nextBoolean() ? createText().getBytes(StandardCharsets.UTF_8) : null;
  }

  private String createText() {
    int[] codePoints = {0, 'a', '\n', 0xe9, 0x8377, 0x1f69a};
    var text = new StringBuilder();
    random
        .ints(random.nextInt(8), 0, codePoints.length)
        .forEach(index -> text.appendCodePoint(codePoints[index]));
    return text.toString();
  }
}

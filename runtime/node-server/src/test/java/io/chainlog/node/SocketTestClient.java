package io.chainlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.RequestCodec;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.ResponseCodec;
import io.chainlog.transport.security.SecurityContext;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** A blocking connection that sends exactly the frames that a test gives it. */
final class SocketTestClient implements AutoCloseable {
  private static final int READ_TIMEOUT_MS = 60_000;

  private final Socket socket;
  private final DataInputStream input;

  SocketTestClient(int port, SecurityContext security) throws IOException {
    socket = createSocketFactory(security).createSocket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(READ_TIMEOUT_MS);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(socket.getInputStream());
  }

  /** Returns an append whose correlation id is its request id. */
  static Request.Append createAppend(int logId, String clientId, int requestId, int payloadBytes) {
    byte[] id = clientId.getBytes(StandardCharsets.UTF_8);
    byte[] entry = EntryFormat.encodeEntry(id, requestId, new byte[payloadBytes]);
    return new Request.Append(requestId, logId, Request.NO_REQUEST_ID, entry);
  }

  static byte[] encodeFrame(Request request) {
    ByteBuf frame = Unpooled.buffer();
    RequestCodec.encodeRequest(request, frame);
    return ByteBufUtil.getBytes(frame);
  }

  static void assertRefused(Response response, ErrorCode code) {
    assertThat(response)
        .isInstanceOfSatisfying(
            Response.Refused.class, refused -> assertThat(refused.code()).isEqualTo(code));
  }

  void completeHandshake(String credential) throws IOException {
    assertThat(exchangeRequest(new Request.Hello(0, FrameFormat.PROTOCOL_VERSION, credential)))
        .isInstanceOf(Response.Welcome.class);
  }

  Response exchangeRequest(Request request) throws IOException {
    sendRequest(request);
    return receiveResponse();
  }

  void sendRequest(Request request) throws IOException {
    sendBytes(encodeFrame(request));
  }

  void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  Response receiveResponse() throws IOException {
    ByteBuf frame = Unpooled.wrappedBuffer(new byte[4], receiveFrameBody());
    return ResponseCodec.decodeResponse(frame, frame.readableBytes());
  }

  byte[] receiveFrameBody() throws IOException {
    var body = new byte[input.readInt()];
    input.readFully(body);
    return body;
  }

  void assertEndOfStream() throws IOException {
    assertThat(input.read()).isEqualTo(-1);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static SocketFactory createSocketFactory(SecurityContext security) throws IOException {
    if (!security.getConfig().isEnabled()) {
      return SocketFactory.getDefault();
    }
    try {
      var context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {security.createTrustManager()}, null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException exception) {
      throw new IOException(exception);
    }
  }
}

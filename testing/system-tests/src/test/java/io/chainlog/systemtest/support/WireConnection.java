package io.chainlog.systemtest.support;

import io.chainlog.launcher.LocalProcess;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.RequestCodec;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.ResponseCodec;
import io.chainlog.transport.HostPort;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;

/** A blocking connection to a local node, on which a test sends any bytes. */
public final class WireConnection implements Closeable {
  private final Socket socket;

  public WireConnection(LocalProcess node) throws IOException {
    int port = HostPort.parseAddress(node.getAddress()).port();
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout((int) Clusters.TIMEOUT.toMillis());
  }

  public static byte[] encodeFrame(Request request) {
    ByteBuf frame = Unpooled.buffer();
    RequestCodec.encodeRequest(request, frame);
    return ByteBufUtil.getBytes(frame);
  }

  public Response exchangeHello() throws IOException {
    return exchangeFrame(encodeFrame(new Request.Hello(0, FrameFormat.PROTOCOL_VERSION, "")));
  }

  public Response exchangeFrame(byte[] request) throws IOException {
    socket.getOutputStream().write(request);
    var input = new DataInputStream(socket.getInputStream());
    int length = input.readInt();
    ByteBuf frame = Unpooled.buffer().writeInt(length).writeBytes(input.readNBytes(length));
    return ResponseCodec.decodeResponse(frame, frame.readableBytes());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}

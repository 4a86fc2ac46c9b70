package io.chainlog.controllerserver;

import io.chainlog.cluster.admin.AdminJson;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.control.ControlCodec;
import io.chainlog.cluster.control.ControlMessage;
import io.chainlog.controllerserver.config.ControllerPeer;
import io.chainlog.transport.HostPort;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import javax.net.SocketFactory;

/** A blocking connection to a controller's poll address. */
final class ControlClient implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  ControlClient(String address) throws IOException {
    this(address, SocketFactory.getDefault());
  }

  ControlClient(String address, SocketFactory sockets) throws IOException {
    HostPort target = HostPort.parseAddress(address);
    socket = sockets.createSocket(target.host(), target.port());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(30_000);
    input = new DataInputStream(socket.getInputStream());
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  /** Returns the answer of the leader among {@code peers}, or empty if none leads. */
  static Optional<AdminResponse> askLeader(List<ControllerPeer> peers, AdminRequest request) {
    for (ControllerPeer peer : peers) {
      try (var client = new ControlClient(peer.pollAddress())) {
        client.sendMessage(new ControlMessage.AdminRequest(1, AdminJson.encodeJson(request)));
        if (client.receiveMessage() instanceof ControlMessage.AdminResponse reply) {
          AdminResponse response = AdminJson.decodeResponse(reply.json());
          return response instanceof AdminResponse.Failure failure
                  && failure.code() == AdminResponse.Code.UNAVAILABLE
              ? Optional.empty()
              : Optional.of(response);
        }
      } catch (IOException _) {
        // This controller is down.
      }
    }
    return Optional.empty();
  }

  void sendMessage(ControlMessage message) throws IOException {
    ByteBuf frame = ControlCodec.encodeMessage(message, Unpooled.buffer());
    sendFrame(ByteBufUtil.getBytes(frame.skipBytes(Integer.BYTES)));
  }

  void sendFrame(byte[] body) throws IOException {
    output.writeInt(body.length);
    output.write(body);
    output.flush();
  }

  ControlMessage receiveMessage() throws IOException {
    byte[] body = input.readNBytes(input.readInt());
    ByteBuf frame = Unpooled.buffer().writeInt(body.length).writeBytes(body);
    return ControlCodec.decodeMessage(frame, frame.readableBytes());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}

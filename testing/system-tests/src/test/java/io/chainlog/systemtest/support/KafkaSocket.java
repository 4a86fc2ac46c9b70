package io.chainlog.systemtest.support;

import io.chainlog.transport.HostPort;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** A Kafka connection without retries, for exact request sequences in non-flexible versions. */
public final class KafkaSocket implements AutoCloseable {
  private final Socket socket = new Socket();
  private final DataInputStream input;
  private String clientId = "test";
  private int correlationId;

  public KafkaSocket(String address) throws IOException {
    HostPort endpoint = HostPort.parseAddress(address);
    // An unread response must stay at the node.
    socket.setReceiveBufferSize(64 << 10);
    socket.setSoTimeout((int) Clusters.TIMEOUT.toMillis());
    socket.connect(new InetSocketAddress(endpoint.host(), endpoint.port()));
    input = new DataInputStream(socket.getInputStream());
  }

  public DataInputStream getInput() {
    return input;
  }

  public void setClientId(String clientId) {
    this.clientId = clientId;
  }

  public void setCorrelationId(int correlationId) {
    this.correlationId = correlationId;
  }

  public void sendRequest(ApiMessage request, int version) throws IOException {
    var header =
        new RequestHeader(
            ApiKeys.forId(request.apiKey()), (short) version, clientId, correlationId);
    ByteBuffer body =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    var frame = new byte[Integer.BYTES + body.remaining()];
    ByteBuffer.wrap(frame).putInt(body.remaining()).put(body);
    socket.getOutputStream().write(frame);
  }

  /** Fills and returns {@code response}. */
  public <T extends ApiMessage> T callApi(ApiMessage request, int version, T response)
      throws IOException {
    sendRequest(request, version);
    return readResponse(version, response);
  }

  /** Fills and returns {@code response}. */
  public <T extends ApiMessage> T readResponse(int version, T response) throws IOException {
    ByteBuffer frame = ByteBuffer.wrap(input.readNBytes(input.readInt()));
    response.read(new ByteBufferAccessor(frame.position(Integer.BYTES)), (short) version);
    return response;
  }

  public JoinGroupResponseData joinGroup(String groupId, String memberId, int sessionTimeoutMs)
      throws IOException {
    var request =
        new JoinGroupRequestData()
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setSessionTimeoutMs(sessionTimeoutMs)
            .setRebalanceTimeoutMs(600_000)
            .setProtocolType("consumer");
    request.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("range"));
    return callApi(request, 1, new JoinGroupResponseData());
  }

  /** Sends the SyncGroup request of a group's only member. */
  public SyncGroupResponseData syncGroup(
      String groupId, JoinGroupResponseData member, Assignment assignment) throws IOException {
    var memberAssignment =
        new SyncGroupRequestData.SyncGroupRequestAssignment()
            .setMemberId(member.memberId())
            .setAssignment(Utils.toArray(ConsumerProtocol.serializeAssignment(assignment)));
    var request =
        new SyncGroupRequestData()
            .setGroupId(groupId)
            .setMemberId(member.memberId())
            .setGenerationId(member.generationId())
            .setAssignments(List.of(memberAssignment));
    return callApi(request, 0, new SyncGroupResponseData());
  }

  /** Returns once the gateway knows that it has no contact with the controllers. */
  public void waitForControllerLoss() {
    var request =
        new ListOffsetsRequestData()
            .setTopics(
                List.of(
                    new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName("missing")
                        .setPartitions(
                            List.of(new ListOffsetsRequestData.ListOffsetsPartition()))));
    Clusters.createWait("the gateway's loss of contact")
        .until(
            () ->
                callApi(request, 1, new ListOffsetsResponseData())
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .errorCode()
                    == Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}

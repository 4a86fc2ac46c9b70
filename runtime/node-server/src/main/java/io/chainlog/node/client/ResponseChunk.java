package io.chainlog.node.client;

import io.chainlog.protocol.Response;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The responses of one iteration of the core for the connections of one client loop. */
final class ResponseChunk {
  private static final int INITIAL_CAPACITY = 16;
  private static final int ACKNOWLEDGEMENT_FIELD_COUNT = 3;

  private ClientChannel[] channels = new ClientChannel[INITIAL_CAPACITY];

  /** Null for an acknowledgement, whose fields are in {@code acknowledgements}. */
  private @Nullable Response[] responses = new Response[INITIAL_CAPACITY];

  private long[] acknowledgements = new long[INITIAL_CAPACITY * ACKNOWLEDGEMENT_FIELD_COUNT];
  private final long creationNanos = System.nanoTime();
  private int responseCount;

  void addResponse(ClientChannel channel, Response response) {
    int index = addSlot(channel);
    responses[index] = response;
  }

  void addAcknowledgement(ClientChannel channel, int correlationId, long requestId, long offset) {
    int fieldIndex = addSlot(channel) * ACKNOWLEDGEMENT_FIELD_COUNT;
    acknowledgements[fieldIndex] = correlationId;
    acknowledgements[fieldIndex + 1] = requestId;
    acknowledgements[fieldIndex + 2] = offset;
  }

  /** Encodes each response into its connection's buffer. Runs on the client loop. */
  void encodeResponses(ClientLoopMetrics metrics) {
    for (int index = 0; index < responseCount; index++) {
      Response response = responses[index];
      if (response != null) {
        channels[index].handleCoreResponse(response);
      } else {
        int fieldIndex = index * ACKNOWLEDGEMENT_FIELD_COUNT;
        channels[index].encodeAcknowledgement(
            (int) acknowledgements[fieldIndex],
            acknowledgements[fieldIndex + 1],
            acknowledgements[fieldIndex + 2]);
      }
    }
    metrics.recordResponses(System.nanoTime() - creationNanos, responseCount);
  }

  private int addSlot(ClientChannel channel) {
    if (responseCount == channels.length) {
      channels = Arrays.copyOf(channels, 2 * responseCount);
      responses = Arrays.copyOf(responses, 2 * responseCount);
      acknowledgements = Arrays.copyOf(acknowledgements, 2 * acknowledgements.length);
    }
    channels[responseCount] = channel;
    return responseCount++;
  }
}

package io.chainlog.node.client;

import io.chainlog.protocol.BigEndian;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.RequestCodec;
import io.chainlog.replication.AppendView;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A reusable sequence of client events, filled by a client loop and then read by the core. An
 * append that fits is stored as its frame, so that it allocates nothing.
 */
final class RequestChunk {
  static final int CAPACITY_BYTES = 128 << 10;

  private static final int MAX_EVENT_COUNT = 256;
  private static final int NO_FRAME = -1;

  private final byte[] frames = new byte[CAPACITY_BYTES];
  private final ClientChannel[] channels = new ClientChannel[MAX_EVENT_COUNT];

  /** An event is an append if it has a frame, else it has an action. */
  private final int[] frameIndexes = new int[MAX_EVENT_COUNT];

  private final @Nullable Runnable[] actions = new Runnable[MAX_EVENT_COUNT];
  private int eventCount;

  /** When the first event was read. It belongs to the {@link RequestHandoff}. */
  long openNanos;

  /** The bytes of all frames, including those that were decoded for {@code actions}. */
  private int usedBytes;

  boolean hasCapacity(int frameBytes) {
    return eventCount < MAX_EVENT_COUNT && usedBytes + frameBytes <= CAPACITY_BYTES;
  }

  int getUsedBytes() {
    return usedBytes;
  }

  byte[] getFrames() {
    return frames;
  }

  /** Consumes a frame into the free space, and returns its index. It is not an event yet. */
  int copyFrame(ByteBuf input, int frameBytes) {
    input.readBytes(frames, usedBytes, frameBytes);
    return usedBytes;
  }

  /** Adds the frame of the last {@link #copyFrame} as an append. */
  void addAppend(ClientChannel channel, int frameBytes) {
    channel.recordAppend();
    channels[eventCount] = channel;
    frameIndexes[eventCount++] = usedBytes;
    usedBytes += frameBytes;
  }

  /** Adds any other event. The core runs {@code action}, which holds {@code frameBytes}. */
  void addEvent(Runnable action, int frameBytes) {
    actions[eventCount] = action;
    frameIndexes[eventCount++] = NO_FRAME;
    usedBytes += frameBytes;
  }

  /**
   * Passes the events to {@code dispatcher} in order, empties the chunk, and returns their count.
   */
  int dispatchEvents(RequestDispatcher dispatcher, AppendView view) {
    for (int index = 0; index < eventCount; index++) {
      int frameIndex = frameIndexes[index];
      if (frameIndex != NO_FRAME) {
        view.wrapEntry(
            BigEndian.getInt(frames, frameIndex + FrameFormat.CORRELATION_ID_INDEX),
            BigEndian.getInt(frames, frameIndex + RequestCodec.APPEND_LOG_ID_INDEX),
            BigEndian.getLong(frames, frameIndex + RequestCodec.APPEND_PREVIOUS_REQUEST_ID_INDEX),
            frames,
            frameIndex + RequestCodec.APPEND_ENTRY_INDEX);
        dispatcher.dispatchAppend(channels[index], view);
      } else {
        Objects.requireNonNull(actions[index]).run();
      }
    }
    Arrays.fill(channels, 0, eventCount, null);
    Arrays.fill(actions, 0, eventCount, null);
    int dispatchedCount = eventCount;
    eventCount = 0;
    usedBytes = 0;
    return dispatchedCount;
  }
}

package io.chainlog.simulator.runtime;

import java.util.ArrayDeque;

/**
 * One direction of a machine's limited bandwidth, which its busy connections share equally, as
 * under TCP.
 */
final class SharedLink {
  private static final int QUANTUM_BYTES = 8 << 10;

  /** The unsent bytes from which a node's {@code BacklogTimer} runs. */
  private static final int BACKLOG_BYTES = 256 << 10;

  private final EventLoop loop;
  private final ArrayDeque<SendQueue> busyQueues = new ArrayDeque<>();

  /** 0 means no limit. */
  private long bytesPerSecond;

  SharedLink(EventLoop loop) {
    this.loop = loop;
  }

  void setBytesPerSecond(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  private void transmitQuantum() {
    SendQueue queue = busyQueues.element();
    long byteCount = Math.min(QUANTUM_BYTES, queue.getUnsentBytes());
    loop.schedule(
        bytesPerSecond == 0 ? 0 : byteCount * 1_000_000_000 / bytesPerSecond,
        () -> {
          busyQueues.remove();
          queue.finishBytes(byteCount);
          if (queue.getUnsentBytes() > 0) {
            busyQueues.add(queue);
          }
          if (!busyQueues.isEmpty()) {
            transmitQuantum();
          }
        });
  }

  private record Message(long byteCount, long endByte, Runnable departure) {}

  /** The unsent messages of one connection. */
  final class SendQueue {
    private final ArrayDeque<Message> messages = new ArrayDeque<>(0);
    private long queuedBytes;
    private long sentBytes;
    private long backlogStartNanos;
    private boolean hasPartialMessage;
    private Network.ProgressListener progressListener = (_, _) -> {};

    void setProgressListener(Network.ProgressListener listener) {
      progressListener = listener;
    }

    boolean isLimited() {
      return bytesPerSecond > 0 || !messages.isEmpty();
    }

    long getUnsentBytes() {
      return queuedBytes - sentBytes;
    }

    /** Returns for how long more bytes have been unsent than the kernel accepts. */
    long getBacklogNanos() {
      return getUnsentBytes() > BACKLOG_BYTES ? loop.getNowNanos() - backlogStartNanos : 0;
    }

    void addMessage(long byteCount, Runnable departure) {
      if (getUnsentBytes() <= BACKLOG_BYTES) {
        backlogStartNanos = loop.getNowNanos();
      }
      queuedBytes += byteCount;
      messages.add(new Message(byteCount, queuedBytes, departure));
      if (messages.size() == 1) {
        busyQueues.add(this);
        if (busyQueues.size() == 1) {
          transmitQuantum();
        }
      }
    }

    private void finishBytes(long byteCount) {
      sentBytes += byteCount;
      while (!messages.isEmpty() && messages.element().endByte() <= sentBytes) {
        messages.remove().departure().run();
      }
      Message next = messages.peek();
      int pendingBytes =
          next != null && next.endByte() - next.byteCount() < sentBytes
              ? (int) next.byteCount()
              : 0;
      if (hasPartialMessage || pendingBytes > 0) {
        progressListener.handleProgress((int) byteCount, pendingBytes);
      }
      hasPartialMessage = pendingBytes > 0;
    }
  }
}

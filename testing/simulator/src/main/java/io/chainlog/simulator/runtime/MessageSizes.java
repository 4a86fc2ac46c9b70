package io.chainlog.simulator.runtime;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;

/** Estimates the bytes of a message on the wire. Only entries count exactly. */
final class MessageSizes {
  private static final int FRAME_BYTES = 64;

  private MessageSizes() {}

  static long estimateBytes(Object message) {
    return FRAME_BYTES
        + switch (message) {
          case PeerMessage.Replicate replicate -> replicate.batch().getByteCount();
          case PeerMessage.FetchReply reply -> RecordBatch.countBytes(reply.batches());
          case Response.Entries entries -> RecordBatch.countBytes(entries.batches());
          case Request.AppendGroup group -> group.entries().length;
          case Request.Append append -> append.entry().length;
          default -> 0;
        };
  }
}

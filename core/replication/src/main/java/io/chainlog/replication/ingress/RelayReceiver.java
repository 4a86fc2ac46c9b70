package io.chainlog.replication.ingress;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendLoad;
import io.chainlog.replication.AppendView;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DroppedAppends;
import io.chainlog.replication.append.AppendPipeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * A head's ends of the links from its relays, for one term. Each session of a link is a connection
 * of its own to the pipeline, with its own drop state and its own share of the head.
 *
 * <p>A message is admitted at most once, because a second attempt could commit an append that the
 * client knows as refused. So each relay's highest link id is kept for the whole term, and a link
 * from before the term is closed.
 */
final class RelayReceiver {
  private static final class Link {
    final long linkId;
    final long epoch;
    final Map<Integer, Session> sessions = new HashMap<>();
    List<PeerMessage.ForwardAnswer> answers = new ArrayList<>();
    long receivedCount;
    long sentCount;
    boolean closed;
    boolean replyDue = true;

    Link(long linkId, long epoch) {
      this.linkId = linkId;
      this.epoch = epoch;
    }

    void closeLink() {
      closed = true;
      sessions.clear();
      answers.clear();
    }
  }

  /** The correlation id of each append is its attempt id. */
  private static final class Session implements ClientConnection {
    private final Link link;
    private final int maxPayloadBytes;
    private final DroppedAppends droppedAppends = new DroppedAppends();
    private final AppendLoad appendLoad = new AppendLoad();

    Session(Link link, int maxPayloadBytes) {
      this.link = link;
      this.maxPayloadBytes = maxPayloadBytes;
    }

    @Override
    public void sendResponse(Response response) {
      int attemptId = response.correlationId();
      switch (response) {
        case Response.Acknowledged answer -> addAnswer(attemptId, answer.offset(), 0, "");
        case Response.Refused answer ->
            addAnswer(
                attemptId, PeerMessage.NO_OFFSET, answer.code().getWireValue(), answer.message());
        default -> addAnswer(attemptId, PeerMessage.NO_OFFSET, 0, "");
      }
    }

    @Override
    public void sendAcknowledgement(int correlationId, long requestId, long offset) {
      addAnswer(correlationId, offset, 0, "");
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public DroppedAppends getDroppedAppends() {
      return droppedAppends;
    }

    @Override
    public AppendLoad getAppendLoad() {
      return appendLoad;
    }

    @Override
    public int getMaxPayloadBytes() {
      return maxPayloadBytes;
    }

    private void addAnswer(int attemptId, long offset, int errorCode, String message) {
      if (!link.closed) {
        link.answers.add(new PeerMessage.ForwardAnswer(attemptId, offset, errorCode, message));
      }
    }
  }

  private final IngressServices services;
  private final AppendPipeline pipeline;
  private final long firstEpoch;
  private final BiConsumer<NodeIdentity, PeerMessage.RelayMessage> sender;
  private final Map<NodeIdentity, Link> links = new LinkedHashMap<>();
  private final Map<NodeIdentity, Long> availableTimes = new HashMap<>();
  private final AppendView view = new AppendView();
  private long appendCount;

  RelayReceiver(
      IngressServices services,
      AppendPipeline pipeline,
      long firstEpoch,
      BiConsumer<NodeIdentity, PeerMessage.RelayMessage> sender) {
    this.services = services;
    this.pipeline = pipeline;
    this.firstEpoch = firstEpoch;
    this.sender = sender;
  }

  boolean hasLinks() {
    return !links.isEmpty();
  }

  long getAppendCount() {
    return appendCount;
  }

  /** Returns when {@code relay} last said that it is available, or {@code defaultNanos}. */
  long getAvailableNanos(NodeIdentity relay, long defaultNanos) {
    return availableTimes.getOrDefault(relay, defaultNanos);
  }

  void handleForward(NodeIdentity relay, PeerMessage.Forward forward) {
    Link link = links.get(relay);
    if (link == null || link.linkId < forward.linkId()) {
      if (link != null) {
        link.closeLink();
      }
      link = new Link(forward.linkId(), forward.epoch());
      links.put(relay, link);
    }
    if (link.linkId != forward.linkId() || forward.sequence() < link.receivedCount) {
      return;
    }
    if (forward.sequence() > link.receivedCount || forward.epoch() < firstEpoch) {
      link.closeLink();
    }
    link.replyDue |= link.closed || forward.appends().isEmpty();
    if (link.closed) {
      return;
    }
    link.receivedCount++;
    if (forward.available()) {
      availableTimes.put(relay, services.getNowNanos());
    }
    admitAppends(link, forward);
    forward.endedSessionIds().forEach(link.sessions::remove);
  }

  void flushAnswers() {
    for (Map.Entry<NodeIdentity, Link> entry : links.entrySet()) {
      Link link = entry.getValue();
      if (link.replyDue || !link.answers.isEmpty()) {
        var reply =
            new PeerMessage.ForwardReply(
                services.log().getLogId(),
                link.epoch,
                link.linkId,
                link.sentCount++,
                link.closed,
                link.answers);
        link.answers = new ArrayList<>();
        link.replyDue = false;
        sender.accept(entry.getKey(), reply);
      }
    }
  }

  private void admitAppends(Link link, PeerMessage.Forward forward) {
    appendCount += forward.appends().size();
    for (PeerMessage.ForwardedAppend append : forward.appends()) {
      Session session =
          link.sessions.computeIfAbsent(
              append.sessionId(), _ -> new Session(link, forward.maxPayloadBytes()));
      pipeline.handleAppend(
          session,
          view.wrapEntry(
              append.attemptId(), forward.logId(), append.previousRequestId(), append.entry(), 0));
    }
  }
}

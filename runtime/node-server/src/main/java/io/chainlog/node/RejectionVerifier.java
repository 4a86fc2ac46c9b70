package io.chainlog.node;

import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.client.ClientSession;
import io.chainlog.node.client.VerifierConnection;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request.ReportLateAppend;
import io.chainlog.protocol.Response;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.node.NodeCore;
import io.chainlog.transport.security.CredentialVerdict;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks a head whether it rejects a token, before a client's report of that counts. One such client
 * moves a busy head, so its word is not enough. Confined to the core thread.
 */
final class RejectionVerifier {
  private static final long CONNECTION_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** One question at a time for each, which bounds what a client's reports can hold. */
  private record Subject(String credentialId, int logId) {}

  private record Question(
      Subject subject, ClientConnection client, String token, ReportLateAppend report) {}

  private final ClientPort port;
  private final NodeLoop loop;
  private final NodeCore core;
  private final Map<String, HeadConnection> connectionsByNodeId = new HashMap<>();

  RejectionVerifier(ClientPort port, NodeLoop loop, NodeCore core) {
    this.port = port;
    this.loop = loop;
    this.core = core;
  }

  void handleReport(ClientConnection client, ClientSession session, ReportLateAppend report) {
    core.handleRequest(client, removeRejection(report));
    NodeDescriptor head = findHead(report.logId());
    if (head != null
        && head.clientAddress().equals(report.headAddress())
        && !session.token().isEmpty()) {
      var subject = new Subject(session.credential().id(), report.logId());
      connectionsByNodeId
          .computeIfAbsent(head.identity().nodeId(), _ -> new HeadConnection(head))
          .addQuestion(new Question(subject, client, session.token(), report));
    }
  }

  private @Nullable NodeDescriptor findHead(int logId) {
    ChainConfiguration chain = core.getTable().findChain(logId);
    return chain == null || chain.members().isEmpty()
        ? null
        : core.getTable().findNode(chain.members().getFirst().identity().nodeId());
  }

  private static ReportLateAppend removeRejection(ReportLateAppend report) {
    return new ReportLateAppend(
        report.correlationId(),
        report.logId(),
        report.headAddress(),
        report.waitedMs(),
        report.isConnected(),
        /* isRejected= */ false,
        report.isQueued());
  }

  /** Questions without an answer end with it. The clients repeat their reports. */
  private final class HeadConnection {
    private final VerifierConnection connection;
    private final Map<Long, Question> questionsById = new HashMap<>();
    private final Set<Subject> subjects = new HashSet<>();
    private long lastQuestionId;

    HeadConnection(NodeDescriptor head) {
      connection =
          new VerifierConnection(port, loop, head, this::sendQuestions, this::handleVerdict);
      loop.schedule(
          CONNECTION_LIFETIME_NANOS,
          () -> {
            connectionsByNodeId.remove(head.identity().nodeId());
            // The last questions still get their verdicts.
            loop.schedule(CONNECTION_LIFETIME_NANOS, connection::closeConnection);
          });
    }

    void addQuestion(Question question) {
      if (subjects.add(question.subject())) {
        questionsById.put(++lastQuestionId, question);
        if (connection.isAccepted()) {
          connection.sendQuestion(lastQuestionId, question.token());
        }
      }
    }

    private void sendQuestions(VerifierConnection accepted) {
      questionsById.forEach((id, question) -> accepted.sendQuestion(id, question.token()));
    }

    private void handleVerdict(CredentialVerdict verdict) {
      Question question = questionsById.remove(verdict.id());
      if (question == null) {
        return;
      }
      subjects.remove(question.subject());
      if (verdict.refusal() != null) {
        core.handleRequest(question.client(), question.report());
      } else {
        // The client may have renewed its token since this connection began.
        question
            .client()
            .sendResponse(
                new Response.Refused(
                    0,
                    ErrorCode.UNAVAILABLE,
                    "the head of logId=%d accepts the credential of this connection; reconnect"
                        .formatted(question.subject().logId()),
                    null));
      }
    }
  }
}

package io.chainlog.gatewayserver;

import io.chainlog.cluster.NodeDescriptor;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.client.VerifierConnection;
import io.chainlog.node.runtime.NodeLoop;
import io.chainlog.replication.ChainTable;
import io.chainlog.transport.security.CredentialVerdict;
import io.chainlog.transport.security.KeyInquiry;
import io.chainlog.transport.security.RemoteCredentials;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has one node verify a gateway's tokens, and takes another when it is slow or outdated. */
final class CredentialLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(CredentialLink.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A new connection waits this long for its verdict while the node is paused. */
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int TICKS_PER_EXPIRY = 10;

  /** With the verifier, they make a majority of three. */
  private static final int WITNESS_COUNT = 2;

  /** Shorter than a caller waits for its verdict. */
  private static final long INQUIRY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final ClientPort port;
  private final NodeLoop loop;
  private final ChainTable table;
  private final RemoteCredentials credentials;
  private int nodeIndex = ThreadLocalRandom.current().nextInt();
  private @Nullable VerifierConnection verifier;
  private String verifierNodeId = "";
  private boolean isProbePending;
  private long progressNanos;

  /** Doubles with each node that does not answer, because all of them may be distant or busy. */
  private long timeoutNanos = MIN_TIMEOUT_NANOS;

  private long tickCount;

  /** The verifier's refusals for an unknown key that wait for the next inquiry. */
  private final List<CredentialVerdict> unconfirmedRefusals = new ArrayList<>();

  private final List<VerifierConnection> witnesses = new ArrayList<>();
  private @Nullable KeyInquiry inquiry;
  private long inquiryStartNanos;
  private int missingAnswerCount;
  private @Nullable RevocationWitness revocationWitness;

  /** All methods run on {@code loop}, which owns {@code table}. */
  CredentialLink(ClientPort port, NodeLoop loop, ChainTable table, RemoteCredentials credentials) {
    this.port = port;
    this.loop = loop;
    this.table = table;
    this.credentials = credentials;
  }

  boolean isConnected() {
    return verifier != null && verifier.isAccepted() && verifier.isOpen();
  }

  void handleTick() {
    loop.schedule(TICK_NANOS, this::handleTick);
    if (++tickCount % TICKS_PER_EXPIRY == 0) {
      credentials.removeExpiredTokens();
      checkRevocations();
    }
    if (verifier == null || !verifier.isOpen()) {
      connectNextNode();
    } else if (verifier.isAccepted() && !isProbePending) {
      sendProbe(verifier);
    } else if (System.nanoTime() - progressNanos > timeoutNanos) {
      timeoutNanos = Math.min(2 * timeoutNanos, MAX_TIMEOUT_NANOS);
      connectNextNode();
    }
    if (inquiry == null && !unconfirmedRefusals.isEmpty()) {
      startInquiry();
    } else if (inquiry != null
        && (System.nanoTime() - inquiryStartNanos > INQUIRY_TIMEOUT_NANOS
            || witnesses.stream().noneMatch(VerifierConnection::isOpen))) {
      finishInquiry(inquiry);
    }
  }

  /** A node that has a revocation which the verifier lacks becomes the verifier. */
  private void checkRevocations() {
    List<NodeDescriptor> nodes = table.listContactNodes();
    List<String> nodeIds = nodes.stream().map(node -> node.identity().nodeId()).toList();
    RevocationWitness witness = revocationWitness;
    if (witness == null) {
      if (nodes.size() > 1) {
        int distance = ThreadLocalRandom.current().nextInt(1, nodes.size());
        int index = (nodeIds.indexOf(verifierNodeId) + distance) % nodes.size();
        revocationWitness = new RevocationWitness(port, loop, nodes.get(index));
      }
      return;
    }
    int witnessIndex = nodeIds.indexOf(witness.getNodeId());
    if (witnessIndex >= 0
        && witness.isResponsive()
        && !witness.getNodeId().equals(verifierNodeId)) {
      if (!witness.checkTokens(credentials)) {
        return;
      }
      LOGGER.warn(
          "Node {} accepts a credential that node {} has revoked; check its revoked-credentials",
          verifierNodeId,
          witness.getNodeId());
      nodeIndex = witnessIndex;
      connectNextNode();
    }
    witness.closeConnection();
    revocationWitness = null;
  }

  private void connectNextNode() {
    if (verifier != null) {
      verifier.closeConnection();
    }
    unconfirmedRefusals.clear();
    closeInquiry();
    List<NodeDescriptor> nodes = table.listContactNodes();
    if (nodes.isEmpty()) {
      return;
    }
    NodeDescriptor node = nodes.get(Math.floorMod(nodeIndex++, nodes.size()));
    isProbePending = false;
    progressNanos = System.nanoTime();
    verifierNodeId = node.identity().nodeId();
    verifier =
        new VerifierConnection(
            port,
            loop,
            node,
            accepted -> {
              credentials.replaceSender(accepted::sendQuestion);
              // Its verdict starts the verification of all tokens.
              sendProbe(accepted);
            },
            this::handleVerdict);
  }

  private void sendProbe(VerifierConnection connection) {
    isProbePending = true;
    progressNanos = System.nanoTime();
    connection.sendQuestion(RemoteCredentials.PROBE_ID, "");
  }

  private void handleVerdict(CredentialVerdict verdict) {
    progressNanos = System.nanoTime();
    if (verdict.id() == RemoteCredentials.PROBE_ID) {
      isProbePending = false;
      timeoutNanos = Math.max(MIN_TIMEOUT_NANOS, timeoutNanos - timeoutNanos / 16);
    }
    if (KeyInquiry.isUnknownKey(verdict)) {
      unconfirmedRefusals.add(verdict);
    } else {
      credentials.handleVerdict(verdict);
    }
  }

  /** At most one runs at a time, so foreign tokens cause few handshakes. */
  private void startInquiry() {
    List<CredentialVerdict> refusals =
        unconfirmedRefusals.stream()
            .filter(refusal -> credentials.findToken(refusal.id()) != null)
            .toList();
    unconfirmedRefusals.clear();
    List<NodeDescriptor> nodes = table.listContactNodes();
    List<Integer> otherIndexes =
        IntStream.range(0, nodes.size())
            .filter(index -> !nodes.get(index).identity().nodeId().equals(verifierNodeId))
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    if (refusals.isEmpty() || otherIndexes.isEmpty()) {
      deliverVerdicts(refusals);
      return;
    }
    Collections.shuffle(otherIndexes);
    var started = new KeyInquiry(refusals);
    inquiry = started;
    inquiryStartNanos = System.nanoTime();
    for (int index : otherIndexes.stream().limit(WITNESS_COUNT).toList()) {
      witnesses.add(
          new VerifierConnection(
              port,
              loop,
              nodes.get(index),
              witness -> sendQuestions(witness, refusals),
              verdict -> {
                started.recordVerdict(index, verdict);
                if (--missingAnswerCount == 0 || started.areAllConfirmed()) {
                  finishInquiry(started);
                }
              }));
    }
    missingAnswerCount = witnesses.size() * refusals.size();
  }

  private void sendQuestions(VerifierConnection witness, List<CredentialVerdict> refusals) {
    for (CredentialVerdict refusal : refusals) {
      String token = credentials.findToken(refusal.id());
      if (token == null) {
        missingAnswerCount--;
      } else {
        witness.sendQuestion(refusal.id(), token);
      }
    }
  }

  private void finishInquiry(KeyInquiry finished) {
    closeInquiry();
    int betterIndex = finished.findBetterNode();
    if (betterIndex < 0) {
      deliverVerdicts(finished.listVerdicts());
      return;
    }
    LOGGER.warn(
        "Node {} does not know a key that other nodes accept; check its credential.keys",
        verifierNodeId);
    nodeIndex = betterIndex;
    connectNextNode();
  }

  /** A change of the verifier's keys has replaced the questions that no longer have a token. */
  private void deliverVerdicts(List<CredentialVerdict> verdicts) {
    for (CredentialVerdict verdict : verdicts) {
      if (credentials.findToken(verdict.id()) != null) {
        credentials.handleVerdict(verdict);
      }
    }
  }

  private void closeInquiry() {
    witnesses.forEach(VerifierConnection::closeConnection);
    witnesses.clear();
    inquiry = null;
  }
}

package io.chainlog.replication.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.replication.AppendLoad;
import io.chainlog.replication.ClientConnection;
import io.chainlog.replication.DeclaredEpochs;
import io.chainlog.replication.DroppedAppends;
import io.chainlog.replication.ForwardedStreams;
import io.chainlog.replication.MemoryLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayLinksTest {
  private static final class TestLink implements ClientConnection {
    final List<Response> responses = new ArrayList<>();
    final DroppedAppends drops = new DroppedAppends();
    final AppendLoad load = new AppendLoad();
    final DeclaredEpochs epochs = new DeclaredEpochs();
    ForwardedStreams streams = new ForwardedStreams(this);

    @Override
    public ForwardedStreams findForwardedStreams() {
      return streams;
    }

    @Override
    public void sendResponse(Response response) {
      responses.add(response);
    }

    @Override
    public void sendAcknowledgement(int correlationId, long requestId, long offset) {
      sendResponse(new Response.Acknowledged(correlationId, requestId, offset));
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public DroppedAppends getDroppedAppends() {
      return drops;
    }

    @Override
    public AppendLoad getAppendLoad() {
      return load;
    }

    @Override
    public DeclaredEpochs getDeclaredEpochs() {
      return epochs;
    }
  }

  private final GatewayLinks links = new GatewayLinks(new MemoryLimits(4L << 30));
  private final TestLink link = new TestLink();

  @Test
  void givesEachStreamItsPrincipalAndClosesAReplacedOne() {
    ClientConnection first = selectStream(0, true, "truck-1");
    ClientConnection second = selectStream(1, true, "truck-2");
    assertThat(selectStream(0, false, "")).isSameAs(first);
    assertThat(selectStream(0, true, "truck-3").getPrincipal()).isEqualTo("truck-3");

    assertThat(first.getAppendLoad().isClosed()).isTrue();
    assertThat(second.getAppendLoad().isClosed()).isFalse();
    links.handleClientClose(link);
    assertThat(second.getAppendLoad().isClosed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 2, Integer.MAX_VALUE})
  void admitsNothingAfterAnInvalidStreamIndex(int streamIndex) {
    selectStream(0, true, "truck");

    assertThat(selectStream(streamIndex, true, "truck").getAppendLoad().isClosed()).isTrue();
    assertThat(((Response.Refused) link.responses.getFirst()).code())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void refusesAConnectionThatMayNotForward() {
    link.streams = null;

    assertThat(selectStream(0, true, "administrator").getPrincipal()).isEmpty();
    assertThat(((Response.Refused) link.responses.getFirst()).code())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void dividesTheCreditAmongTheOpenLinks() {
    List<TestLink> others = Stream.generate(TestLink::new).limit(7).toList();
    others.forEach(other -> links.handleRequest(other, new Request.GetCredit(1)));
    links.handleRequest(link, new Request.GetCredit(1));
    others.subList(0, 4).forEach(links::handleClientClose);
    links.handleRequest(link, new Request.GetCredit(2));

    assertThat(link.responses)
        .containsExactly(
            new Response.QueryResult(1, 1 << 20), new Response.QueryResult(2, 2 << 20));
  }

  private ClientConnection selectStream(int streamIndex, boolean isNew, String principal) {
    links.handleRequest(link, new Request.SelectStream(0, streamIndex, isNew, principal));
    return link.getAppendSender();
  }
}

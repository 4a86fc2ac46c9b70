package io.chainlog.simulator.workload;

import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.simulator.cluster.SimulatedCluster;
import io.chainlog.simulator.cluster.SimulatedConnection;
import io.chainlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** Sends single requests to any node, with none of the client library's routing or retries. */
public final class WireClient {
  private final SimulatedCluster cluster;
  private final String machine;
  private final Map<String, SimulatedConnection> links = new HashMap<>();
  private final List<List<Response>> responsesByCorrelationId = new ArrayList<>();

  public WireClient(SimulatedCluster cluster, String machine) {
    this.cluster = cluster;
    this.machine = machine;
    responsesByCorrelationId.add(new ArrayList<>());
  }

  /** Sends the request made for a new correlation id. Its responses are added to the result. */
  public List<Response> sendRequest(SimulatedNode node, IntFunction<Request> createRequest) {
    return sendRequest(node.getName(), createRequest);
  }

  /** Sends to the node or gateway {@code server}. */
  public List<Response> sendRequest(String server, IntFunction<Request> createRequest) {
    SimulatedConnection link = links.get(server);
    if (link == null || link.isClosed()) {
      link = cluster.openConnection(machine, server, this::handleResponse, () -> {});
      links.put(server, link);
    }
    var responses = new ArrayList<Response>();
    responsesByCorrelationId.add(responses);
    link.sendRequest(createRequest.apply(responsesByCorrelationId.size() - 1));
    return responses;
  }

  public void closeConnection(SimulatedNode node) {
    closeConnection(node.getName());
  }

  public void closeConnection(String server) {
    SimulatedConnection link = links.remove(server);
    if (link != null) {
      link.closeConnection();
    }
  }

  private void handleResponse(Response response) {
    responsesByCorrelationId.get(response.correlationId()).add(response);
  }
}

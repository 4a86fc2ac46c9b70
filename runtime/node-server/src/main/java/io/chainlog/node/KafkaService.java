package io.chainlog.node;

import io.chainlog.http.api.ClientGateway;
import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.kafka.KafkaConfig;
import io.chainlog.kafka.KafkaGateway;
import io.chainlog.node.client.ClientPort;
import io.chainlog.node.control.RelayRoutes;
import io.chainlog.node.runtime.ServerResources;
import io.chainlog.transport.ConnectionLimits;
import io.chainlog.transport.security.SecurityContext;
import java.io.IOException;
import java.util.function.Consumer;

/** Starts the Kafka listener of a node or a gateway. */
public final class KafkaService {
  private KafkaService() {}

  /** Returns the source of its metrics. */
  public static Consumer<MetricSet> startService(
      KafkaConfig config,
      ConnectionLimits limits,
      ClientPort port,
      RelayRoutes routes,
      KafkaViewCache views,
      ServerResources resources)
      throws IOException {
    SecurityContext security = port.sockets().getSecurity();
    var clients = resources.addResource(new ClientGateway(routes, security, port.clusterId()::get));
    var gateway =
        resources.addResource(
            new KafkaGateway(
                config, clients::getClient, clients::sendAdminRequest, views::getView));
    gateway.startListening(security, limits.kafkaLimit());
    resources.addInputDrainer(gateway::drainInput);
    return metrics -> {
      gateway.getMetrics().visitGauges(metrics::addGauge);
      gateway.getMetrics().visitCounters(metrics::addCounter);
    };
  }
}

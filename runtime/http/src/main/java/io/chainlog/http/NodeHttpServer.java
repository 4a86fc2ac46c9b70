package io.chainlog.http;

import io.chainlog.http.api.AppendEndpoints;
import io.chainlog.http.api.ClientGateway;
import io.chainlog.http.api.ReadEndpoints;
import io.chainlog.http.monitoring.MonitoringEndpoints;
import io.chainlog.http.monitoring.ProcessProbe;
import io.chainlog.http.monitoring.StatusEndpoints;
import io.chainlog.http.server.HttpListener;
import io.chainlog.http.server.Route;
import io.chainlog.transport.ListenAddress;
import io.chainlog.transport.security.SecurityContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.function.LongSupplier;

/** A node's or gateway's HTTP port: the data API, the status page, health and metrics. */
public final class NodeHttpServer implements AutoCloseable {
  private final HttpListener listener;
  private final ClientGateway gateway;

  private NodeHttpServer(HttpListener listener, ClientGateway gateway) {
    this.listener = listener;
    this.gateway = gateway;
  }

  public static NodeHttpServer startServer(
      ListenAddress address,
      ClientGateway.Network network,
      SecurityContext security,
      LongSupplier clusterIdSupplier,
      ProcessProbe probe)
      throws IOException {
    var gateway = new ClientGateway(network, security, clusterIdSupplier);
    var routes = new ArrayList<Route>();
    routes.addAll(new AppendEndpoints(gateway).createRoutes());
    routes.addAll(new ReadEndpoints(gateway).createRoutes());
    var monitoring = new MonitoringEndpoints(probe, security);
    routes.addAll(monitoring.createRoutes());
    routes.addAll(
        new StatusEndpoints(json -> gateway.getClient().sendAdminRequest(json)).createRoutes());
    return new NodeHttpServer(
        HttpListener.startListener(address, security, routes, monitoring::recordHttpError),
        gateway);
  }

  /** Closes the client first, so that appends in progress are answered as refused or unknown. */
  @Override
  public void close() {
    gateway.close();
    listener.close();
  }
}

package io.chainlog.gateway;

import io.chainlog.protocol.Response;

/** The events of one {@link Link}, on the thread of the {@link GatewayCore}. */
public interface LinkListener {
  /** The first response is the {@code Welcome} of a server of this cluster, or a refusal. */
  void handleResponse(Response response);

  void handleClose(String reason);
}

package io.chainlog.http.server;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * An endpoint. Its handler runs on an event loop and may throw {@link HttpError}.
 *
 * @param pathPattern a path in which each segment {@code {name}} is a parameter
 * @param queryParameters the names that a query may have; any other is refused
 * @param destinationFinder names the share of the {@link BodyBudget} for a body, and never throws
 */
public record Route(
    HttpMethod method,
    String pathPattern,
    List<String> queryParameters,
    Access access,
    Consumer<HttpExchange> handler,
    Function<Parameters, String> destinationFinder) {

  public Route(
      HttpMethod method,
      String pathPattern,
      List<String> queryParameters,
      Access access,
      Consumer<HttpExchange> handler) {
    this(method, pathPattern, queryParameters, access, handler, _ -> "");
  }

  /** Who may call a route when security is on. */
  public enum Access {
    PUBLIC,
    /** Needs a valid credential, whose permissions the handler checks. */
    AUTHENTICATED
  }

  /** Returns false for health, metrics and static files, which no load may exclude. */
  boolean isApi() {
    return pathPattern.startsWith("/v1/");
  }

  List<HttpMethod> listAllowedMethods() {
    return method.equals(HttpMethod.GET) ? List.of(method, HttpMethod.HEAD) : List.of(method);
  }
}

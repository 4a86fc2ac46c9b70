package io.chainlog.http.server;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.transport.security.AuthenticationException;
import io.chainlog.transport.security.Credential;
import io.chainlog.transport.security.SecurityContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds a request's route and checks its caller, before any of its body is read. */
final class Router {
  private static final String BEARER_PREFIX = "Bearer ";
  private static final Pattern LOCAL_HOST =
      Pattern.compile("(?i)(localhost|[0-9.]+|\\[[0-9a-f:.]+])(:[0-9]+)?");

  private static final Pattern ABSOLUTE_TARGET =
      Pattern.compile("(?i)https?://([\\w.:\\[\\]-]++)/?(.*)");

  private final List<Route> routes;
  private final SecurityContext security;

  /** {@code credential} is null on a public route. */
  record Match(
      Route route,
      Parameters parameters,
      @Nullable Credential credential,
      Supplier<Credential> authenticator) {}

  Router(List<Route> routes, SecurityContext security) {
    this.routes = List.copyOf(routes);
    this.security = security;
  }

  /** Completes once {@link #matchRequest} can tell whether the caller's token is valid. */
  CompletableFuture<Boolean> prepareRequest(HttpRequest request) {
    return security.prepareAuthentication(parseToken(request));
  }

  /** Returns the match, or throws {@link HttpError}. */
  Match matchRequest(HttpRequest request) {
    Matcher absoluteTarget = ABSOLUTE_TARGET.matcher(request.uri());
    if (absoluteTarget.matches()) {
      // RFC 9112, section 3.2.2: the target's authority replaces the Host header.
      request.headers().set(HttpHeaderNames.HOST, absoluteTarget.group(1));
      request.setUri("/" + absoluteTarget.group(2));
    }
    QueryStringDecoder uri = Parameters.decodeUri(request.uri());
    try {
      String[] path = uri.path().split("/", -1);
      for (Route route : routes) {
        Optional<Parameters> parameters = Parameters.matchPath(route, path);
        if (parameters.isPresent()) {
          Match match = admitRequest(request, route, parameters.get());
          parameters.get().addQuery(uri.parameters(), route.queryParameters());
          return match;
        }
      }
    } catch (IllegalArgumentException exception) {
      throw HttpError.createInvalidArgument("malformed URL: " + exception.getMessage());
    }
    throw new HttpError(
        HttpResponseStatus.NOT_FOUND, ErrorCode.INVALID_ARGUMENT, "no such path: " + uri.rawPath());
  }

  private Match admitRequest(HttpRequest request, Route route, Parameters parameters) {
    if (!route.listAllowedMethods().contains(request.method())) {
      throw HttpError.createMethodNotAllowed(route, request.method());
    }
    if (!security.getConfig().isEnabled()) {
      checkNotFromWebPage(request);
    }
    String token = parseToken(request);
    Supplier<Credential> authenticator = () -> authenticateCaller(token);
    return new Match(
        route,
        parameters,
        route.access() == Route.Access.PUBLIC ? null : authenticator.get(),
        authenticator);
  }

  /** Without credentials, any page in a browser on this host could otherwise append or read. */
  private void checkNotFromWebPage(HttpRequest request) {
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    if (origin != null && request.method().equals(HttpMethod.POST)) {
      throw new HttpError(
          ErrorCode.PERMISSION_DENIED,
          "a web page (Origin: %s) cannot append while security is off".formatted(origin));
    }
    String host = request.headers().get(HttpHeaderNames.HOST, "localhost");
    if (!security.getConfig().insecure() && !LOCAL_HOST.matcher(host).matches()) {
      throw new HttpError(
          ErrorCode.PERMISSION_DENIED,
          "Host must be localhost or an IP address while security is off, got '" + host + "'");
    }
  }

  private static String parseToken(HttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    return header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        ? header.substring(BEARER_PREFIX.length()).strip()
        : "";
  }

  private Credential authenticateCaller(String token) {
    try {
      return security.authenticateClient(token);
    } catch (AuthenticationException exception) {
      throw new HttpError(exception.getErrorCode(), String.valueOf(exception.getMessage()));
    }
  }
}

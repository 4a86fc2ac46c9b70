package io.chainlog.controllerserver.config;

import io.netty.channel.Channel;
import java.io.IOException;

/** Lets a program that embeds a controller, such as the benchmark, intercept its traffic. */
public interface ControllerInstrumentation {
  ControllerInstrumentation NONE = new ControllerInstrumentation() {};

  /** Runs before a node's connection reads. A handler added first sees the socket's bytes. */
  default void initializeChannel(Channel channel) {}

  /** Runs before each request to or from another controller. It may block, and then delays it. */
  default void interceptRaftRequest() throws IOException {}
}

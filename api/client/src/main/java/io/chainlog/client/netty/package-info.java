/** Runs the client's core on Netty's event loops and sockets. Not part of the supported API. */
package io.chainlog.client.netty;

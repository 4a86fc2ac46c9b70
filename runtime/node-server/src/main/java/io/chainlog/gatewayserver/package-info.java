/** The sockets and threads of a gateway. */
@NullMarked
package io.chainlog.gatewayserver;

import org.jspecify.annotations.NullMarked;

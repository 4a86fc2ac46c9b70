/**
 * The Java client. Start with {@link io.chainlog.client.ChainlogClient}; a process with many
 * clients creates them from one {@link io.chainlog.client.ClientRuntime}.
 */
package io.chainlog.client;

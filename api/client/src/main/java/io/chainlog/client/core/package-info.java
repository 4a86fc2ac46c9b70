/**
 * The client's logic as single-threaded state machines without I/O or clocks, so that the simulator
 * runs the same code as applications. Not part of the supported API.
 */
package io.chainlog.client.core;

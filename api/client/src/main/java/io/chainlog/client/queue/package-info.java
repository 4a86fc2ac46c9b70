/** An optional queue on the device's disk, for appends that must survive restarts and outages. */
package io.chainlog.client.queue;

/** Named, durable positions of readers. */
package io.chainlog.client.checkpoint;

package io.leglock.storage.log;

import io.leglock.protocol.codec.Encoder;

/**
 * What the actor hands to the writer at once.
 *
 * @param records length-prefixed records, in a buffer that the log reuses after the write
 * @param endPosition the durable position once {@code records} are synced
 * @param isSegmentEnd whether a new segment follows {@code records}
 * @param firstSegment the segments before it are deleted once {@code records} are synced
 */
record LogWrite(Encoder records, long endPosition, boolean isSegmentEnd, long firstSegment) {}

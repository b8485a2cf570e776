package io.leglock.storage.log;

/**
 * What the actor hands to the writer at once.
 *
 * @param records length-prefixed records
 * @param endPosition the durable position once {@code records} are synced
 * @param isSegmentEnd whether a new segment follows {@code records}
 * @param firstSegment the segments before it are deleted once {@code records} are synced
 */
@SuppressWarnings("ArrayRecordComponent")
record LogWrite(byte[] records, long endPosition, boolean isSegmentEnd, long firstSegment) {}

package io.leglock.consensus;

import java.util.Set;

/**
 * An operator's word that a restarted replica's disk is current.
 *
 * @param deadNodes the nodes whose log positions the replica need not wait for
 * @param acceptsLostLog whether a replica with an empty or damaged log resumes too
 * @param confirmsExit whether the processes of {@code deadNodes} are known to have ended
 */
public record Resumption(Set<Integer> deadNodes, boolean acceptsLostLog, boolean confirmsExit) {}

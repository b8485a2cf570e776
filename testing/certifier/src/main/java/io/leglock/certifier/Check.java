package io.leglock.certifier;

import java.util.function.Consumer;

/**
 * One scripted exchange with the venue. The venue grants the TTL of each RESERVE, and a check that
 * passes leaves no lock open.
 *
 * @param rules the identifiers in docs/protocol.md
 * @param requirement what a correct venue does
 */
record Check(String name, String rules, String requirement, Consumer<ScriptedCluster> script) {}

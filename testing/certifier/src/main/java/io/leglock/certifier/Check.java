package io.leglock.certifier;

import java.util.function.Consumer;

/**
 * One scripted exchange with the venue. A cluster has one TTL, so all locks that are open together
 * must share it, and a check that passes leaves none open.
 *
 * @param rules the identifiers in docs/protocol.md
 * @param requirement what a correct venue does
 */
record Check(String name, String rules, String requirement, Consumer<ScriptedCluster> script) {}

package io.leglock.checker.model;

import java.math.BigDecimal;
import java.util.SortedSet;

/**
 * A credit limit whose accounts can trade only in its currency, so that all their executions count.
 *
 * @param accountNames in upper case, or empty for all accounts
 * @param startMicros groups that began earlier do not count
 * @param enforcedMicros a total may exceed {@code maxNotional} unless a group began after this time
 */
public record CreditBound(
    String name,
    SortedSet<String> accountNames,
    boolean perAccount,
    BigDecimal maxNotional,
    long startMicros,
    long enforcedMicros) {}

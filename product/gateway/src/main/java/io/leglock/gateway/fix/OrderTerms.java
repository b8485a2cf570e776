package io.leglock.gateway.fix;

import io.leglock.protocol.group.Group;
import org.jspecify.annotations.Nullable;

/** What an order message means, which can depend on instrument definitions that have changed. */
interface OrderTerms {
  /**
   * Returns the message's group under the definitions of {@code stored}, or null if it is invalid.
   */
  @Nullable Group readGroup(Group stored);
}

package io.leglock.runtime.config;

import static io.leglock.protocol.validation.FieldChecks.requirePresent;

import io.leglock.protocol.access.Grant;
import io.leglock.protocol.market.Markets;
import java.util.List;

/**
 * One bearer token, of which the config holds only the hash.
 *
 * @param accounts ranges in the syntax of {@link AccountRanges}
 */
public record TokenConfig(String name, String sha256, List<String> accounts, boolean admin) {
  public TokenConfig {
    requirePresent("name", name);
    requirePresent("sha256", sha256);
    requirePresent("accounts", accounts);
    if (!name.matches("[A-Za-z0-9._-]{1,64}")) {
      throw new IllegalArgumentException(
          "name \"" + name + "\" is invalid: expected 1 to 64 letters, digits, '.', '_' or '-'");
    }
    if (!sha256.matches("[0-9a-f]{64}")) {
      // The message omits the value, which may be a token pasted by mistake.
      throw new IllegalArgumentException(
          "sha256 of token \"" + name + "\" is invalid: expected 64 lowercase hexadecimal digits");
    }
  }

  Grant toGrant(Markets markets) {
    return new Grant(
        name,
        accounts.stream().flatMap(text -> AccountRanges.findRange(text, markets).stream()).toList(),
        admin);
  }
}

package io.leglock.runtime.config;

import static io.leglock.protocol.validation.FieldChecks.requirePresent;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Role;
import io.leglock.protocol.market.Markets;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One bearer token, of which the config holds only the hash.
 *
 * @param accounts ranges in the syntax of {@link AccountRanges}
 * @param gateway see {@link Role#GATEWAY}
 * @param role of a token that is neither an admin's nor a gateway's. Null means a trader.
 */
public record TokenConfig(
    String name,
    String sha256,
    List<String> accounts,
    boolean admin,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean gateway,
    @Nullable Role role) {
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,64}");
  private static final Pattern SHA256_PATTERN = Pattern.compile("[0-9a-f]{64}");

  public TokenConfig(String name, String sha256, List<String> accounts, boolean admin) {
    this(name, sha256, accounts, admin, /* gateway= */ false, null);
  }

  public static TokenConfig ofRole(String name, String sha256, List<String> accounts, Role role) {
    Role roleField = role == Role.READER || role == Role.RISK ? role : null;
    return new TokenConfig(
        name, sha256, accounts, role == Role.ADMIN, role == Role.GATEWAY, roleField);
  }

  public TokenConfig {
    validateName(name);
    requirePresent("sha256", sha256);
    requirePresent("accounts", accounts);
    if (!SHA256_PATTERN.matcher(sha256).matches()) {
      // The message omits the value, which may be a token pasted by mistake.
      throw new IllegalArgumentException(
          "sha256 of token \"" + name + "\" is invalid: expected 64 lowercase hexadecimal digits");
    }
    if (gateway && (admin || !accounts.isEmpty())) {
      throw new IllegalArgumentException(
          "token \"%s\" has gateway: true, admin: %s and accounts: %s: expected a gateway's token to be no admin and to have no account"
              .formatted(name, admin, accounts));
    }
    if (role != null && (admin || gateway || role == Role.ADMIN || role == Role.GATEWAY)) {
      throw new IllegalArgumentException(
          "token \"%s\" has role: %s, admin: %s and gateway: %s: expected the role reader, trader or risk, and neither of the others"
              .formatted(name, role.formatName(), admin, gateway));
    }
  }

  static void validateName(String name) {
    requirePresent("name", name);
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "name \"" + name + "\" is invalid: expected 1 to 64 letters, digits, '.', '_' or '-'");
    }
  }

  public TokenConfig withName(String newName) {
    return new TokenConfig(newName, sha256, accounts, admin, gateway, role);
  }

  public Role resolveRole() {
    return admin
        ? Role.ADMIN
        : gateway ? Role.GATEWAY : Objects.requireNonNullElse(role, Role.TRADER);
  }

  Grant toGrant(Markets markets) {
    return new Grant(
        name,
        accounts.stream().flatMap(text -> AccountRanges.findRange(text, markets).stream()).toList(),
        resolveRole());
  }
}

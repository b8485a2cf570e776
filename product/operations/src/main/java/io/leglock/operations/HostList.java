package io.leglock.operations;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Reads a host list. Each line is {@code HOST [ROLE...] [zone=ZONE] [venues=COUNT]}, separated by
 * white space, commas or semicolons, and {@code #} starts a comment.
 */
public final class HostList {
  private HostList() {}

  public static List<Host> readFile(Path file) throws IOException {
    List<String> lines = Files.readAllLines(file);
    Map<String, Host> hosts = new LinkedHashMap<>();
    for (int index = 0; index < lines.size(); index++) {
      List<String> fields =
          Arrays.stream(lines.get(index).replaceFirst("#.*", "").split("[\\s,;\\uFEFF]+"))
              .filter(field -> !field.isEmpty())
              .map(field -> field.toLowerCase(Locale.ROOT))
              .toList();
      try {
        if (!fields.isEmpty() && hosts.put(fields.get(0), parseHost(fields)) != null) {
          throw new IllegalArgumentException("host " + fields.get(0) + " appears more than once");
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            file + ": line " + (index + 1) + ": " + e.getMessage(), e);
      }
    }
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException(file + " lists no host");
    }
    return List.copyOf(hosts.values());
  }

  private static Host parseHost(List<String> fields) {
    if (fields.get(0).matches("host(name)?s?")) {
      throw new IllegalArgumentException(
          "\"" + fields.get(0) + "\" looks like a header: expected a host, or # before it");
    }
    Set<Host.Role> roles = EnumSet.noneOf(Host.Role.class);
    String zone = null;
    int venueCount = 0;
    for (String field : fields.subList(1, fields.size())) {
      String value = field.substring(field.indexOf('=') + 1);
      if (field.matches("zone=.+")) {
        zone = value;
      } else if (field.matches("venues=[1-9]\\d{0,3}")) {
        venueCount = Integer.parseInt(value);
        roles.add(Host.Role.VENUE);
      } else {
        roles.add(parseRole(field));
      }
    }
    return new Host(fields.get(0), zone, roles.isEmpty() ? Host.DEFAULT_ROLES : roles, venueCount);
  }

  private static Host.Role parseRole(String field) {
    try {
      return Host.Role.valueOf(field.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "\""
              + field
              + "\" is invalid: expected coordinator, spare, venue, gateway, client, operator, zone=ZONE or venues=COUNT",
          e);
    }
  }
}

package io.leglock.cli.trade;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.leglock.gateway.json.GroupJson;
import io.leglock.gateway.json.GroupRequest;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.JsonErrors;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Streams the groups of a JSON, JSON Lines or CSV file. Each error names its line. */
final class GroupFileReader {
  private static final int PREFIX_BYTES = 65_536;
  private static final Pattern JSON_START = Pattern.compile("\uFEFF?\\s*(\\{|\\[\\s*[\\[{\\]])");

  private GroupFileReader() {}

  /**
   * Returns whether the input is CSV. A later error can invalidate a group that {@code consumer}
   * already has.
   */
  static boolean readGroups(
      InputStream source,
      List<String> ignoredColumns,
      Markets markets,
      Consumer<GroupRequest> consumer)
      throws IOException {
    ignoredColumns.forEach(CsvColumn::requireIgnorable);
    InputStream in = new BufferedInputStream(source, PREFIX_BYTES);
    in.mark(PREFIX_BYTES);
    String prefix = new String(in.readNBytes(PREFIX_BYTES), StandardCharsets.UTF_8);
    in.reset();
    if (prefix.indexOf('\0') >= 0) {
      throw new InvalidGroupException(
          "the input is UTF-16 or binary: save it as UTF-8 CSV or JSON");
    }
    try {
      if (JSON_START.matcher(prefix).lookingAt()) {
        readJson(in, markets, consumer);
      } else if (!prefix.isBlank()) {
        new CsvGroupReader(CsvHeader.findHeader(prefix, ignoredColumns), markets, consumer)
            .readRows(new InputStreamReader(in, StandardCharsets.UTF_8));
        return true;
      }
      return false;
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      throw new InvalidGroupException(
          (location == null ? "" : "line " + location.getLineNr() + ": ")
              + JsonErrors.describeCause(e));
    }
  }

  static InvalidGroupException addLineNumber(int lineNumber, InvalidGroupException error) {
    return new InvalidGroupException("line " + lineNumber + ": " + error.getMessage());
  }

  private static void readJson(InputStream in, Markets markets, Consumer<GroupRequest> consumer)
      throws IOException {
    try (JsonParser parser = GroupJson.FACTORY.createParser(in)) {
      while (parser.nextToken() != null) {
        if (!parser.hasToken(JsonToken.START_ARRAY) && !parser.hasToken(JsonToken.END_ARRAY)) {
          int lineNumber = parser.currentTokenLocation().getLineNr();
          try {
            consumer.accept(GroupJson.readRequest(parser, markets));
          } catch (InvalidGroupException e) {
            throw addLineNumber(lineNumber, e);
          }
        }
      }
    }
  }
}

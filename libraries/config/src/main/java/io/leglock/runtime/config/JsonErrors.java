package io.leglock.runtime.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.util.regex.Pattern;

/** Describes a syntax error to the author of a document, who cannot configure the parser. */
public final class JsonErrors {
  /** The parts of Jackson's messages that name its options and methods. */
  private static final Pattern PARSER_ADVICE =
      Pattern.compile(
          ": enable `.*|, from `[^`]*`| \\((not recognized as one|consider enabling"
              + "|start marker at|for \\w+ starting at).*");

  private JsonErrors() {}

  public static String describeCause(JsonProcessingException error) {
    return PARSER_ADVICE.matcher(error.getOriginalMessage()).replaceAll("");
  }
}

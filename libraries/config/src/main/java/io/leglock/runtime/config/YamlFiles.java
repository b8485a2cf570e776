package io.leglock.runtime.config;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.MutableCoercionConfig;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.error.MarkedYAMLException;

/**
 * Maps YAML to records and back. Bad input becomes a one-line {@link IllegalArgumentException} that
 * names the field and the value.
 */
public final class YamlFiles {
  private static final YAMLMapper MAPPER =
      YAMLMapper.builder(createFactory())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .withCoercionConfig(LogicalType.Textual, rejectShape(CoercionInputShape.Float))
          .withCoercionConfig(LogicalType.Textual, rejectShape(CoercionInputShape.Boolean))
          .withCoercionConfig(LogicalType.Boolean, rejectShape(CoercionInputShape.Integer))
          .withCoercionConfig(LogicalType.Integer, rejectShape(CoercionInputShape.EmptyString))
          .withCoercionConfig(LogicalType.Float, rejectShape(CoercionInputShape.EmptyString))
          .withConfigOverride(ArrayNode.class, override -> override.setMergeable(false))
          .enable(YAMLGenerator.Feature.MINIMIZE_QUOTES)
          .enable(YAMLGenerator.Feature.ALWAYS_QUOTE_NUMBERS_AS_STRINGS)
          .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
          .visibility(PropertyAccessor.GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
          .build();

  private YamlFiles() {}

  public static <T> T readFile(Path file, Class<T> type) {
    try {
      return parseBytes(file.toString(), Files.readAllBytes(file), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Parses YAML or JSON. {@code source} names the input in errors. */
  public static <T> T parseBytes(String source, byte[] content, Class<T> type) {
    return parseBytes(source, content, type, tree -> {});
  }

  /** Also passes the tree to {@code validator}, before any of its fields is mapped. */
  static <T> T parseBytes(
      String source, byte[] content, Class<T> type, Consumer<JsonNode> validator) {
    Map<JsonPointer, String> errorsIfString = new LinkedHashMap<>();
    try (JsonParser parser = createValidatingParser(source, content, errorsIfString)) {
      JsonNode tree = MAPPER.readTree(parser);
      if (tree == null || tree.isNull()) {
        throw new IllegalArgumentException(source + " is empty");
      }
      validator.accept(tree);
      T value = convertTree(tree, type);
      if (!errorsIfString.isEmpty()) {
        JsonNode typedTree = MAPPER.valueToTree(value);
        errorsIfString.forEach(
            (pointer, error) -> {
              if (typedTree.at(pointer).isTextual()) {
                throw new IllegalArgumentException(error);
              }
            });
      }
      return value;
    } catch (JsonProcessingException e) {
      throw createError(source, e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static String formatValue(Object value) {
    return formatValue(value, MAPPER.writer());
  }

  /** Writes no exponents. Config hashes cover the output of {@link #formatValue}, which does. */
  public static String formatForDisplay(Object value) {
    return formatValue(value, MAPPER.writer().with(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN));
  }

  private static String formatValue(Object value, ObjectWriter writer) {
    try {
      return writer.writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("cannot serialize " + value.getClass(), e);
    }
  }

  /** Returns a copy of the record {@code base} with {@code overrides} merged in, at any depth. */
  public static <T> T applyOverrides(
      String source, T base, Map<String, Object> overrides, Class<T> type) {
    ObjectNode fields = MAPPER.valueToTree(base);
    try {
      return convertTree(MAPPER.updateValue(fields, overrides), type);
    } catch (JsonProcessingException e) {
      throw createError(source, e);
    }
  }

  /** Returns the fields in which the record {@code value} differs from {@code base}. */
  public static <T> Map<String, Object> findOverrides(T base, T value) {
    Map<String, Object> fields = toFields(value);
    fields.entrySet().removeAll(toFields(base).entrySet());
    return fields;
  }

  /**
   * Jackson constructs a record before it reports unknown fields, which would hide a misspelling.
   */
  private static <T> T convertTree(JsonNode tree, Class<T> type) throws JsonProcessingException {
    try {
      return MAPPER.treeToValue(tree, type);
    } catch (ValueInstantiationException e) {
      JsonNode node = tree;
      for (JsonMappingException.Reference step : e.getPath()) {
        node =
            step.getFieldName() == null
                ? node.path(step.getIndex())
                : node.path(step.getFieldName());
      }
      List<Object> knownFields = new ArrayList<>();
      MAPPER
          .getDeserializationConfig()
          .introspect(e.getType())
          .findProperties()
          .forEach(field -> knownFields.add(field.getName()));
      for (Map.Entry<String, JsonNode> field : node.properties()) {
        if (!knownFields.contains(field.getKey())) {
          JsonMappingException unknown =
              UnrecognizedPropertyException.from(
                  node.traverse(), e.getType().getRawClass(), field.getKey(), knownFields);
          new ArrayDeque<>(e.getPath()).descendingIterator().forEachRemaining(unknown::prependPath);
          throw unknown;
        }
      }
      throw e;
    }
  }

  /** A stored config must be readable whatever its size, so callers limit the size themselves. */
  private static YAMLFactory createFactory() {
    LoaderOptions options = new LoaderOptions();
    options.setCodePointLimit(Integer.MAX_VALUE);
    return new YAMLFactory().rebuild().loaderOptions(options).build();
  }

  private static Consumer<MutableCoercionConfig> rejectShape(CoercionInputShape shape) {
    return config -> config.setCoercion(shape, CoercionAction.Fail);
  }

  /**
   * Jackson would read {@code 050} as octal 40, the alias {@code *a} as the string "a", and a field
   * with no value as an absent one, which for a limit means unlimited.
   *
   * @param errorsIfString gets each integer, such as {@code 0x10}, whose text a string would lose
   */
  private static JsonParser createValidatingParser(
      String source, byte[] content, Map<JsonPointer, String> errorsIfString) throws IOException {
    YAMLParser parser = MAPPER.getFactory().createParser(content);
    return new JsonParserDelegate(parser) {
      @Override
      public JsonToken nextToken() throws IOException {
        JsonToken token = parser.nextToken();
        String problem;
        if (parser.isCurrentAlias()) {
          problem = "*" + parser.getText() + " is an alias: expected a literal value";
        } else if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)
            && parser.getText().matches("[-+]?0[0-9_]+")) {
          problem = parser.getText() + " has a leading zero: remove it, or quote a string";
        } else if (parser.hasToken(JsonToken.VALUE_NULL) && !parser.getParsingContext().inRoot()) {
          problem = "the value is missing";
        } else {
          if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)
              && !parser.getText().equals(parser.getNumberValue().toString())) {
            errorsIfString.put(
                parser.getParsingContext().pathAsPointer(),
                formatError(
                    "%s is the integer %s: quote a string"
                        .formatted(parser.getText(), parser.getNumberValue())));
          }
          return token;
        }
        throw new IllegalArgumentException(formatError(problem));
      }

      private String formatError(String problem) {
        return "%s: line %d: %s: %s"
            .formatted(
                source,
                parser.currentTokenLocation().getLineNr(),
                parser.getParsingContext().pathAsPointer(),
                problem);
      }
    };
  }

  private static Map<String, Object> toFields(Object value) {
    return MAPPER.convertValue(
        value, MAPPER.getTypeFactory().constructMapType(Map.class, String.class, Object.class));
  }

  public static IllegalArgumentException createError(String source, JsonProcessingException error) {
    StringBuilder path = new StringBuilder();
    if (error instanceof JsonMappingException mapping) {
      for (JsonMappingException.Reference step : mapping.getPath()) {
        if (step.getFieldName() == null) {
          path.append('[').append(step.getIndex()).append(']');
        } else {
          path.append(path.isEmpty() ? "" : ".").append(step.getFieldName());
        }
      }
    }
    return new IllegalArgumentException(
        source + ": " + (path.isEmpty() ? "" : path + ": ") + describeError(error), error);
  }

  private static String describeError(JsonProcessingException error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof MarkedYAMLException syntax) {
        return "line " + (syntax.getProblemMark().getLine() + 1) + ": " + syntax.getProblem();
      }
    }
    if (error instanceof UnrecognizedPropertyException unknown) {
      return "unknown field: expected one of "
          + unknown.getKnownPropertyIds().stream().map(Object::toString).sorted().toList();
    }
    if (error instanceof InvalidFormatException invalid) {
      return "\"" + invalid.getValue() + "\" is not " + describeType(invalid.getTargetType());
    }
    if (error instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
      return "expected " + describeType(mismatch.getTargetType());
    }
    return error.getCause() instanceof IllegalArgumentException invalid
        ? String.valueOf(invalid.getMessage())
        : JsonErrors.describeCause(error);
  }

  private static String describeType(Class<?> type) {
    if (type.isEnum()) {
      return "one of " + Arrays.toString(type.getEnumConstants());
    }
    return switch (type.getSimpleName()) {
      case "int", "long", "Integer", "Long" -> "an integer";
      case "double", "Double", "BigDecimal" -> "a number";
      case "boolean", "Boolean" -> "true or false";
      case "String" -> "a string";
      default -> Collection.class.isAssignableFrom(type) ? "a list" : "one mapping";
    };
  }
}

package io.leglock.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.EncodedMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageBuffer;
import io.leglock.protocol.message.MessageReader;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.commit.InstructionView;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.protocol.message.commit.ReserveWriter;
import io.leglock.protocol.message.commit.ResolvedView;
import io.leglock.protocol.message.commit.VoteView;
import io.leglock.protocol.message.session.SessionMessageView;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Fixes the bytes of every message and command, and the code of every encoded enum constant. */
class ValueFixtureTest {
  private static final String PACKAGE_PREFIX = "io.leglock.";

  private static final Set<Class<?>> VIEW_TYPES =
      Set.of(
          ReserveView.class,
          VoteView.class,
          InstructionView.class,
          ResolvedView.class,
          SessionMessageView.class,
          SubmitView.class);

  /** The classes of all the values that {@link #describeValue} has visited. */
  private final Set<Class<?>> visitedTypes = new HashSet<>();

  static Stream<Arguments> listValueFixtures() throws IOException {
    return Fixtures.readTable("values.txt").stream().map(row -> Arguments.of(row.toArray()));
  }

  @ParameterizedTest(name = "{0} {1}")
  @MethodSource("listValueFixtures")
  void decodesAndEncodesFixedBytes(ValueFormat format, String hex, String expectedDescription)
      throws ClassNotFoundException {
    Object value = format.decodeValue(HexFormat.of().parseHex(hex));

    assertThat(describeValue(value)).isEqualTo(expectedDescription);
    assertThat(HexFormat.of().formatHex(format.encodeValue(value))).isEqualTo(hex);
    if (format == ValueFormat.MESSAGE) {
      Message message = new MessageReader().readMessage(new Decoder(HexFormat.of().parseHex(hex)));
      assertThat(describeValue(message.toRecord())).isEqualTo(expectedDescription);
      MessageBuffer buffer = new MessageBuffer();
      buffer.addMessage(null, message);
      assertThat(HexFormat.of().formatHex(format.encodeValue(buffer.getEncodedMessage(0))))
          .isEqualTo(hex);
    }
  }

  @Test
  void hasAFixtureForEveryEncodableRecord() throws Exception {
    visitAllFixtures();
    List<Class<?>> types =
        ReflectionSupport.findAllClassesInPackage(
            "io.leglock",
            type ->
                type.isRecord()
                    ? Encodable.class.isAssignableFrom(type)
                    : !type.isInterface() && Message.class.isAssignableFrom(type),
            name -> true);

    assertThat(types).hasSizeGreaterThan(MessageType.values().length);
    assertThat(types)
        .filteredOn(type -> !visitedTypes.contains(type))
        // This is the first byte of a SHARD_ENTRY, and no field of its value.
        .filteredOn(type -> !type.getSimpleName().equals("FormatVersion"))

        // These only carry the bytes of other messages, and have no format of their own.
        .filteredOn(type -> type != EncodedMessage.class && type != ReserveWriter.class)
        .filteredOn(type -> !type.getSimpleName().equals("OutcomeReplies"))
        .filteredOn(type -> !VIEW_TYPES.contains(type))
        .as("types without a line in values.txt")
        .isEmpty();
  }

  @Test
  void keepsTheCodeOfEveryEnumConstant() throws Exception {
    visitAllFixtures();
    for (List<String> row : Fixtures.readTable("enum-codes.txt")) {
      Class<?> type = Class.forName(PACKAGE_PREFIX + row.get(0));
      assertThat(type.getEnumConstants())
          .extracting(constant -> ((Enum<?>) constant).name())
          .as("%s in enum-codes.txt: a new constant goes at the end", row.get(0))
          .containsExactly(row.get(1).split(" ", -1));
      visitedTypes.remove(type);
    }

    assertThat(visitedTypes)
        .filteredOn(Class::isEnum)
        .as("enums without a line in enum-codes.txt")
        .isEmpty();
  }

  private void visitAllFixtures() throws Exception {
    for (List<String> row : Fixtures.readTable("values.txt")) {
      describeValue(
          ValueFormat.valueOf(row.get(0)).decodeValue(HexFormat.of().parseHex(row.get(1))));
    }
  }

  /** Names every field, which {@code toString} may not. */
  private String describeValue(Object value) {
    if (value == null) {
      return "null";
    }
    visitedTypes.add(
        value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass());
    if (value instanceof byte[] bytes) {
      return "0x" + HexFormat.of().formatHex(bytes);
    } else if (value instanceof Encoded<?> encoded) {
      return describeValue(encoded.createDecoder().readRemainingBytes());
    } else if (value instanceof GroupId id) {
      return "GroupId" + Arrays.asList(id.account(), id.text(), id.tradeDate());
    } else if (value instanceof FeedEntries entries) {
      return describeValue(entries.decodeGroups());
    } else if (value instanceof MarketTable table) {
      return describeValue(table.listEntries());
    } else if (value instanceof List<?> list) {
      return list.stream().map(this::describeValue).toList().toString();
    } else if (value instanceof Map<?, ?> map) {
      return map.entrySet().stream()
          .map(entry -> describeValue(entry.getKey()) + "=" + describeValue(entry.getValue()))
          .sorted()
          .toList()
          .toString();
    } else if (value instanceof Record) {
      List<String> fields = new ArrayList<>();
      for (RecordComponent component : value.getClass().getRecordComponents()) {
        Object field = ReflectionSupport.invokeMethod(component.getAccessor(), value);
        fields.add(component.getName() + "=" + describeValue(field));
      }
      return value.getClass().getSimpleName() + fields;
    }
    return value.toString();
  }
}

package io.leglock.protocol.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import java.time.LocalDate;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IdLayoutTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "a", "12345678", "123456789", "123e4567-e89b-42d3-a456-426614174000"})
  void writesTheSameWordsIntoAReusedBuffer(String text) {
    GroupId id =
        new GroupId(Catalog.FIRST_NAMED_INDEX, text).withTradeDate(LocalDate.of(2099, 12, 31));
    Encoder fresh = new Encoder();
    Encoder reused = new Encoder().writeString("x".repeat(100)).clear();

    IdLayout.writeId(fresh, id);
    IdLayout.writeId(reused, id);

    Decoder in = new Decoder(reused.toByteArray());
    assertThat(IdLayout.toId(in.getBuffer(), IdLayout.skipId(in))).isEqualTo(id);
    assertThat(in.hasRemaining()).isFalse();
    assertThat(IdLayout.getByteCount(in.getBuffer(), 0)).isEqualTo(reused.getLength());
    assertThat(reused.getLength() % Long.BYTES).isZero();
    assertThat(IdLayout.isEqual(fresh.getBuffer(), 0, reused.getBuffer(), 0)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "ffffffff000001006100000000000000, account -1 is negative",
    "07000000010001006100000000000000, epoch day 1 is not a valid trade date",
    "07000000000008806100000000000000, UUID has 8 bytes: expected 16",
    "07000000000001006100000000000009, id has padding byte 9: expected 0",
    "07000000000009006100000000000000, 'expected 16 more bytes, but 8 remain'"
  })
  void rejectsMalformedBytes(String hex, String expectedMessage) {
    assertThatThrownBy(() -> IdLayout.skipId(new Decoder(HexFormat.of().parseHex(hex))))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage(expectedMessage);
  }

  @Test
  void rejectsTextThatExceedsTheLengthField() {
    assertThatThrownBy(() -> IdLayout.writeId(new Encoder(), new GroupId(0, "x".repeat(40_000))))
        .isInstanceOf(InvalidGroupException.class)
        .hasMessage("id has 40000 characters: expected 1 to 64");
  }
}

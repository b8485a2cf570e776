package io.leglock.protocol.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class OrderDetailsViewTest {
  private static final OrderDetails FIX_DETAILS = new OrderDetails(List.of("a", "b"), 0b10);

  @Test
  void reusedViewEncodesWhatEachRecordDoes() {
    OrderDetailsView view = new OrderDetailsView();
    for (OrderDetails details :
        List.of(
            FIX_DETAILS.withTag("first"),
            OrderDetails.ofTag("~".repeat(OrderDetails.MAX_TAG_LENGTH)),
            new OrderDetails(List.of(), 1),
            FIX_DETAILS,
            OrderDetails.NONE)) {
      byte[] bytes = new Encoder().write(details).toByteArray();

      assertThat(view.wrap(new Decoder(bytes)).toRecord()).isEqualTo(details);
      assertThat(new Encoder().write(view).toByteArray()).isEqualTo(bytes);
    }
  }

  @Test
  void copyKeepsTheTagWithoutTheBufferAndTheFixFields() {
    byte[] bytes = new Encoder().write(FIX_DETAILS.withTag("tag")).toByteArray();
    OrderDetailsView copy = new OrderDetailsView();
    copy.copyFrom(new OrderDetailsView().wrap(new Decoder(bytes)));
    copy.removeFixFields();
    Arrays.fill(bytes, (byte) 0);

    assertThat(copy.toRecord()).isEqualTo(OrderDetails.ofTag("tag"));
  }

  static Stream<String> listInvalidTags() {
    return Stream.of("x".repeat(129), "a\001b", "a\nb", "\177", "café");
  }

  @ParameterizedTest
  @MethodSource("listInvalidTags")
  void decoderRejectsEveryTagThatValidationRejects(String tag) {
    byte[] bytes = new Encoder().write(OrderDetails.ofTag(tag)).toByteArray();

    assertThatThrownBy(() -> OrderDetails.validateTag(tag))
        .isInstanceOf(InvalidGroupException.class)
        .hasMessageStartingWith("tag has");
    assertThatThrownBy(() -> OrderDetails.decode(new Decoder(bytes)))
        .isInstanceOf(MalformedDataException.class);
  }
}

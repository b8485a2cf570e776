package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;
import net.jqwik.api.constraints.Positive;
import net.jqwik.api.constraints.StringLength;
import quickfix.Message;
import quickfix.field.CumQty;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.OrdStatus;
import quickfix.field.PossResend;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.field.Text;
import quickfix.fix44.ExecutionReport;

class OutgoingMessageTest {
  @Property(seed = "7")
  void encodesAsQuickFixDoes(
      @ForAll @CharRange(from = 2, to = 255) @StringLength(min = 1, max = 2_000) String text,
      @ForAll long quantity,
      @ForAll @Positive int sequence,
      @ForAll boolean isPossibleResend) {
    String sendingTime = "20260102-03:04:05.678";
    OutgoingMessage message = new OutgoingMessage(MsgType.EXECUTION_REPORT);
    message.addNumber(CumQty.FIELD, quantity);
    message.addChar(OrdStatus.FIELD, OrdStatus.FILLED);
    message.addString(Text.FIELD, text);
    Message expected = new ExecutionReport();
    expected.setString(CumQty.FIELD, Long.toString(quantity));
    expected.setChar(OrdStatus.FIELD, OrdStatus.FILLED);
    expected.setString(Text.FIELD, text);
    expected.getHeader().setString(SenderCompID.FIELD, "SENDER");
    expected.getHeader().setString(TargetCompID.FIELD, "TARGET");
    expected.getHeader().setInt(MsgSeqNum.FIELD, sequence);
    expected.getHeader().setString(SendingTime.FIELD, sendingTime);
    if (isPossibleResend) {
      message.markPossibleResend();
      expected.getHeader().setBoolean(PossResend.FIELD, true);
    }

    assertThat(message.encodeBytes("SENDER", "TARGET", sequence, sendingTime))
        .asString(StandardCharsets.ISO_8859_1)
        .isEqualTo(expected.toString());
  }

  @Example
  void rejectsAValueThatWouldAddAField() {
    OutgoingMessage message = new OutgoingMessage(MsgType.EXECUTION_REPORT);
    assertThatThrownBy(() -> message.addString(Text.FIELD, "text\00139=2"))
        .hasMessageContaining("tag 58");
  }
}

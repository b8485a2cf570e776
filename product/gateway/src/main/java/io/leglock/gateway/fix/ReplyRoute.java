package io.leglock.gateway.fix;

import java.util.ArrayList;
import java.util.List;
import quickfix.IncorrectTagValue;
import quickfix.StringField;
import quickfix.field.DeliverToCompID;
import quickfix.field.DeliverToLocationID;
import quickfix.field.DeliverToSubID;
import quickfix.field.OnBehalfOfCompID;
import quickfix.field.OnBehalfOfLocationID;
import quickfix.field.OnBehalfOfSubID;
import quickfix.field.SenderLocationID;
import quickfix.field.SenderSubID;
import quickfix.field.TargetLocationID;
import quickfix.field.TargetSubID;

/** The header fields that route a reply back to the desk, trader or firm that sent a request. */
record ReplyRoute(List<StringField> fields) {
  static final ReplyRoute NONE = new ReplyRoute(List.of());

  /** The value of either tag returns in the other. */
  private static final int[][] TAG_PAIRS = {
    {SenderSubID.FIELD, TargetSubID.FIELD},
    {SenderLocationID.FIELD, TargetLocationID.FIELD},
    {OnBehalfOfCompID.FIELD, DeliverToCompID.FIELD},
    {OnBehalfOfSubID.FIELD, DeliverToSubID.FIELD},
    {OnBehalfOfLocationID.FIELD, DeliverToLocationID.FIELD}
  };

  static ReplyRoute ofRequest(FixFields header) throws IncorrectTagValue {
    List<StringField> fields = new ArrayList<>();
    for (int[] pair : TAG_PAIRS) {
      for (int index = 0; index < 2; index++) {
        String value = header.findValue(pair[index]).orElse("");
        if (value.length() > FixFields.MAX_VALUE_LENGTH) {
          throw new IncorrectTagValue(pair[index]);
        } else if (!value.isEmpty()) {
          fields.add(new StringField(pair[1 - index], value));
        }
      }
    }
    return fields.isEmpty() ? NONE : new ReplyRoute(fields);
  }
}

package io.leglock.gateway.fix;

import io.leglock.protocol.group.InvalidGroupException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.AccountType;
import quickfix.field.AcctIDSource;
import quickfix.field.BeginString;
import quickfix.field.BidType;
import quickfix.field.BodyLength;
import quickfix.field.ClOrdLinkID;
import quickfix.field.ComplianceID;
import quickfix.field.CustOrderCapacity;
import quickfix.field.EncodedText;
import quickfix.field.EncodedTextLen;
import quickfix.field.ExecInst;
import quickfix.field.HandlInst;
import quickfix.field.HopCompID;
import quickfix.field.HopRefID;
import quickfix.field.HopSendingTime;
import quickfix.field.LastFragment;
import quickfix.field.LastMsgSeqNumProcessed;
import quickfix.field.ListExecInstType;
import quickfix.field.ListSeqNo;
import quickfix.field.LocateReqd;
import quickfix.field.MessageEncoding;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.MultiLegRptTypeReq;
import quickfix.field.NoHops;
import quickfix.field.NoPartyIDs;
import quickfix.field.NoPartySubIDs;
import quickfix.field.OnBehalfOfCompID;
import quickfix.field.OnBehalfOfLocationID;
import quickfix.field.OnBehalfOfSubID;
import quickfix.field.OrdType;
import quickfix.field.OrderCapacity;
import quickfix.field.OrigSendingTime;
import quickfix.field.PartyID;
import quickfix.field.PartyIDSource;
import quickfix.field.PartyRole;
import quickfix.field.PartySubID;
import quickfix.field.PartySubIDType;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.PrevClosePx;
import quickfix.field.PriceType;
import quickfix.field.QtyType;
import quickfix.field.SecondaryClOrdID;
import quickfix.field.SenderCompID;
import quickfix.field.SenderLocationID;
import quickfix.field.SenderSubID;
import quickfix.field.SendingTime;
import quickfix.field.SettlType;
import quickfix.field.SolicitedFlag;
import quickfix.field.TargetCompID;
import quickfix.field.TargetLocationID;
import quickfix.field.TargetSubID;
import quickfix.field.Text;
import quickfix.field.TimeInForce;
import quickfix.field.TradeOriginationDate;

/**
 * Judges the tags of an order message that its reader did not consume. Such a tag could make it
 * another order, such as an option or a stop order, so it is rejected unless it is known to change
 * nothing. A term of an order is never listed here: only reading it makes it acceptable.
 */
final class OrderTags {
  /** IgnoredTags, a user-defined field of the Logon. */
  static final int IGNORED_TAGS_FIELD = 20_001;

  /** MaxNetCost, a user-defined field of an order message. */
  static final int MAX_NET_COST_FIELD = 20_010;

  /** GroupTag, a user-defined field of an order message. Reports have it in ClOrdLinkID(583). */
  static final int GROUP_TAG_FIELD = 20_011;

  /** ListTradeDate, a user-defined field, because a ListStatusRequest has no TradeDate(75). */
  static final int LIST_TRADE_DATE_FIELD = 20_075;

  private static final int FIRST_USER_DEFINED_TAG = 5_000;
  private static final Pattern TAG_NUMBER = Pattern.compile("\\d+");

  /** An empty list allows any value. The dictionary decides where in a message a tag may be. */
  private static final Int2ObjectHashMap<List<String>> ALLOWED_VALUES = new Int2ObjectHashMap<>();

  static {
    // The header of the session layer, without third-party delivery and embedded payloads.
    allowTags(BeginString.FIELD, BodyLength.FIELD, MsgType.FIELD, MsgSeqNum.FIELD);
    allowTags(SenderCompID.FIELD, SenderSubID.FIELD, SenderLocationID.FIELD);
    allowTags(TargetCompID.FIELD, TargetSubID.FIELD, TargetLocationID.FIELD);
    allowTags(OnBehalfOfCompID.FIELD, OnBehalfOfSubID.FIELD, OnBehalfOfLocationID.FIELD);
    allowTags(PossDupFlag.FIELD, PossResend.FIELD, SendingTime.FIELD, OrigSendingTime.FIELD);
    allowTags(MessageEncoding.FIELD, LastMsgSeqNumProcessed.FIELD);
    allowTags(NoHops.FIELD, HopCompID.FIELD, HopSendingTime.FIELD, HopRefID.FIELD);

    // Values that state what every group does.
    allowValues(BidType.FIELD, "3");
    allowValues(ListExecInstType.FIELD, "1");
    allowValues(LastFragment.FIELD, "Y");
    allowValues(OrdType.FIELD, "2");
    allowValues(TimeInForce.FIELD, "4");
    allowValues(ExecInst.FIELD, "G");
    allowValues(PriceType.FIELD, "2");
    allowValues(HandlInst.FIELD, "1", "2");

    allowValues(QtyType.FIELD, "0");
    allowValues(SettlType.FIELD, "0");
    allowValues(MultiLegRptTypeReq.FIELD, "1");
    allowValues(LocateReqd.FIELD, "N");

    // Remarks, references and the sender's identity, which no value turns into an instruction.
    allowTags(ListSeqNo.FIELD, SecondaryClOrdID.FIELD, ClOrdLinkID.FIELD, ComplianceID.FIELD);
    allowTags(Text.FIELD, EncodedTextLen.FIELD, EncodedText.FIELD, SolicitedFlag.FIELD);
    allowTags(AccountType.FIELD, OrderCapacity.FIELD, CustOrderCapacity.FIELD);
    allowTags(NoPartyIDs.FIELD, PartyID.FIELD, PartyIDSource.FIELD);
    allowTags(NoPartySubIDs.FIELD, PartySubID.FIELD, PartySubIDType.FIELD, AcctIDSource.FIELD);
    allowTags(TradeOriginationDate.FIELD, PrevClosePx.FIELD);
    allowValues(PartyRole.FIELD, "1", "3", "7", "11", "12", "13", "36");
  }

  private final IntHashSet ignoredTags = new IntHashSet();

  /** Throws {@link InvalidGroupException} if IgnoredTags has a tag that can change an order. */
  OrderTags(Message logon) {
    Matcher numbers = TAG_NUMBER.matcher(logon.getOptionalString(IGNORED_TAGS_FIELD).orElse(""));
    while (numbers.find()) {
      int tag = Integer.parseInt(numbers.group());
      if (!isIgnorable(tag)) {
        throw new InvalidGroupException(
            "IgnoredTags(%d) has %s, which can change an order: remove it from the Logon"
                .formatted(IGNORED_TAGS_FIELD, FixFields.describeTag(tag)));
      }
      ignoredTags.add(tag);
    }
  }

  boolean isIgnored(int tag) {
    return ignoredTags.contains(tag);
  }

  /** Throws for the tags that are left in {@code fields} and its repeating groups. */
  void rejectUnconsumedTags(FixFields fields) {
    Map<Integer, String> errors = new TreeMap<>();
    fields.visitTree(
        entry ->
            entry.visitUnconsumedFields(
                (tag, value) -> {
                  String cause = findRejectionCause(tag, value);
                  if (cause != null) {
                    errors.putIfAbsent(tag, FixFields.describeField(tag, value, cause));
                  }
                }));
    if (!errors.isEmpty()) {
      throw new InvalidGroupException(String.join(", ", errors.values()));
    }
  }

  private @Nullable String findRejectionCause(int tag, String value) {
    List<String> allowed = ALLOWED_VALUES.get(tag);
    if (allowed == null) {
      return isIgnored(tag) ? null : "unsupported";
    }
    return allowed.isEmpty() || allowed.contains(value)
        ? null
        : "expected " + String.join(" or ", allowed);
  }

  /** Only its sender knows what a user-defined tag means. */
  private static boolean isIgnorable(int tag) {
    return tag >= FIRST_USER_DEFINED_TAG
        ? tag != MAX_NET_COST_FIELD && tag != LIST_TRADE_DATE_FIELD
        : List.of().equals(ALLOWED_VALUES.get(tag));
  }

  private static void allowTags(int... tags) {
    for (int tag : tags) {
      allowValues(tag);
    }
  }

  private static void allowValues(int tag, String... values) {
    ALLOWED_VALUES.put(tag, List.of(values));
  }
}

package io.leglock.gateway.fix;

import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.market.InstrumentField;
import io.leglock.protocol.market.Markets;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import quickfix.Field;
import quickfix.FieldMap;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.AccountType;
import quickfix.field.BeginString;
import quickfix.field.BidType;
import quickfix.field.BodyLength;
import quickfix.field.ClOrdID;
import quickfix.field.ClOrdLinkID;
import quickfix.field.ComplianceID;
import quickfix.field.CustOrderCapacity;
import quickfix.field.EncodedText;
import quickfix.field.EncodedTextLen;
import quickfix.field.ExDestination;
import quickfix.field.ExecInst;
import quickfix.field.HandlInst;
import quickfix.field.HopCompID;
import quickfix.field.HopRefID;
import quickfix.field.HopSendingTime;
import quickfix.field.LastFragment;
import quickfix.field.LastMsgSeqNumProcessed;
import quickfix.field.LegPrice;
import quickfix.field.LegQty;
import quickfix.field.LegRatioQty;
import quickfix.field.LegRefID;
import quickfix.field.LegSecurityExchange;
import quickfix.field.LegSide;
import quickfix.field.LegSymbol;
import quickfix.field.ListExecInstType;
import quickfix.field.ListID;
import quickfix.field.ListSeqNo;
import quickfix.field.LocateReqd;
import quickfix.field.MessageEncoding;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.MultiLegRptTypeReq;
import quickfix.field.NoHops;
import quickfix.field.NoLegs;
import quickfix.field.NoOrders;
import quickfix.field.NoPartyIDs;
import quickfix.field.OnBehalfOfCompID;
import quickfix.field.OnBehalfOfLocationID;
import quickfix.field.OnBehalfOfSubID;
import quickfix.field.OrdType;
import quickfix.field.OrderCapacity;
import quickfix.field.OrderQty;
import quickfix.field.OrigSendingTime;
import quickfix.field.PartyID;
import quickfix.field.PartyIDSource;
import quickfix.field.PartyRole;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.PriceType;
import quickfix.field.QtyType;
import quickfix.field.SecondaryClOrdID;
import quickfix.field.SenderCompID;
import quickfix.field.SenderLocationID;
import quickfix.field.SenderSubID;
import quickfix.field.SendingTime;
import quickfix.field.SettlType;
import quickfix.field.Side;
import quickfix.field.SolicitedFlag;
import quickfix.field.Symbol;
import quickfix.field.TargetCompID;
import quickfix.field.TargetLocationID;
import quickfix.field.TargetSubID;
import quickfix.field.Text;
import quickfix.field.TimeInForce;
import quickfix.field.TotNoOrders;
import quickfix.field.TradeDate;
import quickfix.field.TransactTime;

/**
 * Every tag that an order message may have. Any other could make it another order, such as an
 * option or a stop order, so it is rejected unless the session's Logon names it.
 */
final class OrderTags {
  /** IgnoredTags, a user-defined field of the Logon. */
  static final int IGNORED_TAGS_FIELD = 20_001;

  /** MaxNetCost, a user-defined field of an order message. */
  static final int MAX_NET_COST_FIELD = 20_010;

  private static final Pattern TAG_NUMBER = Pattern.compile("\\d+");

  /** An empty list allows any value. The dictionary decides where in a message a tag may be. */
  private static final Int2ObjectHashMap<List<String>> ALLOWED_VALUES = new Int2ObjectHashMap<>();

  static {
    // The header, without third-party delivery and embedded payloads.
    allowTags(BeginString.FIELD, BodyLength.FIELD, MsgType.FIELD, MsgSeqNum.FIELD);
    allowTags(SenderCompID.FIELD, SenderSubID.FIELD, SenderLocationID.FIELD);
    allowTags(TargetCompID.FIELD, TargetSubID.FIELD, TargetLocationID.FIELD);
    allowTags(OnBehalfOfCompID.FIELD, OnBehalfOfSubID.FIELD, OnBehalfOfLocationID.FIELD);
    allowTags(PossDupFlag.FIELD, PossResend.FIELD, SendingTime.FIELD, OrigSendingTime.FIELD);
    allowTags(MessageEncoding.FIELD, LastMsgSeqNumProcessed.FIELD);
    allowTags(NoHops.FIELD, HopCompID.FIELD, HopSendingTime.FIELD, HopRefID.FIELD);

    // Tags that are read.
    allowTags(ListID.FIELD, TotNoOrders.FIELD, NoOrders.FIELD, ClOrdID.FIELD, Account.FIELD);
    allowTags(ExDestination.FIELD, Symbol.FIELD, Side.FIELD, OrderQty.FIELD, Price.FIELD);
    allowTags(TradeDate.FIELD);
    allowTags(TransactTime.FIELD, NoLegs.FIELD, LegSymbol.FIELD, LegSecurityExchange.FIELD);
    allowTags(LegSide.FIELD, LegQty.FIELD, LegRatioQty.FIELD, LegPrice.FIELD, LegRefID.FIELD);
    allowTags(MAX_NET_COST_FIELD);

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
    allowValues(PartyRole.FIELD, "1", "3", "7", "11", "12", "13", "36");
  }

  private final IntHashSet ignoredTags = new IntHashSet();

  OrderTags(Message logon) {
    TAG_NUMBER
        .matcher(logon.getOptionalString(IGNORED_TAGS_FIELD).orElse(""))
        .results()
        .forEach(tag -> ignoredTags.add(Integer.parseInt(tag.group())));
  }

  /** Checks {@code fields} and its repeating groups, except the legs. */
  void validateTags(FieldMap fields) {
    Map<Integer, String> errors = new LinkedHashMap<>();
    collectErrors(fields, errors);
    throwErrors(errors);
  }

  /** Also allows each instrument tag whose value agrees with the definition of {@code leg}. */
  void validateLegTags(
      FieldMap fields, ToIntFunction<InstrumentField> tagGetter, Leg leg, Markets markets) {
    Map<Integer, String> errors = new LinkedHashMap<>();
    collectErrors(fields, errors);
    if (errors.isEmpty()) {
      return;
    }
    for (InstrumentField field : InstrumentField.values()) {
      errors.computeIfPresent(
          tagGetter.applyAsInt(field),
          (tag, unsupported) -> {
            String value = fields.getOptionalString(tag).orElse("");
            String cause = markets.findMismatch(leg, field, value);
            return cause == null ? null : FixFields.describeField(tag, value) + " (" + cause + ")";
          });
    }
    throwErrors(errors);
  }

  private static void throwErrors(Map<Integer, String> errors) {
    if (!errors.isEmpty()) {
      throw new InvalidGroupException(
          "%s: name a tag that does not change the order in IgnoredTags(%d) of the Logon"
              .formatted(String.join(", ", errors.values()), IGNORED_TAGS_FIELD));
    }
  }

  private void collectErrors(FieldMap fields, Map<Integer, String> errors) {
    for (Iterator<Field<?>> iterator = fields.iterator(); iterator.hasNext(); ) {
      Field<?> field = iterator.next();
      String value = field.getObject().toString();
      List<String> allowed = ALLOWED_VALUES.get(field.getTag());
      boolean isAllowed = allowed != null && (allowed.isEmpty() || allowed.contains(value));
      if (!isAllowed && !ignoredTags.contains(field.getTag())) {
        String cause = allowed == null ? "unsupported" : "expected " + String.join(" or ", allowed);
        errors.putIfAbsent(
            field.getTag(), FixFields.describeField(field.getTag(), value) + " (" + cause + ")");
      }
    }
    for (Iterator<Integer> iterator = fields.groupKeyIterator(); iterator.hasNext(); ) {
      int countTag = iterator.next();
      if (countTag != NoOrders.FIELD
          && countTag != NoLegs.FIELD
          && !ignoredTags.contains(countTag)) {
        fields.getGroups(countTag).forEach(entry -> collectErrors(entry, errors));
      }
    }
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

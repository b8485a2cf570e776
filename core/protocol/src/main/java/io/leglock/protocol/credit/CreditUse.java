package io.leglock.protocol.credit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.market.Markets;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * How much of one credit limit has committed on one date. The amounts are in the units of {@link
 * CreditLimit}.
 *
 * @param account {@link #SHARED} unless each account has the limit separately
 */
public record CreditUse(String name, int account, String currency, long maxAmount, long usedAmount)
    implements Encodable {
  public static final int SHARED = -1;

  public BigDecimal getMaxNotional() {
    return CreditLimit.toNotional(maxAmount);
  }

  public BigDecimal getUsedNotional() {
    return CreditLimit.toNotional(usedAmount);
  }

  /** Returns the fields of the JSON form, in order. */
  public Map<String, String> toFields(LocalDate tradeDate, Markets markets) {
    Map<String, String> fields = new LinkedHashMap<>();
    fields.put("name", name);
    if (account != SHARED) {
      fields.put("account", markets.formatAccount(account));
    }
    fields.put("tradeDate", tradeDate.toString());
    fields.put("currency", currency);
    fields.put("maxNotional", getMaxNotional().toPlainString());
    fields.put("usedNotional", getUsedNotional().toPlainString());
    return fields;
  }

  /** Adds the use at another shard, which may not know of a change of the limit yet. */
  public CreditUse addUse(CreditUse other) {
    return new CreditUse(
        name,
        account,
        currency,
        Math.min(maxAmount, other.maxAmount),
        usedAmount + other.usedAmount);
  }

  @Override
  public void encode(Encoder out) {
    out.writeString(name).writeOptionalIndex(account).writeString(currency);
    out.writeLong(maxAmount).writeLong(usedAmount);
  }

  public static CreditUse decode(Decoder in) {
    return new CreditUse(
        in.readString(), in.readOptionalIndex(), in.readString(), in.readLong(), in.readLong());
  }
}

package io.leglock.coordinator;

import io.leglock.coordinator.state.CreditTable;
import io.leglock.protocol.credit.CreditLimit;
import io.leglock.protocol.credit.CreditUse;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.CreditQuery;
import io.leglock.protocol.message.client.CreditReply;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.ArrayList;
import java.util.List;

/** Answers a {@link CreditQuery} from the applied state of a shard. */
record CreditReader(List<CreditLimit> limits, CreditTable table) {
  void sendUses(Requester requester, CreditQuery query) {
    int epochDay = query.epochDay();
    if (epochDay < table.getMinEpochDay()) {
      requester.sendError(
          ErrorCode.NOT_FOUND,
          "the use of credit on " + TradeDates.formatEpochDay(epochDay) + " is no longer stored");
      return;
    }
    List<CreditUse> uses = new ArrayList<>();
    for (CreditLimit limit : limits) {
      if (query.account() >= 0 ? limit.accounts().contains(query.account()) : !limit.perAccount()) {
        uses.add(readUse(limit, query.account(), epochDay));
      } else if (query.account() < 0) {
        // The counters of one limit and date have consecutive IDs.
        long firstId = limit.computeCounterId(0, epochDay);
        for (long counterId : table.listCounterIds(firstId, firstId + Integer.MAX_VALUE)) {
          uses.add(readUse(limit, (int) (counterId - firstId), epochDay));
        }
      }
    }
    requester.sendReply(new CreditReply(requester.requestId(), uses));
  }

  private CreditUse readUse(CreditLimit limit, int account, int epochDay) {
    return new CreditUse(
        limit.name(),
        limit.perAccount() ? account : CreditUse.SHARED,
        limit.currency(),
        limit.maxAmount(),
        table.getUsedAmount(limit.computeCounterId(account, epochDay)));
  }
}

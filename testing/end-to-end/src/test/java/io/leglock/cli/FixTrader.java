package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.harness.benchmark.FixInitiator;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.NameFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import quickfix.ConfigError;
import quickfix.FieldMap;
import quickfix.Message;
import quickfix.field.ListID;
import quickfix.field.ListStatusText;
import quickfix.field.MsgType;
import quickfix.field.MultiLegReportingType;
import quickfix.field.OnBehalfOfSubID;
import quickfix.field.Text;
import quickfix.fix44.ExecutionReport;
import quickfix.fix44.ListStatusRequest;

/** A FIX session that a test drives one request at a time. */
final class FixTrader implements AutoCloseable {
  /** Heartbeat, TestRequest, ResendRequest, SequenceReset and Logon. */
  private static final Set<String> IGNORED_TYPES = Set.of("0", "1", "2", "4", "A");

  final FixInitiator initiator;
  private final BlockingQueue<Message> received = new LinkedBlockingQueue<>();

  /** The ExecutionReports of a request, and the message that follows them. */
  record Reply(List<Message> reports, Message last) {
    List<String> listReportFields(int tag) {
      return reports.stream().map(report -> getField(report, tag)).toList();
    }

    String getText() {
      return last.getOptionalString(ListStatusText.FIELD)
          .orElseGet(() -> getField(last, Text.FIELD));
    }
  }

  FixTrader(int port, String senderCompId, String token, Map<Object, Object> settings)
      throws ConfigError {
    initiator =
        new FixInitiator(
            new Endpoint("127.0.0.1", port),
            senderCompId,
            token,
            settings,
            message -> {
              if (!IGNORED_TYPES.contains(getField(message.getHeader(), MsgType.FIELD))) {
                received.add(message);
              }
            });
  }

  static String getField(FieldMap fields, int tag) {
    return fields.getOptionalString(tag).orElse("");
  }

  Reply sendRequest(Message request) throws InterruptedException {
    initiator.awaitLogon();
    initiator.getSession().send(request);
    return awaitReply();
  }

  Reply submitGroup(Group group) throws InterruptedException {
    return sendUntilAdmitted(FixInitiator.createOrderList(group));
  }

  /** Repeats a list that is refused only because the machine is busy. */
  Reply sendUntilAdmitted(Message list) throws InterruptedException {
    long deadlineNs = System.nanoTime() + CliCluster.TIMEOUT.toNanos();
    Reply reply = sendRequest(list);
    while (reply.getText().matches(TradingFixture.TRANSIENT_REFUSAL)
        && System.nanoTime() < deadlineNs) {
      Thread.sleep(50);
      reply = sendRequest(list);
    }
    return reply;
  }

  Reply readStatus(GroupId id) throws InterruptedException {
    Message request = new ListStatusRequest();
    request.setString(ListID.FIELD, id.text());
    request.getHeader().setString(OnBehalfOfSubID.FIELD, NameFormat.ACCOUNT.format(id.account()));
    return sendRequest(request);
  }

  Reply awaitReply() throws InterruptedException {
    List<Message> reports = new ArrayList<>();
    while (true) {
      Message message = received.poll(CliCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      assertThat(message).as("the reply after %s", reports).isNotNull();
      if (!(message instanceof ExecutionReport)
          || getField(message, MultiLegReportingType.FIELD).equals("3")
          || getField(message, Text.FIELD).startsWith("CURSOR")) {
        return new Reply(reports, message);
      }
      reports.add(message);
    }
  }

  @Override
  public void close() {
    initiator.close();
  }
}

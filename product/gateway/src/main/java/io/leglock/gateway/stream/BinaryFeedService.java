package io.leglock.gateway.stream;

import io.leglock.client.RequestFailedException;
import io.leglock.gateway.binary.ConnectionService;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedAck;
import io.leglock.protocol.message.client.FeedMark;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedPush;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.FeedSubscribe;
import io.leglock.protocol.message.client.FeedTailQuery;
import io.leglock.protocol.message.client.Rejection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Serves the streams and the feed pages of one thread of the binary gateway. */
public final class BinaryFeedService implements ConnectionService {
  private static final int MAX_STREAMS_PER_CONNECTION = 16;
  private static final int MAX_OPEN_PAGES_PER_CONNECTION = 256;

  /** A stream has at most this much unacknowledged, so that replies pass it soon. */
  private static final long WINDOW_BYTES = 512 << 10;

  private static final long ACK_INTERVAL_BYTES = WINDOW_BYTES / 4;
  private static final int MAX_TASKS_PER_POLL = 32;

  private final FeedHub hub;
  private final Network network;
  private final Runnable waker;
  private final FeedFanOut fanOut;
  private final Map<Address, Connection> connections = new HashMap<>();

  /** The steps of the open page reads. */
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  private boolean hasLease;

  /** {@code waker} makes the thread call {@link #poll}. Any thread may run it. */
  public BinaryFeedService(FeedHub hub, Network network, Runnable waker) {
    this.hub = hub;
    this.network = network;
    this.waker = waker;
    fanOut = new FeedFanOut(hub, waker);
  }

  @Override
  public boolean tryServeRequest(Address client, Grant grant, ClientRequest request, long nowNs) {
    if (request instanceof FeedAck ack) {
      getConnection(client, grant).onAck(ack);
    } else if (request instanceof FeedSubscribe subscribe) {
      getConnection(client, grant).openStream(subscribe);
    } else if (request instanceof FeedQuery query) {
      getConnection(client, grant).readPage(query);
    } else if (request instanceof FeedTailQuery) {
      network.send(
          client,
          new Rejection(request.requestId(), ErrorCode.FORBIDDEN, "only a gateway reads the tail"));
    } else {
      return false;
    }
    return true;
  }

  /** The client subscribes again, with what its token may then read. */
  @Override
  public void onGrantChange(Address client, @Nullable Grant grant) {
    Connection connection = connections.remove(client);
    if (connection != null) {
      RequestFailedException failure =
          grant == null
              ? new RequestFailedException(ErrorCode.UNAUTHENTICATED, "the token is unknown")
              : new RequestFailedException(ErrorCode.NO_QUORUM, "the token's grant has changed");
      List.copyOf(connection.streamsByRequestId.values())
          .forEach(stream -> stream.failStream(failure));
    }
  }

  @Override
  public void onShardMessage(Message message, long nowNs) {
    if (message instanceof FeedMark mark) {
      fanOut.onMark(mark);
    }
  }

  @Override
  public void onInputEnd(long nowNs, boolean hasCurrentLease) {
    if (hasCurrentLease) {
      fanOut.sendMarkedOutcomes(nowNs);
    }
  }

  @Override
  public long poll(long nowNs, boolean hasCurrentLease) {
    hasLease = hasCurrentLease;
    for (int count = 0; count < MAX_TASKS_PER_POLL && !tasks.isEmpty(); count++) {
      tasks.remove().run();
    }
    long deadlineNs = fanOut.poll(nowNs, hasLease);
    return tasks.isEmpty() ? deadlineNs : nowNs;
  }

  private Connection getConnection(Address client, Grant grant) {
    return connections.computeIfAbsent(client, unused -> new Connection(client, grant));
  }

  private void executeTask(Runnable task) {
    tasks.add(task);
    waker.run();
  }

  private final class Connection {
    final Map<Long, FeedStream> streamsByRequestId = new LinkedHashMap<>(2);

    private final Address client;
    private final String tokenName;
    private final AccountSet accounts;
    private long lastSubscribeId;
    private int openPageCount;

    Connection(Address client, Grant grant) {
      this.client = client;
      tokenName = grant.name();
      accounts = AccountSet.ofReadable(grant);
    }

    void openStream(FeedSubscribe request) {
      long requestId = request.requestId();
      if (requestId <= lastSubscribeId) {
        return; // A duplicate would send other batches under the same sequence numbers.
      }
      lastSubscribeId = requestId;
      if (streamsByRequestId.size() >= MAX_STREAMS_PER_CONNECTION) {
        sendError(
            requestId,
            ErrorCode.LIMIT_EXCEEDED,
            "the client already has " + MAX_STREAMS_PER_CONNECTION + " feed subscriptions");
        return;
      }
      try {
        streamsByRequestId.put(
            requestId,
            fanOut.openStream(
                tokenName,
                request.cursor(),
                request.filter().restrictAccounts(accounts),
                new PushSink(this, requestId)));
      } catch (RequestFailedException e) {
        sendError(requestId, e.getCode(), e.getDetail());
      }
    }

    void onAck(FeedAck ack) {
      FeedStream stream = streamsByRequestId.get(ack.requestId());
      if (stream != null && ack.offset() == FeedAck.CLOSE) {
        streamsByRequestId.remove(ack.requestId());
        stream.close();
      } else if (stream != null) {
        ((PushSink) stream.sink).onAck(ack.offset());
        stream.onWritable();
      }
    }

    void readPage(FeedQuery query) {
      if (query.shard() >= hub.tails.size() || query.position() < 0) {
        sendError(
            query.requestId(),
            ErrorCode.INVALID,
            "shard %d and position %d are not in a feed of %d shards"
                .formatted(query.shard(), query.position(), hub.tails.size()));
      } else if (openPageCount >= MAX_OPEN_PAGES_PER_CONNECTION) {
        // The client retries this code.
        sendError(query.requestId(), ErrorCode.NO_QUORUM, openPageCount + " feed pages are open");
      } else {
        openPageCount++;
        var unused =
            hub.readPage(
                    tokenName,
                    query.shard(),
                    query.position(),
                    query.filter().restrictAccounts(accounts),
                    BinaryFeedService.this::executeTask)
                .whenCompleteAsync(
                    (page, failure) -> sendPage(query.requestId(), page, failure),
                    BinaryFeedService.this::executeTask);
      }
    }

    private void sendPage(long requestId, @Nullable FeedPage page, Throwable failure) {
      openPageCount--;
      if (!hasLease || !equals(connections.get(client))) {
        sendError(requestId, ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON);
      } else if (page == null) {
        RequestFailedException cause = FeedFailures.unwrapFailure(failure);
        sendError(requestId, cause.getCode(), cause.getShardDetail());
      } else {
        network.send(
            client, new FeedPage(requestId, page.nextPosition(), page.atEnd(), page.entries()));
      }
    }

    void sendError(long requestId, ErrorCode code, String detail) {
      network.send(client, new Rejection(requestId, code, detail));
    }
  }

  private final class PushSink implements FeedSink {
    private final Connection connection;
    private final long requestId;
    private long nextSequence;
    private long sentOffset;
    private long requestedAckOffset;
    private long ackedOffset;

    PushSink(Connection connection, long requestId) {
      this.connection = connection;
      this.requestId = requestId;
    }

    void onAck(long offset) {
      ackedOffset = Math.max(ackedOffset, Math.min(offset, sentOffset));
    }

    @Override
    public boolean isWritable() {
      return sentOffset - ackedOffset < WINDOW_BYTES;
    }

    /** While the window is full every push asks for an acknowledgement, in case one was lost. */
    @Override
    public void onBatch(FeedEntries entries, String cursor, boolean atEnd) {
      sentOffset += entries.getByteCount();
      boolean needsAck = sentOffset - requestedAckOffset >= ACK_INTERVAL_BYTES || !isWritable();
      requestedAckOffset = needsAck ? sentOffset : requestedAckOffset;
      network.send(
          connection.client,
          new FeedPush(
              requestId, nextSequence++, needsAck ? sentOffset : 0, cursor, atEnd, "", entries));
    }

    @Override
    public void onInterruption(String reason) {
      network.send(
          connection.client,
          new FeedPush(requestId, nextSequence++, 0, "", false, reason, FeedEntries.EMPTY));
    }

    @Override
    public void onFailure(RequestFailedException failure) {
      connection.streamsByRequestId.remove(requestId);
      connection.sendError(requestId, failure.getCode(), failure.getDetail());
    }
  }
}

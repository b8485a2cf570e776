package io.leglock.transport;

import io.leglock.protocol.actor.Address.Role;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.FeedMark;
import io.leglock.protocol.message.client.LeaderNotice;
import java.util.EnumSet;
import java.util.Set;

/** What each role may send to another, and how much. */
final class LinkPolicy {
  private static final int MIB = 1 << 20;
  private static final int MAX_REQUEST_FRAME_BYTES = 2 * FrameWriter.TARGET_FRAME_BYTES;
  private static final Set<MessageType> VENUE_MESSAGE_TYPES =
      EnumSet.of(
          MessageType.VOTE,
          MessageType.INQUIRY,
          MessageType.PREPARE,
          MessageType.ACCEPT,
          MessageType.BALLOT_REPLY,
          MessageType.INTENT_REQUEST,
          MessageType.INTENT_REPORT,
          MessageType.RESOLVED,
          MessageType.FORGOTTEN,
          MessageType.THROTTLED,
          MessageType.PEER_HEARTBEAT,
          MessageType.LOGON_REPLY,
          MessageType.PATH_ECHO,
          MessageType.VENUE_TIMING,
          MessageType.REPLAY_REQUEST);

  private LinkPolicy() {}

  static boolean isAllowed(Role sender, Role receiver, Message message) {
    return switch (sender) {
      case CLIENT -> message instanceof ClientRequest;
      case VENUE -> VENUE_MESSAGE_TYPES.contains(message.getType());
      case COORDINATOR ->
          receiver == Role.CLIENT
              ? message instanceof ClientReply
                  || message instanceof LeaderNotice
                  || message instanceof FeedMark
              : message.asShardMessage() != null;
    };
  }

  static int getMaxFrameBytes(LinkRole sender) {
    return switch (sender) {
      case CLIENT -> MAX_REQUEST_FRAME_BYTES;
      // A trader's largest request must fit when it is re-encoded and ends a frame of others.
      case GATEWAY -> 8 * MAX_REQUEST_FRAME_BYTES;
      case VENUE -> 16 * MIB;
      case COORDINATOR -> 64 * MIB;
    };
  }

  /** Returns how many bytes may wait behind a full socket before {@code receiver} is cut off. */
  static int getMaxBacklogBytes(Role receiver) {
    return receiver == Role.COORDINATOR ? 128 * MIB : 32 * MIB;
  }
}

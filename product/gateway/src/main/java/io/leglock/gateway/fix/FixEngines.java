package io.leglock.gateway.fix;

import org.agrona.CloseHelper;
import quickfix.Application;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.DefaultSessionFactory;
import quickfix.FixVersions;
import quickfix.MessageStore;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.fix44.MessageFactory;

/** Creates QuickFIX/J's session state machines, which have no socket and no thread. */
final class FixEngines {
  private static final DataDictionary DICTIONARY =
      createEngine("", new ApplicationAdapter(), new ResendStore()).getDataDictionary();

  private FixEngines() {}

  /** The first call loads the dictionary, which takes half a second. */
  static DataDictionary getDictionary() {
    return DICTIONARY;
  }

  static Session createEngine(String initiatorCompId, Application application, MessageStore store) {
    SessionSettings settings = new SessionSettings();
    settings.setString(
        SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
    settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
    // OrderTags rejects a user-defined tag, unless the session ignores it.
    settings.setBool(Session.SETTING_VALIDATE_USER_DEFINED_FIELDS, false);
    // Without this check a repeated tag replaces the first one, which OrderText detects.
    settings.setBool(Session.SETTING_VALIDATE_UNORDERED_GROUP_FIELDS, false);
    SessionID id =
        new SessionID(FixVersions.BEGINSTRING_FIX44, FixGateway.COMP_ID, initiatorCompId);
    try {
      // The engine has no log, because its events quote whole messages, Password(554) included.
      Session engine =
          new DefaultSessionFactory(application, unused -> store, null, new MessageFactory())
              .create(id, settings);
      // This only removes the engine from a static registry, which would retain it forever.
      CloseHelper.close(engine);
      return engine;
    } catch (ConfigError e) {
      throw new IllegalStateException("cannot load the FIX 4.4 dictionary", e);
    }
  }
}

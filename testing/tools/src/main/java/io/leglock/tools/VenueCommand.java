package io.leglock.tools;

import io.leglock.cli.ServerOptions;
import io.leglock.venue.VenueServer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "venue", description = "Runs one simulated venue in the foreground.")
final class VenueCommand implements Runnable {
  @Mixin private ServerOptions options = new ServerOptions();

  @Override
  public void run() {
    options.runServer("venue", VenueServer::runServer);
  }
}

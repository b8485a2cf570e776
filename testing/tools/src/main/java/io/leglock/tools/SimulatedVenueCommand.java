package io.leglock.tools;

import io.leglock.cli.ServerOptions;
import io.leglock.cli.VenueCommand;
import io.leglock.venue.VenueServer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;

@Command(
    name = "venue",
    description = "Closes, opens, schedules or certifies venues, or runs a simulated one.",
    subcommands = CertifyCommand.class)
final class SimulatedVenueCommand extends VenueCommand implements Runnable {
  /** A group, so that the subcommand does not require these options. */
  @ArgGroup(exclusive = false)
  private @Nullable ServerOptions options;

  @Override
  public void run() {
    if (options == null) {
      throw new IllegalArgumentException("expected --config and --name, or a subcommand");
    }
    options.runServer(VenueServer::runServer);
  }
}

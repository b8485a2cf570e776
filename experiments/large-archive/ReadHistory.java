import io.leglock.server.ClusterClients;
import io.leglock.client.FeedBatch;
import io.leglock.client.FeedListener;
import io.leglock.client.FeedSubscription;
import io.leglock.client.LeglockClient;
import io.leglock.client.RequestFailedException;
import io.leglock.runtime.config.ClusterDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a token's outcomes for each line of stdin, and prints their count. A line is "pages" or
 * "stream", a colon and a cursor. Arguments: the cluster directory and the token file.
 */
public final class ReadHistory {
  private ReadHistory() {}

  public static void main(String[] arguments) throws Exception {
    ClusterDirectory cluster = new ClusterDirectory(Path.of(arguments[0]));
    try (LeglockClient client = ClusterClients.connectClient(cluster, cluster.readConfig(), Files.readString(Path.of(arguments[1])))) {
      client.getTopology().join();
      System.out.println("connected");
      for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) {
        String[] words = in.nextLine().split(":", 2);
        System.out.println(words[0].equals("pages") ? readPages(client, words[1]) : readStream(client, words[1]));
      }
    }
  }

  private static int readPages(LeglockClient client, String cursor) {
    FeedBatch batch = client.readFeed(cursor).join();
    int outcomeCount = batch.groups().size();
    while (!batch.atEnd()) {
      batch = client.readFeed(batch.cursor()).join();
      outcomeCount += batch.groups().size();
    }
    return outcomeCount;
  }

  private static int readStream(LeglockClient client, String cursor) {
    CompletableFuture<Integer> result = new CompletableFuture<>();
    FeedListener listener =
        new FeedListener() {
          private int outcomeCount;

          @Override
          public void onBatch(FeedBatch batch) {
            outcomeCount += batch.groups().size();
            if (batch.atEnd()) {
              result.complete(outcomeCount);
            }
          }

          @Override
          public void onFailure(RequestFailedException cause) {
            result.completeExceptionally(cause);
          }
        };
    try (FeedSubscription subscription = client.subscribeFeed(cursor, listener)) {
      return result.join();
    }
  }
}

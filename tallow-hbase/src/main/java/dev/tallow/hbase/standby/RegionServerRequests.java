package dev.tallow.hbase.standby;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.exceptions.UnknownProtocolException;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;
import org.apache.hadoop.ipc.RemoteException;

/**
 * Calls one service of the plugin. The tenants of a session share their requests to each
 * RegionServer. Thread-safe.
 */
final class RegionServerRequests<I, R> {
  private final Session session;
  private final Sender<I, R> sender;
  private final R declinedReply;
  private final Cache<ServerName, Destination> destinations =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(10)).build();

  /** Makes one request, and returns a reply for each item in order. */
  @FunctionalInterface
  interface Sender<I, R> {
    List<R> sendRequest(CoprocessorRpcChannel channel, List<I> items) throws IOException;
  }

  /** One thread's items, which are sent when it is closed at the latest. */
  final class Batch implements AutoCloseable {
    private final Set<Destination> usedDestinations = new HashSet<>();

    RequestCoalescer<I, R>.Pending addItem(ServerName server, I item, int byteCount) {
      Destination destination = destinations.asMap().computeIfAbsent(server, Destination::new);
      usedDestinations.add(destination);
      return destination.requests.addItem(item, byteCount);
    }

    @Override
    public void close() {
      usedDestinations.forEach(destination -> destination.requests.flushItems());
    }
  }

  /** One RegionServer process. */
  private final class Destination {
    private final ServerName server;
    private final RequestCoalescer<I, R> requests = new RequestCoalescer<>(this::sendItems);

    /** The plugin of release 0.4.0 lacks the services. */
    private volatile boolean lacksService;

    Destination(ServerName server) {
      this.server = server;
    }

    private List<R> sendItems(List<I> items) throws IOException {
      if (!lacksService) {
        try (Admin admin = session.getSite().getConnection().getAdmin()) {
          return sender.sendRequest(
              session.decorateChannel(admin.coprocessorService(server)), items);
        } catch (IOException e) {
          if (!isUnknownService(e)) {
            throw e;
          }
          lacksService = true;
        }
      }
      return Collections.nCopies(items.size(), declinedReply);
    }
  }

  /** {@code declinedReply} answers the items of a RegionServer that lacks the service. */
  RegionServerRequests(Session session, Sender<I, R> sender, R declinedReply) {
    this.session = session;
    this.sender = sender;
    this.declinedReply = declinedReply;
  }

  Batch beginBatch() {
    return new Batch();
  }

  /** Whether {@code failure} says that the server's plugin lacks the requested service. */
  static boolean isUnknownService(IOException failure) {
    return (failure instanceof RemoteException remote ? remote.unwrapRemoteException() : failure)
        instanceof UnknownProtocolException;
  }
}

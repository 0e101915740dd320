package dev.tallow.common.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.common.store.UnreadableObjectException;
import dev.tallow.common.work.Task;
import dev.tallow.tests.simulation.MemoryObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Two servers on one directory. Two tenants are attached to the first at the time 10. */
abstract class GroupLogFixture {
  static final TenantId ACME = new TenantId("acme", 1);
  static final TenantId BETA = new TenantId("beta", 1);

  private final MasterKeys masterKeys = MasterKeys.generate();
  final ObjectStore keyStore = new MemoryObjectStore();
  final KeyRing keys = new KeyRing(keyStore, () -> masterKeys);
  final AtomicLong time = new AtomicLong();
  final InstantSource clock = () -> Instant.ofEpochMilli(time.get());
  private final Random random = new Random(1);
  @TempDir Path directory;
  ObjectStore store;
  Server first;
  Server second;

  final class Server {
    final List<String> calls = Collections.synchronizedList(new ArrayList<>());
    final SegmentCatalog catalog;
    final Storage storage;
    final GroupLogs logs;
    final GroupWriter writer;
    final TailFolder folder;
    BiPredicate<String, String> trigger = (method, name) -> false;
    Task action;

    Server(String name) {
      ObjectStore observed = Reflection.newProxy(ObjectStore.class, this::invokeStore);
      catalog = new SegmentCatalog(Storages.open(observed));
      storage = Storages.open(observed, clock);
      logs = new GroupLogs(storage, observed, new MemoryObjectStore(), keys, random, clock);
      writer = new GroupWriter(logs, name);
      folder = new TailFolder(logs, catalog, 1 << 20);
    }

    private Object invokeStore(Object proxy, Method method, Object[] arguments) throws Throwable {
      calls.add(method.getName());
      if (arguments != null && trigger.test(method.getName(), (String) arguments[0])) {
        trigger = (ignoredMethod, ignoredName) -> false;
        action.run();
      }
      return invokeMethod(store, method, arguments);
    }

    /** Runs {@code task} just before this server's next call of {@code method} under a prefix. */
    void pauseBefore(String method, String prefix, Task task) {
      trigger = (called, name) -> called.equals(method) && name.startsWith(prefix);
      action = task;
    }

    void attachTenants(TenantId... tenants) throws IOException {
      assertThat(
              new TailAttacher(logs, catalog, writer, Runnable::run)
                  .attachTenants(List.of(tenants)))
          .isEmpty();
    }

    FrameReceipt commitFrame(TenantId tenant, LogFrame frame) throws IOException {
      CompletableFuture<FrameReceipt> receipt = writer.submitFrame(tenant, frame);
      writer.commitRequests();
      return receipt.getNow(null);
    }

    /** Commits the range after {@code from} of both tenants. */
    void commitRound(long from) throws IOException {
      CompletableFuture<FrameReceipt> receipt = writer.submitFrame(BETA, createFrame(BETA, from));
      assertThat(List.of(commitFrame(ACME, createFrame(ACME, from)), receipt.join()))
          .containsOnly(new FrameReceipt(FrameReceipt.Status.DURABLE, from + 10));
    }

    void collectLog(Server author) throws IOException {
      new GroupCollector(logs, catalog, Runnable::run).collectLog(author.writer.getLogName());
    }
  }

  @BeforeEach
  void attachTenants() throws IOException {
    store = new FileObjectStore(Files.createDirectory(directory.resolve("store")));
    first = new Server("first");
    second = new Server("second");
    for (TenantId tenant : List.of(ACME, BETA)) {
      TestFrames.createKey(keys, tenant);
      first.catalog.commitChanges(
          tenant, state -> List.of(new SegmentCatalog.Append(Segment.ofIdle(0, 10))));
    }
    first.attachTenants(ACME, BETA);
  }

  /** Returns {@code (from, from + 10]} with one write at {@code from + 5}. */
  static LogFrame createFrame(TenantId tenant, long from) {
    return TestFrames.createFrame(tenant, 0, from, from + 10, List.of(from + 5));
  }

  List<String> listPacks() throws IOException {
    String packs = PackStore.getDirectory(first.writer.getLogName());
    return PackStore.listNames(store, packs).stream()
        .filter(name -> name.startsWith("shared-"))
        .map(name -> packs + "/" + name)
        .toList();
  }

  /** Leaves {@code pack} as its only object, and returns that name. */
  String deleteCopy(String pack) throws IOException {
    store.delete(pack.replace("/shared-", "/" + Pack.COPY_PREFIX + "shared-"));
    return pack;
  }

  void makeUnreadable(String name) {
    ObjectStore intact = store;
    store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (arguments != null && name.equals(arguments[0])) {
                throw new UnreadableObjectException(name, new IOException("no replica"));
              }
              return invokeMethod(intact, method, arguments);
            });
  }

  /** Folds on a server without cached packs, and describes the gaps and the writes. */
  List<String> foldAndDescribe(TenantId tenant) throws IOException {
    Server server = new Server("reader");
    server.folder.foldTenant(tenant);
    List<String> descriptions = new ArrayList<>();
    for (Segment segment : server.catalog.refreshState(tenant).segments()) {
      Gap gap = segment.gap();
      if (gap != null) {
        descriptions.add("%s (%d, %d]".formatted(gap.cause(), segment.from(), segment.to()));
      }
      for (Cell cell : server.catalog.readCells(tenant, segment)) {
        descriptions.add(Long.toString(cell.commitTime()));
      }
    }
    return descriptions;
  }

  /** Returns the directory of a copy of the store. */
  Path copyStore() throws IOException {
    Path copy = directory.resolve("copy");
    Path original = directory.resolve("store");
    try (Stream<Path> paths = Files.walk(original)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(original.relativize(path)));
      }
    }
    return copy;
  }

  static Object invokeMethod(ObjectStore target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}

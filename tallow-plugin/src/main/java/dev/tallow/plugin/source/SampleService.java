package dev.tallow.plugin.source;

import com.google.protobuf.Service;
import dev.tallow.plugin.BinaryRpc;
import dev.tallow.plugin.PluginLinkage;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.Server;
import org.apache.hadoop.hbase.ipc.CoprocessorRpcChannel;
import org.jspecify.annotations.Nullable;

/** The coprocessor RPC that returns a {@link ServerSample}. */
public final class SampleService {
  /** How long a caller waits for a reply, and so how long a request may occupy an RPC handler. */
  public static final Duration TIMEOUT = Duration.ofSeconds(4);

  /** Initialized on first use, where a failure is caught. */
  private static final class Method {
    static final BinaryRpc RPC = new BinaryRpc("TallowSource", "GetSample");
  }

  /** Why a sample is requested. The request is as many bytes as the ordinal. */
  public enum Purpose {
    /** The server first proves that the spool has all its records. */
    CAPTURE,
    /** Only the faults are used, so the server leaves the spool alone. */
    COVERAGE,
    /** Only the time is used. A plugin of format 4 or earlier answers as for {@link #COVERAGE}. */
    CLOCK
  }

  /**
   * What a capture pass adds to a request for {@link Purpose#CAPTURE}. Only a server whose reply
   * had a {@link ServerSample#greatestCount} understands it; an older one answers as for {@link
   * Purpose#COVERAGE}.
   *
   * @param committedCount see {@link SampleSequence}
   * @param flagsDigest from {@link ClusterFlags#readDigest}
   */
  public record Pass(long committedCount, String flagsDigest) {
    private void write(DataOutputStream output) throws IOException {
      output.writeLong(committedCount);
      output.writeUTF(flagsDigest);
    }

    private static Pass read(DataInputStream input) throws IOException {
      return new Pass(input.readLong(), input.readUTF());
    }
  }

  /** The server's side of the RPC. */
  interface Sampler {
    ServerSample takeSample(Purpose purpose, @Nullable Pass pass) throws IOException;
  }

  private SampleService() {}

  /** Returns no service if even that cannot be linked, because an exception would abort HBase. */
  static List<Service> createServices(Supplier<Server> server, Sampler sampler) {
    List<Service> services = new ArrayList<>();
    Hook.runGuarded(
        () -> {
          BoundedCalls calls = new BoundedCalls("a sample", TIMEOUT);
          services.add(
              Method.RPC.createService(request -> answerRequest(request, server, sampler, calls)));
        },
        cause -> {});
    return services;
  }

  /**
   * A timeout is no {@link DoNotRetryIOException}, so agents take it for silence, and may sample
   * the server from storage.
   */
  private static byte[] answerRequest(
      byte[] request, Supplier<Server> server, Sampler sampler, BoundedCalls calls)
      throws IOException {
    long startTime = System.currentTimeMillis();
    Pass pass =
        request.length < Purpose.values().length ? null : RecordCodec.decode(request, Pass::read);
    Purpose purpose = pass == null ? Purpose.values()[request.length] : Purpose.CAPTURE;
    Optional<String> fault = PluginLinkage.findSourceFault();
    if (fault.isPresent() && purpose == Purpose.CAPTURE) {
      throw new DoNotRetryIOException(fault.get());
    }
    if (fault.isEmpty() && purpose != Purpose.CLOCK) {
      return calls.runCall(() -> encodeSample(() -> sampler.takeSample(purpose, pass), startTime));
    }
    return encodeSample(
        () ->
            new ServerSample(
                server.get().getServerName().getServerName(),
                List.of(),
                0,
                Set.of(),
                List.of(),
                fault.map(Set::of).orElse(Set.of()),
                0,
                Set.of(),
                System.currentTimeMillis()),
        startTime);
  }

  private static byte[] encodeSample(Callable<ServerSample> source, long startTime)
      throws DoNotRetryIOException {
    try {
      return RecordCodec.encode(source.call().withStartTime(startTime)::write);
    } catch (Exception | Error e) {
      throw new DoNotRetryIOException(e.toString(), e);
    }
  }

  /** Calls the service of the server behind {@code channel}. */
  public static ServerSample requestSample(CoprocessorRpcChannel channel, Purpose purpose)
      throws IOException {
    return RecordCodec.decode(
        Method.RPC.sendRequest(channel, new byte[purpose.ordinal()]), ServerSample::read);
  }

  public static ServerSample requestSample(CoprocessorRpcChannel channel, Pass pass)
      throws IOException {
    return RecordCodec.decode(
        Method.RPC.sendRequest(channel, RecordCodec.encode(pass::write)), ServerSample::read);
  }
}

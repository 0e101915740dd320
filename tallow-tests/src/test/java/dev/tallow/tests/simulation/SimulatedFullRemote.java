package dev.tallow.tests.simulation;

import dev.tallow.common.full.ChunkReply;
import dev.tallow.common.full.ChunkRequest;
import dev.tallow.common.full.FullRemote;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.full.FullServer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** Delivers an agent's requests about fulls to the production server, or loses them. */
record SimulatedFullRemote(Simulation simulation, SimulatedProcess agent) implements FullRemote {

  @FunctionalInterface
  private interface Request<T> {
    T handle(FullServer server) throws IOException;
  }

  @Override
  public List<Work> poll(Poll poll) throws IOException, InterruptedException {
    List<Work> work = new ArrayList<>();
    agent.runForEach(
        simulation.listServers(), server -> work.addAll(call(server, fulls -> fulls.poll(poll))));
    return work;
  }

  @Override
  public void reportSize(SizeReport report) throws IOException, InterruptedException {
    send(
        server -> {
          server.reportSize(report);
          return true;
        });
  }

  @Override
  public void addSnapshots(Snapshots snapshots) throws IOException, InterruptedException {
    send(
        server -> {
          server.addSnapshots(snapshots);
          return true;
        });
  }

  @Override
  public void reportMissingFile(MissingFile missing) throws IOException, InterruptedException {
    simulation.scheduler.count("missing snapshot");
    send(
        server -> {
          server.reportMissingFile(missing);
          return true;
        });
  }

  @Override
  public SnapshotNames listNeededSnapshots(String tenant) throws IOException, InterruptedException {
    return send(server -> server.listNeededSnapshots(tenant));
  }

  @Override
  public ChunkReply sendChunk(ChunkRequest request, byte[] payload)
      throws IOException, InterruptedException {
    if (isDelayed(request.range().full())) {
      throw new IOException("the chunk of the long full is still in transit");
    }
    return send(server -> server.sendChunk(request, payload));
  }

  private boolean isDelayed(FullId id) throws IOException {
    if (!id.tenant().name().equals("n0")) {
      return false;
    }
    Scheduler scheduler = simulation.scheduler;
    long duration = scheduler.scenario.longFullTicks() * scheduler.scenario.tickMillis();
    return simulation.peekCatalog(id.tenant()).backups().stream()
        .filter(backup -> backup.id().equals(id.backupId()))
        .filter(backup -> backup.full().reason() == Backup.Reason.SCHEDULED)
        .anyMatch(backup -> scheduler.getTime() < backup.started() + duration);
  }

  private <T> T send(Request<T> request) throws IOException, InterruptedException {
    return call(simulation.drawServer().orElseThrow(() -> new IOException("no server")), request);
  }

  private <T> T call(SimulatedServer server, Request<T> request)
      throws IOException, InterruptedException {

    AtomicReference<T> reply = new AtomicReference<>();
    server.serveAgent(agent, () -> reply.set(request.handle(server.fulls)));

    return reply.get();
  }
}

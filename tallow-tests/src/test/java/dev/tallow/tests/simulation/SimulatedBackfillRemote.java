package dev.tallow.tests.simulation;

import dev.tallow.common.link.BackfillRemote;
import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Delivers an agent's backfill requests to the production server, slowly while there are faults.
 */
record SimulatedBackfillRemote(Simulation simulation, SimulatedProcess agent)
    implements BackfillRemote {
  @Override
  public boolean isUp() {
    return simulation.isLinkUp();
  }

  @Override
  public void sendPart(Part part, byte[] content) throws IOException, InterruptedException {
    if (simulation.scheduler.injectsFaults() && simulation.scheduler.drawBoolean(0.8)) {
      throw new IOException("the part is still in transit");
    }
    SimulatedServer server = drawServer();
    server.serveAgent(agent, () -> server.backfill.receivePart(part, content));
    simulation.scheduler.count("backfill part");
  }

  @Override
  public void sendWatermark(Watermark watermark) throws IOException, InterruptedException {
    SimulatedServer server = drawServer();
    server.serveAgent(agent, () -> server.backfill.receiveWatermark(watermark));
  }

  @Override
  public List<TenantId> listPendingTenants() throws InterruptedException {
    List<TenantId> tenants = new ArrayList<>();
    agent.runForEach(
        simulation.listServers(),
        server ->
            server.serveAgent(
                agent, () -> tenants.addAll(server.backfill.listPendingTenants(server.process))));
    return tenants;
  }

  private SimulatedServer drawServer() throws IOException {
    return simulation.drawServer().orElseThrow(() -> new IOException("no server"));
  }
}

package dev.tallow.devcluster.packet;

import dev.tallow.devcluster.LinkConditions;

/** Both directions of a link under the kernel's TCP. */
public record PacketLink(PacketForwarder toRemote, PacketForwarder toSource) {
  /** Starts forwarding between two devices. The link is down until {@link #applyConditions}. */
  public static PacketLink connectDevices(TunDevice source, TunDevice remote) {
    return new PacketLink(new PacketForwarder(source, remote), new PacketForwarder(remote, source));
  }

  public void applyConditions(LinkConditions link) {
    toRemote.configure(link.mbps(), link.rttMs(), link.upToRemote() ? link.lossPercent() : 100);
    toSource.configure(link.mbps(), link.rttMs(), link.upToSource() ? link.lossPercent() : 100);
  }
}

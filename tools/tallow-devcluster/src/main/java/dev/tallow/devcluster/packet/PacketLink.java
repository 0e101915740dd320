package dev.tallow.devcluster.packet;

import com.google.common.primitives.Ints;
import dev.tallow.devcluster.LinkConditions;
import java.nio.ByteBuffer;
import java.util.List;

/** Both directions of a link under the kernel's TCP. */
public record PacketLink(PacketForwarder toRemote, PacketForwarder toSource) {
  private static final int FIRST_PORT = 1024;
  private static final int PORT_COUNT = 65_536 - FIRST_PORT;

  /** Starts forwarding between two devices. The link is down until {@link #applyConditions}. */
  public static PacketLink connectDevices(TunDevice source, TunDevice remote) {
    return connectDevices(List.of(source), remote, false);
  }

  /**
   * Connects several hosts of the source, which have one address. Each of them must use only the
   * local ports of {@link #getPortRange}.
   *
   * @param hasSenderQueues whether each source has its own queue, and the busy ones equal shares
   */
  public static PacketLink connectDevices(
      List<TunDevice> sources, TunDevice remote, boolean hasSenderQueues) {
    return new PacketLink(
        new PacketForwarder(sources, hasSenderQueues ? sources.size() : 1, remote::writePacket),
        new PacketForwarder(
            List.of(remote),
            1,
            packet -> sources.get(findSourceIndex(packet, sources.size())).writePacket(packet)));
  }

  /** Returns the value of {@code net.ipv4.ip_local_port_range} for a host of the source. */
  public static String getPortRange(int sourceIndex, int sourceCount) {
    int portCount = PORT_COUNT / sourceCount;
    int firstPort = FIRST_PORT + sourceIndex * portCount;
    return firstPort + " " + (firstPort + portCount - 1);
  }

  /** The destination port follows the IP header and the source port. */
  private static int findSourceIndex(byte[] packet, int sourceCount) {
    int port = ByteBuffer.wrap(packet).getChar(4 * (packet[0] & 0xf) + 2);
    return Ints.constrainToRange(
        (port - FIRST_PORT) / (PORT_COUNT / sourceCount), 0, sourceCount - 1);
  }

  public void applyConditions(LinkConditions link) {
    toRemote.configure(link.mbps(), link.rttMs(), link.upToRemote() ? link.lossPercent() : 100);
    toSource.configure(link.mbps(), link.rttMs(), link.upToSource() ? link.lossPercent() : 100);
  }
}

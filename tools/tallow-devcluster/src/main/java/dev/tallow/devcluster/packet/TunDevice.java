package dev.tallow.devcluster.packet;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.sun.jna.LastErrorException;
import dev.tallow.devcluster.Site;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * One site's end of a link of IPv4 packets, with an MTU of 1,500 bytes. It exists in the network
 * namespace of the thread that created it, until the process ends.
 *
 * <p>Each site knows the other under an alias, which {@link #writePacket} translates. Both ends can
 * therefore be in one namespace, where the kernel would otherwise deliver over loopback. The two
 * pairs of addresses have equal sums, so the translation changes no checksum.
 */
public final class TunDevice {
  /** The address at which the source site reaches the remote site. RFC 2544 reserves the range. */
  public static final String REMOTE_ALIAS = "198.18.0.4";

  static final int MTU_BYTES = 1500;

  private static final int O_RDWR_CLOEXEC = 0x80002;
  private static final long TUNSETIFF = 0x400454caL;
  private static final short IFF_TUN_NO_PI = 0x1001;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final int SOURCE_ADDRESS_OFFSET = 12;

  private final String name;
  private final String peerAddress;
  private final byte[] inboundAddresses;
  private final int descriptor;

  /** Creates the device, with CUBIC as the only congestion control. */
  public TunDevice(Site site) throws IOException, InterruptedException {
    name = "tallow-" + site;
    String address = site == Site.SOURCE ? "198.18.0.1" : "198.18.0.2";
    peerAddress = site == Site.SOURCE ? REMOTE_ALIAS : "198.18.0.3";
    inboundAddresses =
        Bytes.concat(
            InetAddress.getByName(peerAddress).getAddress(),
            InetAddress.getByName(address).getAddress());
    ByteBuffer request = ByteBuffer.allocate(IFREQ_BYTES).order(ByteOrder.nativeOrder());
    request
        .put(name.getBytes(StandardCharsets.US_ASCII))
        .putShort(IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI);
    try {
      descriptor = Libc.open("/dev/net/tun", O_RDWR_CLOEXEC);
      Libc.ioctl(descriptor, TUNSETIFF, request.array());
    } catch (LastErrorException e) {
      throw new IOException(
          "cannot create device %s with /dev/net/tun: %s".formatted(name, e.getMessage()), e);
    }
    runIp("address", "add", address + "/32", "dev", name);
    runIp("link", "set", name, "up", "mtu", Integer.toString(MTU_BYTES), "txqueuelen", "20000");
    lockCongestionControl("cubic");
  }

  /**
   * Makes new connections use {@code algorithm}, whatever the host's default and socket options.
   */
  public void lockCongestionControl(String algorithm) throws IOException, InterruptedException {
    runIp("route", "replace", peerAddress, "dev", name, "congctl", "lock", algorithm);
  }

  private static void runIp(String... arguments) throws IOException, InterruptedException {
    List<String> command = Lists.asList("ip", arguments);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("'" + String.join(" ", command) + "' failed: " + output.strip());
    }
  }

  /** Blocks until the site sends an IPv4 packet. */
  byte[] readPacket() {
    byte[] buffer = new byte[MTU_BYTES];
    int length;
    do {
      length = (int) Libc.read(descriptor, buffer, buffer.length);
    } while (buffer[0] >> 4 != 4);
    return length == buffer.length ? buffer : Arrays.copyOf(buffer, length);
  }

  /** Delivers a packet that the other site's device sent. */
  void writePacket(byte[] packet) {
    System.arraycopy(inboundAddresses, 0, packet, SOURCE_ADDRESS_OFFSET, inboundAddresses.length);
    Libc.write(descriptor, packet, packet.length);
  }
}

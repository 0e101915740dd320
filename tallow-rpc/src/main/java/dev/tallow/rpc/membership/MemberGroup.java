package dev.tallow.rpc.membership;

import com.google.common.hash.Hashing;
import dev.tallow.common.store.DocumentFormat;
import java.net.URI;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.zookeeper.client.ZKClientConfig;

/**
 * The agents or the servers of one installation. Each has a node {@code NAME#UUID.sSCOPE.vVERSION}.
 * A process of another format version is no member, because it would stall the work that it owns.
 *
 * @param scope separates the installations that share a ZooKeeper ensemble
 */
public record MemberGroup(String quorum, ZKClientConfig clientConfig, String name, String scope) {
  private static final Pattern MEMBER =
      Pattern.compile("(?<name>.*)#[0-9a-f-]+\\.s(?<scope>\\w+)\\.v\\d+");

  /** The agents of the HBase cluster whose {@code zookeeper.znode.parent} is {@code hbaseNode}. */
  public static MemberGroup ofAgents(String quorum, ZKClientConfig clientConfig, String hbaseNode) {
    return new MemberGroup(quorum, clientConfig, "agents", hashScope(hbaseNode));
  }

  /** The servers of one repository. */
  public static MemberGroup ofServers(
      String quorum, ZKClientConfig clientConfig, String hbaseNode, URI repository) {
    return new MemberGroup(
        quorum, clientConfig, "servers", hashScope(hbaseNode + " " + repository));
  }

  private static String hashScope(String location) {
    return Hashing.murmur3_32_fixed()
        .hashUnencodedChars(location.replaceFirst("/+$", ""))
        .toString();
  }

  boolean isOfAgents() {
    return name.equals("agents");
  }

  String getPath() {
    return "/tallow/" + name;
  }

  /** The UUID keeps a restarted process's node apart from the one its old session still holds. */
  String newMemberPath(String memberName) {
    return getPath()
        + "/"
        + memberName
        + "#"
        + UUID.randomUUID()
        + ".s"
        + scope
        + ".v"
        + DocumentFormat.VERSION;
  }

  SortedSet<String> parseNames(List<String> nodeNames) {
    return parseNamesOfAllVersions(
        nodeNames.stream().filter(name -> name.endsWith(".v" + DocumentFormat.VERSION)).toList());
  }

  SortedSet<String> parseNamesOfAllVersions(List<String> nodeNames) {
    SortedSet<String> names = new TreeSet<>();
    for (String nodeName : nodeNames) {
      Matcher member = MEMBER.matcher(nodeName);
      if (member.matches() && scope.equals(member.group("scope"))) {
        names.add(member.group("name"));
      }
    }
    return names;
  }

  boolean isMember(String nodeName) {
    return !parseNames(List.of(nodeName)).isEmpty();
  }
}

package dev.tallow.common.crypto;

import dev.tallow.common.store.ObjectStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Records in the repository which master keys each server has, so that no key is retired while a
 * server lacks its successor. A record is a version line and one fingerprint per line.
 */
public final class KeyHolders {
  private static final String DIRECTORY = "key-holders";
  private static final String RETIRED_DIRECTORY = "retired-keys";
  private static final String VERSION_LINE = "tallow-key-holder 1";

  /** The results of {@link #formatName}. They have no dot, unlike most temporary names. */
  private static final Pattern RECORD_NAME = Pattern.compile("([\\w*+-]|%\\p{XDigit}{2})+");

  private final ObjectStore store;

  /** Uses {@code store} without encryption: a fingerprint reveals no key. */
  public KeyHolders(ObjectStore store) {
    this.store = store;
  }

  /** Writes the server's record, unless the repository has the same one. */
  public void publishKeys(String server, MasterKeys keys) throws IOException {
    String text = VERSION_LINE + "\n" + String.join("\n", keys.listFingerprints()) + "\n";
    byte[] content = text.getBytes(StandardCharsets.UTF_8);
    if (!hasContent(formatName(server), content)) {
      store.replace(formatName(server), content);
    }
  }

  private boolean hasContent(String name, byte[] content) throws IOException {
    try {
      return Arrays.equals(store.read(name), content);
    } catch (FileNotFoundException e) {
      return false;
    }
  }

  /** Lists the servers, running or not, whose last record lacks the first of {@code keys}. */
  public List<String> listServersLackingFirst(MasterKeys keys) throws IOException {
    List<String> servers = new ArrayList<>();
    for (ObjectStore.Entry entry : store.list(DIRECTORY)) {
      if (!RECORD_NAME.matcher(entry.name()).matches()) {
        continue;
      }
      String text = new String(store.read(DIRECTORY + "/" + entry.name()), StandardCharsets.UTF_8);
      if (text.lines().noneMatch(keys.listFingerprints().get(0)::equals)) {
        servers.add(URLDecoder.decode(entry.name(), StandardCharsets.UTF_8));
      }
    }
    return servers;
  }

  /** Deletes the record of a decommissioned server. */
  public void deleteServer(String server) throws IOException {
    store.delete(formatName(server));
  }

  /** Records that all of {@code keys} but the first are retired, in one empty object for each. */
  public void recordRetirement(MasterKeys keys) throws IOException {
    for (String fingerprint : keys.listFingerprints().subList(1, keys.getKeyCount())) {
      store.create(RETIRED_DIRECTORY + "/" + fingerprint, new byte[0]);
    }
  }

  /** An import cannot tell a retired key from a new one, and puts either first in the key file. */
  public MasterKeys sortRetiredLast(MasterKeys keys) throws IOException {
    return keys.moveToEnd(
        store.list(RETIRED_DIRECTORY).stream().map(ObjectStore.Entry::name).toList());
  }

  private static String formatName(String server) {
    return DIRECTORY + "/" + URLEncoder.encode(server, StandardCharsets.UTF_8).replace(".", "%2E");
  }
}

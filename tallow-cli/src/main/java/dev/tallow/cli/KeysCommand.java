package dev.tallow.cli;

import dev.tallow.common.config.RepositorySettings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.crypto.KeyHolders;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.RefusedException;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.store.RepositoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallow keys}. No command deletes a key without keeping a copy. */
@Command(
    description = {
      "Export, import and rotate the master keys in repository.key-file.",
      "A rotation is: rotate and export on one server, import on the others, then retire on each."
    },
    subcommands = {
      KeysCommand.Export.class,
      KeysCommand.Import.class,
      KeysCommand.Rotate.class,
      KeysCommand.Retire.class
    })
final class KeysCommand {
  /** A key file, with its keys' fingerprints, newest first. */
  record KeyFile(String file, List<String> fingerprints) {}

  abstract static class KeyCommand extends Subcommand {
    Path getKeyFile() {
      return Path.of(getSettings().get(RepositorySettings.KEY_FILE));
    }

    Integer writeKeys(MasterKeys keys, Path file, String nextStep) throws IOException {
      keys.write(file);
      print(
          new KeyFile(file.toString(), keys.listFingerprints()),
          () ->
              "%s has the keys %s, newest first.%n%s"
                  .formatted(file, keys.listFingerprints(), nextStep));
      return 0;
    }
  }

  @Command(name = "export", description = "Copy the master keys to a new file.")
  static final class Export extends KeyCommand {
    @Parameters(paramLabel = "FILE")
    Path file;

    @Override
    public Integer call() throws IOException {
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        throw new RefusedException(file + " exists; choose a new file name");
      }
      return writeKeys(
          MasterKeys.read(getKeyFile()), file, "Whoever has this file can read the backups.");
    }
  }

  @Command(name = "import", description = "Add the keys of an exported file to this host's.")
  static final class Import extends KeyCommand {
    @Parameters(paramLabel = "FILE")
    Path file;

    @Override
    public Integer call() throws IOException {
      MasterKeys imported = MasterKeys.read(file);
      MasterKeys merged =
          Files.exists(getKeyFile()) ? MasterKeys.read(getKeyFile()).merge(imported) : imported;
      return writeKeys(merged, getKeyFile(), "A running server uses them without a restart.");
    }
  }

  @Command(name = "rotate", description = "Add a new master key. It wraps nothing until 'retire'.")
  static final class Rotate extends KeyCommand {
    @Override
    public Integer call() throws IOException {
      return writeKeys(
          MasterKeys.generate().concat(MasterKeys.read(getKeyFile())),
          getKeyFile(),
          "Next: 'tallow keys export' here, 'tallow keys import' on every other server, then 'tallow keys retire' on each.");
    }
  }

  @Command(
      name = "retire",
      description =
          "Wrap the repository's keys with the newest master key, and drop the older ones.")
  static final class Retire extends KeyCommand {
    private static final int REPORT_TIMEOUT_SECONDS = 5;

    @Option(
        names = "--forget-server",
        paramLabel = "NAME",
        description = "A decommissioned server, which need not have the newest key.")
    List<String> forgottenServers = new ArrayList<>();

    @Mixin DryRunOption dryRun;

    record Result(
        boolean dryRun, String fingerprint, List<String> retired, @Nullable String savedTo) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
      MasterKeys fileKeys = MasterKeys.read(getKeyFile());
      RepositoryStore repository =
          RepositoryStore.open(
              getSettings(),
              HBaseSite.loadInteractive(getSettings(), SiteSettings.REMOTE_HBASE_CONFIG)
                  .getConfiguration());
      MasterKeys keys = repository.keyHolders().sortRetiredLast(fileKeys);
      List<String> fingerprints = keys.listFingerprints();
      List<String> lacking = waitForServers(repository.keyHolders(), keys);
      if (!lacking.isEmpty()) {
        throw new RefusedException(
            "servers %s have not reported key %s; run 'tallow keys import' there and start them, or pass --forget-server NAME"
                .formatted(lacking, fingerprints.get(0)));
      }
      List<String> unreadable = repository.keys().listUnreadableScopes();
      if (!unreadable.isEmpty()) {
        throw new RefusedException(
            "%s does not decrypt the keys of %s; run 'tallow keys import' first"
                .formatted(getKeyFile(), unreadable));
      }
      Path copy = Path.of(getKeyFile() + ".retired-" + System.currentTimeMillis());
      boolean hasOldKeys = keys.getKeyCount() > 1;
      if (hasOldKeys && !repository.keys().hasAnyKey()) {
        throw new RefusedException(
            "repository %s has no keys to wrap; check that it is the right one and is mounted, or start a server first"
                .formatted(getSettings().get(SiteSettings.REPOSITORY)));
      }
      if (hasOldKeys && !dryRun.isSet) {
        for (String server : forgottenServers) {
          repository.keyHolders().deleteServer(server);
        }
        keys.write(copy);
        // rewrapKeys uses the first key in the key file.
        keys.write(getKeyFile());
        repository.keys().rewrapKeys();
        repository.keyHolders().recordRetirement(keys);
        keys.retainFirst().write(getKeyFile());
      }
      Result result =
          new Result(
              dryRun.isSet,
              fingerprints.get(0),
              fingerprints.subList(1, fingerprints.size()),
              hasOldKeys ? copy.toString() : null);
      print(
          result,
          () ->
              hasOldKeys
                  ? "%sKey %s wraps the repository's keys. The retired keys %s are saved in %s; delete it once 'tallow check' passes and no older copy of the repository is needed."
                      .formatted(dryRun.getPrefix(), result.fingerprint(), result.retired(), copy)
                  : getKeyFile() + " has one key, so there is none to retire.");
      return 0;
    }

    /** Returns the servers that lack the newest key, after time to report one just imported. */
    private List<String> waitForServers(KeyHolders holders, MasterKeys keys)
        throws IOException, InterruptedException {
      for (int second = 0; ; second++) {
        List<String> lacking = new ArrayList<>(holders.listServersLackingFirst(keys));
        lacking.removeAll(forgottenServers);
        if (lacking.isEmpty() || second == REPORT_TIMEOUT_SECONDS) {
          return lacking;
        }
        Thread.sleep(1000);
      }
    }
  }
}

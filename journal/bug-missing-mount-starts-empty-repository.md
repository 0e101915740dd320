# A missing mount looked like an emptied repository

- **Found by:** a developer (a model), by reading.
- **Symptom:** With a `file:` repository unmounted, the store listed nothing and wrote below the mount point. By reading, a server then confirms log that disappears when the mount returns, and every tenant gets a new baseline. `keys retire` exited with 0 and dropped the only master key that decrypted the real repository; only its saved copy remained.
- **Cause:** An empty directory is a valid repository, and nothing recorded which file system held it.
- **Fix:** `FileObjectStore` fails every request while the mount point that it started with is unmounted. Servers record that mount point in ZooKeeper, and refuse to start if it is missing and the directory holds no repository. `keys retire` refuses a repository without keys. A mount that is missing at the installation's first start is not detected.
- **Cost:** Two `stat` calls for each write and listing. `keys retire` needs a server to have run once.
- **Test:** `MissingMountTest`, `KeysCommandTest` and `ZooKeeperOwnershipTest.serverStartsNoEmptyRepositoryWhileItsMountIsMissing`. A symbolic link to another file system stands for the mount.
- **The tester's script:** there is none.

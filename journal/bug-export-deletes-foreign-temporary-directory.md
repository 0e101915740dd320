# An export deleted another program's `_temporary` directory

- **Found by** independent testers (models), on a cluster. The cases `racing-exports-mix-definitions` and `export-manifest-is-world-readable` are in the same class.
- **Symptom.** An export into the output directory of a running Hadoop job completed, and deleted that job's files. Two exports into one local directory could mix their table definitions. The manifest, with its split keys, was readable by everyone.
- **Cause.** The export took any `_temporary` for its own, claimed it by a rename that overwrites on a local file system, and deleted it whole.
- **Fix.** Each name in `_temporary` starts with the job's id, and an export deletes no other. It creates its claim, and then owns the directory only if it sees nothing else there. Its files have mode 640.
- **Cost.** Two exports that start in one directory together can both be refused. An export that runs during the upgrade fails, and leaves its files.
- **Test.** `ExportTargetTest`.

# The distribution archive

**Problem.** The launcher needs four classpaths, each as Maven resolved it for one module; the plugin's is the stock HBase. An assembly descriptor resolves one dependency graph for all.

**Choice.** An Ant script copies the union of the four classpath files into `lib/`, and writes each as a list of file names. The archive is 143 MB. The launcher's own build names its three modules, so it never builds the archive.

**Kerberos.** Hadoop has a keytab renewal thread, which ends for good if the KDC is unreachable until the ticket expires. A periodic task calls the re-login instead.

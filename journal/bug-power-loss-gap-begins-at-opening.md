# The gap of a power loss began at an earlier opening

- **Found by:** an audit of the fix for [power losses](bug-power-loss-takes-uncaptured-writes.md).
- **Symptom:** Cuts between an unsealed opening and the last surviving write were refused, although their log was whole.
- **Cause:** Every loss began no later than the first unsealed opening, because that epoch may have inherited lost entries.
- **Fix:** A lost tail alone no longer moves back. An epoch inherits entries through a flush or through HBase's replay. The plugin records the WAL's length at both, and a file below either length is an ordinary loss, which still moves back. So no epoch has the entries of a lost tail. The length at a flush was a best effort; if HDFS refuses it, it now joins the server's backlog, and a death with a backlog is an ordinary loss.
- **Cost:** Such a flush waits for the plugin's write deadline.
- **Tests:** `TailLossSealingTest`.

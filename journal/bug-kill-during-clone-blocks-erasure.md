# A server's death during a clone blocked the tenant's erasure for 12 hours

- **Finder.** An independent tester (a model).
- **Symptom.** After the restore had completed, `tallow tenant erase` was refused because of a pin `clone-UUID`.
- **Cause.** Each attempt had a pin with a random name, which no successor released. An erasure takes a pin of an unknown kind for a reader's.
- **Fix.** A clone renews its job's pin, which already keeps every object that was not condemned when the job began. Adding `clone-` to the erasure's list of prefixes would have left the pin to delay the collector.
- **Cost.** None; a clone has one commit less. A pin that release 0.5.0 has left still expires after its 12 hours.
- **Test.** `ClonePinTest`.

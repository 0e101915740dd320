# `--keep-copy` during a rejoin reported a sync point that the source lacked

An independent tester (a model) found it. It has the cause, the fix and the tests of [the promotion during a rejoin](bug-promotion-during-rejoin-loses-promoted-writes.md).

# The plugin aborted HBase 2.6.0

## Problem

`HStore.getScanners` gained a parameter after 2.6.0. The JVM resolves a method on first use, which was in a flush with backdated puts, and the `NoSuchMethodError` aborted the RegionServer.

## Options

| option | verdict |
| --- | --- |
| Compare version strings | Vendors' builds backport changes, and a later patch release can break another call. |
| Probe a list of private methods | The list goes stale with the next change to the plugin. |
| Resolve every reference in the plugin's class files as it loads | Chosen. It needs a small constant-pool reader, because the plugin has no dependencies. With the 2.6.0 server jar it names that method. |

Every hook also catches `Throwable`. A dynamic proxy would do that in one place, but adds reflection to each put and to each scanned row. A test calls every hook with arguments that throw an `Error` instead.

## Excluded namespaces

The plugin learns the selection by polling, so an agent can include a namespace and take its snapshot while a RegionServer still skips the WAL. Holding the tenant's resolved time would stall the discarding of an excluded tenant's log. Each sample therefore reports the excluded namespaces, each pass records a loss for them, and the end of an exclusion is one more loss.

## The standby must fail closed

An inactive standby plugin left its tables writable, and an applier with a session went on reporting them in sync.
Refusing every write would also stop promoted tenants and the site's other users. A region now gets a
small observer that needs only the namespace's descriptor. It refuses a standby's writes, the applier's
included, and defers its compactions, which would drop tombstones. If that observer fails too, the write is
refused. The master's hooks already refused DDL on any error, so they stay on.

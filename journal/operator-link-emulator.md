# The link emulator and the dev cluster

## Problem

Scheduling and outage tests need a link that behaves like a real bottleneck, on one machine and without privileges, which rules out kernel traffic shaping.

## Decisions

- **One queue per direction.** A limit per connection would give more agents more bandwidth. Every chunk reserves its departure time on one shared clock, and its reader blocks until the chunk is within 50 ms of leaving. Chunks last about 2 ms, so connections interleave at any rate.
- **An outage is silent.** Closing sockets would tell both peers at once, which a cut cable never does, and would hide missing deadlines. The proxy holds bytes and connection attempts instead. One difference remains: the local kernel completes TCP handshakes during an outage.
- **Nodes are found by process id and a marker argument.** Process ids are reused, and a killed process can remain a zombie in a container, so the id alone proves nothing.
- **Nodes run copies of Tallow's jars,** because a build overwrites the originals.

## Measurement

Fifteen nodes without agents or servers were ready in 22 s on 32 cores (one run), with both sites started in parallel in three phases: storage, HBase, Tallow.

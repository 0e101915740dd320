# Rotating the master key

**Problem.** Each server reads its own copy of the key file, and the copies change at different times. At first the file's first key wrapped new tenant keys.

| Option | Result |
| --- | --- |
| One step: add a key, rewrap, drop the old | Every other server is locked out until the file reaches it |
| Two steps, and the file's first key wraps | A tenant that appears between the steps gets a key that the other servers cannot unwrap |
| Three steps: add last, promote, retire | Safe, but three rounds over every host, and nothing checks that a round is complete |
| Two steps, and the repository selects the key | Chosen |

A new tenant key is wrapped by whichever master key wraps the shared key, so the order in a file cannot lock anyone out. `retire` rewraps the shared key first, then the tenants'.

**Knowing that every server has the key.** Asking the live servers misses one that is down. Each server instead records its keys' fingerprints in the repository, and the record outlives it.

**Remaining race.** A server that reads the shared key, pauses through a whole `retire`, and then creates a tenant key uses the old master key. So `retire` saves the old keys beside the key file, and `check` fails if the key file does not decrypt every key.

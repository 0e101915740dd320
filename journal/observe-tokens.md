# API tokens

## Problem

The API was open: whoever reached it could expire every backup. Agents need a credential to read the remote status, the source must authenticate with the link down, and a compromised source must not be able to change the repository.

## Options

| Option | Outcome |
| --- | --- |
| Two independent tokens, one per site | The command line calls both sites. Either it needs two secrets, or it shows the remote one to an agent on every `status`, and a compromised agent replays it |
| Agents ask a server to check each token | Nothing works at the source during an outage, which is when it is needed |
| Signed tokens | Revocation still needs a list at each site, and replay is unchanged |
| Client certificates | Awkward for browsers and tenants |
| A source form, SHA-256 of the token (chosen) | One secret. Agents see only the hash; servers accept it for reading. Both sites store the hash of the source form, so one record serves both forms |

Tokens are 256 random bits, so a slow password hash would add nothing.

A tenant's restore namespace was first going to be `NAME_HASH_SUFFIX`. A tenant named `a_HASH_x` could then produce a name of tenant `a`. With the fixed-length hash first, no suffix collides.

The audit entry is written before the change and the status after it. Writing once afterwards loses the entry in a crash. Denials are limited to 100 an hour per actor, because each is an object on the NameNode.

`HttpURLConnection` discards the body of a 401 to a streamed POST, so the client words that error itself.

# Status while a process is paused

## Problem

With a server paused for 45 s, the `tamsin` run showed a worst age of 85 s. It was put down to a status
request that waited 39 s. That was wrong: the samples of data/tamsin.csv are under 4 s apart there. During the
pause the worst age was 24 s and the worst lag 34 s, so shipping moved after `link.timeout`, as designed.

The 85 s are one sample, taken as the server resumed. A process published its cached tenant states with the current
time, and readers prefer the newest report.

## Decision

A process refreshes a tenant before its first report after gaining it, and all tenants after 5 s without building a
report. Refreshing every time would cost a storage request per tenant and second. Keeping the greater of two
recovery points would hide a real loss.

One run each with 400 tenants, three servers and a pause of 45 s or more, at a load average of 400 to 500:

| worst reported age | in the pause | after it |
| --- | --- | --- |
| before | 39 s | 141 s |
| after | 30 s | 39 s |

## API reads

A client that had already selected a process could indeed wait 30 s for it. Each second without a response, it now probes
again, that process first, and also sends the read to another that answers the probe sooner. A shorter timeout would fail
reads that are only slow. Changes are never repeated.

A dashboard whose own server is paused still shows its last data until its request times out, after 30 s.

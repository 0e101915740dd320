# Suspicions about the servers

None of these was reproduced or fixed.

- Not examined: a region procedure that HBase never finishes; the proof of net changes while the link is idle; an HDFS block without a readable replica; agents that pick different arbiters.

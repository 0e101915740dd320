# Agents that reached different servers exceeded `link.bandwidth`

- **Found by** a developer (a model), by reading, and reproduced in a test.
- **Symptom.** Two agents that reported to different arbiters sent 20 MB/s on a budget of 10 MB/s. No data was affected.
- **Cause.** An agent picks its arbiter among the servers that it reaches, and each arbiter granted the whole budget.
- **Fix.** Each active arbiter stores its rate in the repository every second, and grants what the others leave, or an equal share if that is more (`GrantRateExchange`). Equal shares alone would let one nearly idle agent halve the others' rate.
- **Cost.** With several servers, a listing, a read for each server and a write, each second in which the link is used. The sum follows a change of demand within about 3 s. For as long, a dead arbiter can limit its successor to half of the budget.
- **Test.** `LinkArbiterTest.agentsThatReachDifferentServersShareTheBudget` and `arbiterGetsWhatTheOtherOneLeaves`.

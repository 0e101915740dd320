# A paused server started a second restore for one drill

- **Found by** a developer (a model), by reading.
- **Symptom.** Two jobs restored into the namespace of one drill.
- **Cause.** A server activated its job before it committed the id to the drill.
- **Fix.** Each server stores its plan and spec under its own id, and only the committed id is activated, by any server.
- **Cost.** One more document per drill.
- **Test.** `DrillExpiryTest`. There is no script for a cluster.

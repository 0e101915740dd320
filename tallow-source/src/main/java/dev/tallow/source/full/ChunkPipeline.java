package dev.tallow.source.full;

import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.Task;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The requests of one range that run in the background while its worker reads on. Uploads run in
 * parallel. Ordered requests run one after another, and none runs after a failure. Only the worker
 * calls this class.
 */
final class ChunkPipeline {
  /** Bounds the uploads that a failed commit makes useless. */
  private static final int MAX_UNCOMMITTED_COUNT = 32;

  private final Executor executor;
  private final AtomicLong agentBytes;
  private final long maxAgentBytes;
  private final Deque<CompletableFuture<Void>> payloads = new ArrayDeque<>();
  private final Deque<CompletableFuture<Void>> orderedRequests = new ArrayDeque<>();
  private CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);

  /** {@code agentBytes} counts the payloads that all of the agent's pipelines hold. */
  ChunkPipeline(Executor executor, AtomicLong agentBytes, long maxAgentBytes) {
    this.executor = executor;
    this.agentBytes = agentBytes;
    this.maxAgentBytes = maxAgentBytes;
  }

  /** Runs {@code request}, which holds {@code byteCount}, after all earlier requests. */
  void addOrdered(int byteCount, Task request) {
    appendRequest(completion, request);
    trackPayload(byteCount, completion);
  }

  /** Runs {@code upload} now, and {@code commit} after it and all earlier requests. */
  void addUpload(int byteCount, Task upload, Task commit) {
    CompletableFuture<Void> uploaded = IoFutures.run(upload, executor);
    trackPayload(byteCount, uploaded);
    appendRequest(CompletableFuture.allOf(completion, uploaded), commit);
  }

  private void appendRequest(CompletableFuture<Void> prerequisite, Task request) {
    completion = prerequisite.thenCompose(ignored -> IoFutures.run(request, executor));
    orderedRequests.add(completion);
  }

  private void trackPayload(int byteCount, CompletableFuture<Void> request) {
    agentBytes.addAndGet(byteCount);
    payloads.add(request.whenComplete((ignored, failure) -> agentBytes.addAndGet(-byteCount)));
  }

  /**
   * Blocks while the agent holds too much, and throws a request's failure. It waits only for this
   * range's requests, so no full waits for another.
   */
  void waitForCapacity() throws IOException, InterruptedException {
    while (!payloads.isEmpty()
        && (payloads.element().isDone() || agentBytes.get() >= maxAgentBytes)) {
      IoFutures.getResultInterruptibly(payloads.remove());
    }
    while (!orderedRequests.isEmpty()
        && (orderedRequests.element().isDone()
            || orderedRequests.size() >= MAX_UNCOMMITTED_COUNT)) {
      IoFutures.getResultInterruptibly(orderedRequests.remove());
    }
  }

  void waitUntilEmpty() throws IOException, InterruptedException {
    IoFutures.getResultInterruptibly(completion);
  }

  /** Returns a future that completes once no request is running, and fails if any has failed. */
  CompletableFuture<Void> getCompletion() {
    return completion;
  }
}

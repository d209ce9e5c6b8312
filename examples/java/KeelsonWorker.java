import com.sun.management.OperatingSystemMXBean;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import keelson.v1.Worker.NodeAddress;
import keelson.v1.Worker.NodeBatch;
import keelson.v1.Worker.Registration;
import keelson.v1.Worker.Task;
import keelson.v1.Worker.TaskResult;
import keelson.v1.Worker.WorkerBatch;
import keelson.v1.Worker.WorkflowType;
import keelson.v1.WorkerServiceGrpc;

/**
 * Runs the handlers of one workflow type. It omits item reads, sinks, residents, the interruption of handlers and draining,
 * which worker.proto specifies, and it keeps reconnecting to a node that has left the cluster.
 */
final class KeelsonWorker implements AutoCloseable {
  private static final long RECONNECT_DELAY_MS = 250;
  private static final long RECEIVE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MIN_HANDLER_COUNT = 2 * Runtime.getRuntime().availableProcessors();
  private static final long RESIZE_INTERVAL_MS = 100;

  private final Registration registration;
  private final Function<Task, TaskResult.Builder> handler;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ThreadPoolExecutor handlerThreads =
      new ThreadPoolExecutor(MIN_HANDLER_COUNT, MIN_HANDLER_COUNT, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
  private final Set<String> attachedAddresses = ConcurrentHashMap.newKeySet();

  KeelsonWorker(List<String> endpoints, WorkflowType type, Function<Task, TaskResult.Builder> handler) {
    // The longer ping timeout covers pauses of the JVM.
    this.registration =
        Registration.newBuilder().setWorkerName("java-" + UUID.randomUUID()).addTypes(type).setPingTimeoutMs(5000).build();
    this.handler = handler;
    endpoints.forEach(this::attachToNode);
    threads.submit(() -> {
      while (true) {
        resizeHandlerPool();
      }
    });
  }

  /**
   * Handlers that compute must run a few at a time, or a backlog would make them all time out. Handlers that block must all
   * start, because one may wait for another. The pool therefore grows while tasks wait and most of the CPU time is unused.
   */
  private void resizeHandlerPool() throws InterruptedException {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long startCpuNanos = system.getProcessCpuTime();
    Thread.sleep(RESIZE_INTERVAL_MS);
    long cpuMs = TimeUnit.NANOSECONDS.toMillis(system.getProcessCpuTime() - startCpuNanos);
    int size = handlerThreads.getCorePoolSize();
    if (handlerThreads.getQueue().isEmpty() || cpuMs > RESIZE_INTERVAL_MS * system.getAvailableProcessors() / 2) {
      size = Math.max(size * 3 / 4, MIN_HANDLER_COUNT);
      handlerThreads.setCorePoolSize(size);
      handlerThreads.setMaximumPoolSize(size);
    } else {
      size = Math.max(size, handlerThreads.getActiveCount()) + Math.min(size, 64);
      handlerThreads.setMaximumPoolSize(size);
      handlerThreads.setCorePoolSize(size);
    }
  }

  private void attachToNode(String address) {
    if (attachedAddresses.add(address)) {
      threads.submit(() -> {
        while (true) {
          new NodeStream().serve(address);
          Thread.sleep(RECONNECT_DELAY_MS);
        }
      });
    }
  }

  private TaskResult runTask(Task task) {
    try {
      return handler.apply(task).setId(task.getId()).build();
    } catch (RuntimeException | Error error) {
      return TaskResult.newBuilder().setId(task.getId()).setError(error.toString()).build();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    handlerThreads.shutdownNow();
  }

  private final class NodeStream implements StreamObserver<NodeBatch> {
    private final CompletableFuture<String> endReason = new CompletableFuture<>();
    private final Set<Long> waitingTaskIds = ConcurrentHashMap.newKeySet();
    private volatile long receiveTime = System.nanoTime();
    private StreamObserver<WorkerBatch> outgoing;

    void serve(String address) throws InterruptedException {
      ManagedChannel channel = KeelsonClient.openChannel(address);
      try {
        synchronized (this) {
          outgoing = WorkerServiceGrpc.newStub(channel).attach(this);
          sendBatch(WorkerBatch.newBuilder().setRegistration(registration));
        }
        while (!endReason.isDone() && System.nanoTime() - receiveTime < RECEIVE_TIMEOUT_NANOS) {
          Thread.sleep(100);
        }
        System.err.println("the stream to " + address + " has ended: " + endReason.getNow("the node is silent"));
      } finally {
        waitingTaskIds.clear();
        channel.shutdownNow();
      }
    }

    private synchronized void sendBatch(WorkerBatch.Builder batch) {
      outgoing.onNext(batch.build());
    }

    @Override
    public void onNext(NodeBatch batch) {
      receiveTime = System.nanoTime();
      if (batch.getPing()) {
        sendBatch(WorkerBatch.newBuilder());
      }
      // A handler must not block this thread, which answers the pings.
      batch.getTasksList().forEach(task -> waitingTaskIds.add(task.getId()));
      batch.getCancelledIdsList().forEach(waitingTaskIds::remove);
      for (Task task : batch.getTasksList()) {
        handlerThreads.execute(() -> {
          TaskResult result = waitingTaskIds.remove(task.getId())
              ? runTask(task)
              : TaskResult.newBuilder().setId(task.getId()).setError("the task was cancelled before its start").build();
          sendBatch(WorkerBatch.newBuilder().addResults(result));
        });
      }
      for (List<NodeAddress> nodes : List.of(batch.getAssignment().getNodesList(), batch.getInvitationsList())) {
        nodes.forEach(node -> attachToNode(node.getHttpAddress()));
      }
      if (!batch.getError().isEmpty()) {
        endReason.complete(batch.getError());
      }
    }

    @Override
    public void onError(Throwable error) {
      endReason.complete(Status.fromThrowable(error).getCode().toString());
    }

    @Override
    public void onCompleted() {
      endReason.complete("the node has closed it");
    }
  }
}

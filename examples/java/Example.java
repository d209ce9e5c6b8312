import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import keelson.v1.Store.Condition;
import keelson.v1.Store.GetRequest;
import keelson.v1.Store.Mutation;
import keelson.v1.Store.Put;
import keelson.v1.Store.WriteRequest;
import keelson.v1.StoreServiceGrpc;
import keelson.v1.Worker.Task;
import keelson.v1.Worker.TaskResult;
import keelson.v1.Worker.WorkflowType;
import keelson.v1.Workflow.CallRequest;
import keelson.v1.WorkflowServiceGrpc;

/** Writes and reads an item, and calls a workflow that it serves itself. Usage: Example HTTP_ENDPOINT... */
final class Example {
  private static final String COUNTER_TYPE = "keelson.example.java-counter";

  public static void main(String[] endpoints) throws Exception {
    String key = "keelson.example.java-" + UUID.randomUUID();
    var counter = WorkflowType.newBuilder().setName(COUNTER_TYPE).addMethods("add").build();
    var worker = new KeelsonWorker(List.of(endpoints), counter, Example::addToCounter);
    try (worker; var client = new KeelsonClient(List.of(endpoints), Duration.ofSeconds(60))) {
      for (String status : List.of("loaded", "lost")) {
        createStatus(client, key, status);
      }
      var get = GetRequest.newBuilder().setPartitionKey(key).setSortKey("status").build();
      var item = client.invokeMethod(StoreServiceGrpc.getGetMethod(), get).getItem();
      System.out.println("status " + item.getValue().toStringUtf8());

      for (String requestId : List.of("order-1", "order-1", "order-2")) {
        var call = CallRequest.newBuilder().setType(COUNTER_TYPE).setId(key).setMethod("add")
            .setInput(ByteString.copyFromUtf8("500")).setRequestId(requestId).build();
        var output = client.invokeMethod(WorkflowServiceGrpc.getCallMethod(), call).getOutput();
        System.out.println(requestId + " total " + output.toStringUtf8());
      }
    }
  }

  private static void createStatus(KeelsonClient client, String key, String status)
      throws KeelsonClient.OutcomeUnknownException, InterruptedException {
    var put = Put.newBuilder().setSortKey("status").setValue(ByteString.copyFromUtf8(status));
    var write = WriteRequest.newBuilder().setPartitionKey(key).setRequestId(UUID.randomUUID().toString())
        .addConditions(Condition.newBuilder().setSortKey("status").setVersion(0))
        .addMutations(Mutation.newBuilder().setPut(put)).build();
    try {
      client.invokeMethod(StoreServiceGrpc.getWriteMethod(), write);
      System.out.println("stored " + status);
    } catch (StatusRuntimeException refusal) {
      System.out.println("not applied: " + refusal.getStatus().getCode());
    }
  }

  /** The state, the input and the output are JSON numbers. */
  private static TaskResult.Builder addToCounter(Task task) {
    if (!task.getMethod().equals("add")) {
      throw new IllegalArgumentException("the type has no method " + task.getMethod());
    }
    long total = task.getState().isEmpty() ? 0 : Long.parseLong(task.getState().toStringUtf8());
    long delta = Long.parseLong(task.getInput().toStringUtf8());
    var encoded = ByteString.copyFromUtf8(Long.toString(Math.addExact(total, delta)));
    return TaskResult.newBuilder().setState(encoded).setOutput(encoded);
  }
}

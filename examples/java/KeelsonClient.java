import io.grpc.CallOptions;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Retries a request on the other endpoints, and tells a refusal from an unknown outcome. It is thread-safe. */
final class KeelsonClient implements AutoCloseable {
  /** The request may or may not have been applied. Repeating it with its request ID is safe. */
  static final class OutcomeUnknownException extends Exception {
    private static final long serialVersionUID = 1;

    OutcomeUnknownException(StatusRuntimeException cause) {
      super("the outcome is unknown: " + cause.getMessage(), cause);
    }
  }

  private static final Metadata.Key<String> OUTCOME =
      Metadata.Key.of("keelson-outcome", Metadata.ASCII_STRING_MARSHALLER);
  private static final Set<Status.Code> TRANSIENT_CODES =
      Set.of(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED, Status.Code.CANCELLED);
  /** With "not-applied", these are the logged result of a request ID, whichever attempt produced it. */
  private static final Set<Status.Code> LOGGED_CODES =
      Set.of(Status.Code.FAILED_PRECONDITION, Status.Code.ABORTED, Status.Code.NOT_FOUND);

  private final List<ManagedChannel> channels;
  private final Duration timeout;
  private volatile int preferredIndex;

  KeelsonClient(List<String> endpoints, Duration timeout) {
    this.channels = endpoints.stream().map(KeelsonClient::openChannel).toList();
    this.timeout = timeout;
    this.preferredIndex = ThreadLocalRandom.current().nextInt(channels.size());
  }

  static ManagedChannel openChannel(String endpoint) {
    // A scan page or a batch of tasks can exceed the default of 4 MiB.
    return ManagedChannelBuilder.forTarget(endpoint).usePlaintext().maxInboundMessageSize(Integer.MAX_VALUE).build();
  }

  /**
   * Sends request, which must have a request ID if it changes anything.
   *
   * @throws StatusRuntimeException if the request was not applied
   */
  <Request, Response> Response invokeMethod(MethodDescriptor<Request, Response> method, Request request)
      throws OutcomeUnknownException, InterruptedException {
    var deadline = Deadline.after(timeout.toMillis(), TimeUnit.MILLISECONDS);
    for (int attempt = 0, index = preferredIndex; ; attempt++, index = (index + 1) % channels.size()) {
      // A paused node holds a call until its deadline, so each attempt has a shorter one.
      var attemptDeadline = deadline.minimum(Deadline.after(2L << Math.min(attempt, 7), TimeUnit.SECONDS));
      try {
        var options = CallOptions.DEFAULT.withDeadline(attemptDeadline);
        Response response = ClientCalls.blockingUnaryCall(channels.get(index), method, options, request);
        preferredIndex = index;
        return response;
      } catch (StatusRuntimeException error) {
        var code = error.getStatus().getCode();
        // Without the trailer, the error is that of a proxy or of the transport, whatever its code.
        String outcome = error.getTrailers() == null ? null : error.getTrailers().get(OUTCOME);
        boolean isTransient = outcome == null || TRANSIENT_CODES.contains(code);
        if (!isTransient && outcome.equals("not-applied") && (attempt == 0 || LOGGED_CODES.contains(code))) {
          throw error;
        }
        if (!isTransient || deadline.isExpired()) {
          throw new OutcomeUnknownException(error);
        }
        Thread.sleep(ThreadLocalRandom.current().nextLong(10L << Math.min(attempt, 6)));
      }
    }
  }

  @Override
  public void close() {
    channels.forEach(ManagedChannel::shutdownNow);
  }
}

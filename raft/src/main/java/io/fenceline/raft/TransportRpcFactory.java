package io.fenceline.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import io.fenceline.core.Futures;
import io.fenceline.transport.Address;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Makes JRaft send through each group's {@link RaftEndpoint}, so it opens no socket of its own. */
@SPI(priority = 1)
public final class TransportRpcFactory implements RaftRpcFactory {
  @Override
  public void registerProtobufSerializer(String className, Object... arguments) {}

  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("Raft messages arrive through the node's RPC server");
  }

  /** Reports every peer as connected, because the transport connects on demand without blocking. */
  private static final class Client implements RpcClient {
    private @Nullable RaftEndpoint sender;

    @Override
    public boolean init(RpcOptions options) {
      sender = ((GroupOptions) options).getEndpoint();
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public boolean checkConnection(Endpoint endpoint) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
      return true;
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

    @Override
    public Object invokeSync(
        Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
      return Futures.await(sendRequest(endpoint, request, timeoutMillis));
    }

    @Override
    public void invokeAsync(
        Endpoint endpoint,
        Object request,
        InvokeContext context,
        InvokeCallback callback,
        long timeoutMillis) {
      sendRequest(endpoint, request, timeoutMillis)
          .whenCompleteAsync(callback::complete, callback.executor());
    }

    private CompletableFuture<Message> sendRequest(
        Endpoint endpoint, Object request, long timeoutMillis) {
      return Objects.requireNonNull(sender)
          .sendRequest(
              new Address(endpoint.getIp(), endpoint.getPort()), (Message) request, timeoutMillis);
    }
  }
}

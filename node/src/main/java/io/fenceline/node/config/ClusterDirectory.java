package io.fenceline.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ClientConfig;
import io.fenceline.core.Codec;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.gateway.access.Tokens;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.store.tier.TierSettings;
import io.fenceline.transport.ClusterSecret;
import io.fenceline.transport.NodeCredentials;
import io.fenceline.transport.TlsFiles;
import io.fenceline.worker.memory.HostDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/** The files of a cluster on one host, as specified in docs/formats/cluster-directory.md. */
public record ClusterDirectory(Path path) {
  public ClusterDirectory {
    path = path.toAbsolutePath().normalize();
  }

  /** Creates the directory if it is missing, accessible only to its owner. */
  public void createDirectory() throws IOException {
    Files.createDirectories(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  public boolean isInitialized() {
    return Files.exists(getTopologyFile());
  }

  /** Writes a new cluster's settings and secrets. The topology goes last, as the commit point. */
  public void initialize(Topology topology, int gateShardCount) throws IOException {
    List<ClusterConfig.Coordinator> coordinators =
        topology.listNodes(NodeRole.COORDINATOR).stream()
            .map(node -> new ClusterConfig.Coordinator(node.nodeId(), node.address()))
            .toList();
    long failureDomainCount =
        topology.listNodes(NodeRole.STORE).stream().map(NodeSpec::failureDomain).distinct().count();
    int copyCount = (int) Math.min(ClusterConfig.DEFAULT_COPY_COUNT, failureDomainCount);
    writeJson(
        getConfigFile(),
        new ClusterConfig(ClusterConfig.FORMAT_VERSION, coordinators, gateShardCount, copyCount));
    Tokens.readOrCreateTokenFile(getSecretFile());
    Tokens.readOrCreateTokenFile(getAdminTokenFile());
    writeTopology(topology);
  }

  /** Writes {@code topology} and the administrator's client configuration for its gateways. */
  public void writeTopology(Topology topology) throws IOException {
    TlsFiles tlsFiles = getTlsFiles();
    boolean hasTls = Files.exists(tlsFiles.getNodeKeyStoreFile());
    List<String> gatewayUrls =
        topology.listNodes(NodeRole.GATEWAY).stream()
            .map(gateway -> (hasTls ? "https://" : "http://") + gateway.httpAddress())
            .toList();
    ClientConfig.of(
            gatewayUrls,
            Tokens.readTokenFile(getAdminTokenFile()),
            hasTls ? Files.readString(tlsFiles.getCaCertificateFile()) : null)
        .write(getClientConfigFile());
    writeJson(getTopologyFile(), topology);
  }

  /** Replaces the admin token and the identity. The identity goes last, as the commit point. */
  public void renewIdentity() throws IOException {
    ClusterConfig config = readConfig().withRenewedIdentity();
    Topology topology = readTopology();
    Tokens.writeNewToken(getAdminTokenFile());
    writeTopology(topology);
    writeJson(getConfigFile(), config);
  }

  public Topology readTopology() {
    if (!isInitialized()) {
      throw new FencelineException(
          ErrorCode.NOT_FOUND, "%s holds no cluster: topology.json is missing".formatted(path));
    }
    return readJson(getTopologyFile(), Topology.class);
  }

  public ClusterConfig readConfig() {
    return readJson(getConfigFile(), ClusterConfig.class);
  }

  /** Returns the settings of the object store, or null if the cluster has none. */
  public @Nullable TierSettings readTierSettings() {
    return Files.exists(getTierFile()) ? readJson(getTierFile(), TierSettings.class) : null;
  }

  public void writeTierSettings(TierSettings settings) throws IOException {
    writeJson(getTierFile(), settings);
  }

  public NodeCredentials loadCredentials(NodeId nodeId) {
    var secret = new ClusterSecret(Tokens.readTokenFile(getSecretFile()));
    ClusterConfig config = readConfig();
    return new NodeCredentials(
        nodeId,
        secret,
        config.gateShardCount(),
        getTlsFiles().loadContext(),
        config.getClusterIdentity());
  }

  public TlsFiles getTlsFiles() {
    return new TlsFiles(path);
  }

  public Path getAdminTokenFile() {
    return path.resolve("admin.token");
  }

  public Path getClientConfigFile() {
    return path.resolve(ClientConfig.FILE_NAME);
  }

  public Path getDataDirectory(NodeId nodeId) {
    return path.resolve("nodes", nodeId.name());
  }

  /**
   * Returns where the workers of {@code host} share their cache. A copy or restore of this
   * directory, can give the same ids to other content, and so gets another path.
   */
  public Path resolveHostCacheDirectory(String host) {
    try {
      String scope =
          Stream.of(
                  "host cache",
                  host,
                  path.toRealPath(),
                  Files.getLastModifiedTime(getSecretFile()),
                  readConfig().identity())
              .map(String::valueOf)
              .collect(Collectors.joining("\n"));
      var secret = new ClusterSecret(Tokens.readTokenFile(getSecretFile()));
      return HostDirectory.resolvePath(secret.signMessage(scope));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Path getLogFile(NodeId nodeId) {
    return path.resolve("logs", nodeId + ".log");
  }

  /** Returns the directory of the launcher's pid files and argument files. */
  public Path getRunDirectory() {
    return path.resolve("run");
  }

  /** Reads a file that an operator may have edited, so an unknown field is an error. */
  static <T> T readJson(Path file, Class<T> type) {
    try {
      return Codec.getJsonMapper()
          .readerFor(type)
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .readValue(Files.readAllBytes(file));
    } catch (IOException e) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, "Cannot read %s: %s".formatted(file, e), e);
    } catch (JacksonException e) {
      throw e.getCause() instanceof FencelineException cause
          ? new FencelineException(cause.getErrorCode(), file + ": " + cause.getMessage(), e)
          : new FencelineException(
              ErrorCode.INVALID_ARGUMENT, file + ": " + e.getOriginalMessage(), e);
    }
  }

  private static void writeJson(Path file, Object value) throws IOException {
    String json = Codec.getJsonMapper().writerWithDefaultPrettyPrinter().writeValueAsString(value);
    DurableFiles.writeAtomically(file, (json + "\n").getBytes(UTF_8));
  }

  private Path getConfigFile() {
    return path.resolve("cluster.json");
  }

  private Path getTierFile() {
    return path.resolve("object-store.json");
  }

  private Path getSecretFile() {
    return path.resolve("cluster.secret");
  }

  private Path getTopologyFile() {
    return path.resolve("topology.json");
  }
}

package io.fenceline.testing.faults.agent;

import io.fenceline.core.Codec;
import io.fenceline.core.NodeId;
import io.fenceline.core.TimeSource;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** The files through which a test controls the {@link FaultAgent} of each node. Thread-safe. */
public record AgentControl(ClusterDirectory cluster) {
  /** Writes the agent's jar and each node's conditions. */
  public void installAgent(NodeConditions conditions) {
    try {
      Files.createDirectories(getDirectory());
      writeJar();
      for (NodeSpec node : cluster.readTopology().nodes()) {
        setConditions(node.nodeId(), conditions);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String getJvmOption(NodeId nodeId) {
    return "-javaagent:%s=%s".formatted(getJarFile(), getControlFile(nodeId));
  }

  public void setConditions(NodeId nodeId, NodeConditions conditions) {
    try {
      Files.move(
          Files.write(createTemporaryPath(), Codec.encode(conditions)),
          getControlFile(nodeId),
          StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the file that the node creates when a disk fault affects one of its writes. */
  public Path getDiskFaultMarker(NodeId nodeId) {
    return FaultAgent.getDiskFaultMarker(getControlFile(nodeId));
  }

  public Path createTemporaryPath() {
    return getDirectory().resolve(UUID.randomUUID().toString());
  }

  /** The agent's classes come from the class path. */
  private void writeJar() throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", FaultAgent.class.getName());
    try (var jar = new JarOutputStream(Files.newOutputStream(getJarFile()), manifest)) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + TimeSource.class.getName()));
      jar.write(OffsetTimeSource.class.getName().getBytes(StandardCharsets.UTF_8));
    }
  }

  private Path getDirectory() {
    return cluster.path().resolve("faults");
  }

  private Path getControlFile(NodeId nodeId) {
    return getDirectory().resolve(nodeId.name());
  }

  private Path getJarFile() {
    return getDirectory().resolve("agent.jar");
  }
}

package io.fenceline.gateway.extensions;

import io.fenceline.client.extensions.ExtensionApi;
import io.fenceline.client.extensions.ExtensionApi.PluginSummary;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.Parameter;
import io.fenceline.flow.operator.Plugin;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.plugin.JarVerifier;
import io.fenceline.plugin.PluginJar;
import io.fenceline.plugin.PythonPlugin;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.List;
import java.util.Optional;

/**
 * The jars and Python files by name. A name's owner can replace its file, which changes no existing
 * run: each flow definition holds its own copy. Thread-safe.
 */
public final class PluginRegistry implements RouteGroup {
  private static final String NAMESPACE = "plugins";
  private static final String NAME_PATTERN = "[A-Za-z_]\\w{0,63}";

  private record StoredPlugin(PluginSummary summary, byte[] jar) {}

  private final CatalogClient catalog;

  public PluginRegistry(CatalogClient catalog) {
    this.catalog = catalog;
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(
        ExtensionApi.ADD_PLUGIN,
        (call, request) ->
            addPlugin(
                call.getPrincipal(),
                request.name(),
                call.readRequestBody(PluginJar.MAX_JAR_BYTES)));
    router.add(ExtensionApi.LIST_PLUGINS, (_, _) -> listPlugins());
  }

  public Optional<byte[]> findJar(String name) {
    return catalog.findEntry(NAMESPACE, name).map(entry -> decodePlugin(entry).jar());
  }

  private PluginSummary addPlugin(Principal user, String name, byte[] content) {
    Arguments.checkArgument(
        name.matches(NAME_PATTERN),
        "Plug-in name '%s' must match %s".formatted(name, NAME_PATTERN));
    Optional<RegistryEntry> existing = catalog.findEntry(NAMESPACE, name);
    String owner = existing.map(entry -> decodePlugin(entry).summary().owner()).orElse(user.name());
    user.checkOwnerOrAdmin(owner, "Plug-in " + name);
    byte[] stored = PythonPlugin.isSource(content) ? PythonPlugin.pinEnvironment(content) : content;
    Plugin jar = new JarVerifier().verifyJar(stored, LanguageVersion.CURRENT);
    List<String> signatures =
        jar.createDefinitions().stream()
            .map(
                operator -> Parameter.formatSignature(operator.getName(), operator.getParameters()))
            .toList();
    var summary = new PluginSummary(name, jar.getId(), owner, signatures);
    catalog.putEntry(
        NAMESPACE,
        name,
        VersionedRecords.encode(new StoredPlugin(summary, stored)),
        existing.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT));
    return summary;
  }

  public boolean ownsPlugin(String user) {
    return listPlugins().plugins().stream().anyMatch(plugin -> plugin.owner().equals(user));
  }

  private ExtensionApi.PluginList listPlugins() {
    return new ExtensionApi.PluginList(
        catalog.listEntries(NAMESPACE, "").stream()
            .map(entry -> decodePlugin(entry).summary())
            .toList());
  }

  private static StoredPlugin decodePlugin(RegistryEntry entry) {
    return VersionedRecords.decode(entry.value(), StoredPlugin.class);
  }
}

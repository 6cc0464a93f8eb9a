package io.fenceline.gateway.console;

import io.fenceline.client.http.ByteStream;
import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the web console's static files. They hold no data, so they need no token. */
public final class ConsoleRoutes implements RouteGroup {
  private static final Pattern FILE_NAME = Pattern.compile("[a-z]+\\.(html|css|js|svg)");
  private static final Map<String, String> MEDIA_TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private static final String UPLOT_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
  private static final Map<String, String> LIBRARY_RESOURCES =
      Map.of(
          "uplot.js", UPLOT_DIRECTORY + "uPlot.esm.js",
          "uplot.css", UPLOT_DIRECTORY + "uPlot.min.css");

  /** Names a static file. */
  public record FileRequest(String name) {}

  private static final Endpoint<Empty, ByteStream> GET_PAGE =
      Endpoint.get("/", Permission.PUBLIC, "Get the web console", Empty.class, ByteStream.class);
  private static final Endpoint<FileRequest, ByteStream> GET_FILE =
      Endpoint.get(
          "/console/{name}",
          Permission.PUBLIC,
          "Get a file of the web console",
          FileRequest.class,
          ByteStream.class);

  @Override
  public void registerRoutes(Router router) {
    router.addStream(GET_PAGE, (call, _) -> sendFile(call, "index.html"));
    router.addStream(GET_FILE, (call, request) -> sendFile(call, request.name()));
  }

  private static void sendFile(HttpCall call, String name) throws IOException {
    Matcher matcher = FILE_NAME.matcher(name);
    try (InputStream content =
        matcher.matches()
            ? ConsoleRoutes.class.getResourceAsStream(LIBRARY_RESOURCES.getOrDefault(name, name))
            : null) {
      if (content == null) {
        throw new FencelineException(
            ErrorCode.NOT_FOUND, "The console has no file '%s'".formatted(name));
      }
      content.transferTo(
          call.openResponseBody(MEDIA_TYPES.get(matcher.group(1)) + "; charset=utf-8"));
    }
  }
}

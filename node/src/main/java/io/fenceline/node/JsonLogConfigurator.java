package io.fenceline.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import io.fenceline.core.Codec;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Logs one JSON object a line to stderr: Fenceline at {@code FENCELINE_LOG_LEVEL} (default INFO),
 * and libraries at WARN. The system property {@code logback.configurationFile} replaces all this.
 */
public final class JsonLogConfigurator extends ContextAwareBase implements Configurator {
  /** Caffeine prints each failed load, which its caller reports too, as a plain stack trace. */
  private static final java.util.logging.Logger CACHE_LOGGER =
      java.util.logging.Logger.getLogger("com.github.benmanes.caffeine");

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    if (System.getProperty("logback.configurationFile") != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    var encoder = new LayoutWrappingEncoder<ILoggingEvent>();
    encoder.setContext(loggerContext);
    encoder.setLayout(new JsonLayout());
    encoder.setCharset(UTF_8);
    var appender = new RotatingAppender();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(appender);
    root.setLevel(Level.WARN);
    CACHE_LOGGER.setUseParentHandlers(false);
    loggerContext.getLogger("com.alipay.sofa.jraft").setLevel(Level.ERROR);
    loggerContext
        .getLogger("io.fenceline")
        .setLevel(Level.toLevel(System.getenv("FENCELINE_LOG_LEVEL"), Level.INFO));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** No event is written between the copy and the truncation of a rotation. */
  private static final class RotatingAppender extends ConsoleAppender<ILoggingEvent> {
    private final Optional<LogRotation> rotation = LogRotation.findConfigured();

    @Override
    protected synchronized void append(ILoggingEvent event) {
      try {
        if (rotation.isPresent()) {
          rotation.get().rotateIfFull();
        }
      } catch (IOException e) {
        addError("Cannot rotate " + rotation.get().logFile(), e);
      }
      super.append(event);
    }
  }

  private static final class JsonLayout extends LayoutBase<ILoggingEvent> {
    @Override
    public String doLayout(ILoggingEvent event) {
      Map<String, String> fields = new LinkedHashMap<>();
      fields.put("time", event.getInstant().toString());
      fields.put("level", event.getLevel().toString());
      fields.put("logger", event.getLoggerName());
      fields.put("thread", event.getThreadName());
      fields.put("message", event.getFormattedMessage());
      if (event.getThrowableProxy() != null) {
        fields.put("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
      }
      return Codec.toJson(fields) + "\n";
    }
  }
}

package io.leglock.simulation;

import io.leglock.simulation.runtime.Violation;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.tools.ToolProvider;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/**
 * The product with source patches, compiled and loaded apart from the real classes. So no unsafe
 * variant is ever a switch in the product.
 */
public final class PatchedBuild implements AutoCloseable {
  /** Runs inside the patched class loader, so its signatures have only JDK types. */
  public static final class EntryPoints {
    private EntryPoints() {}

    public static Optional<String> findViolation(long seed) {
      return Optional.ofNullable(Simulation.runSeed(seed, null).violation())
          .map(Violation::getMessage);
    }

    public static Optional<String> findConfigViolation(long seed) {
      return Optional.ofNullable(Simulation.runConfigSeed(seed, null).violation())
          .map(Violation::getMessage);
    }

    public static Optional<String> findFailedTest(String className) {
      SummaryGeneratingListener listener = new SummaryGeneratingListener();
      LauncherFactory.create()
          .execute(
              LauncherDiscoveryRequestBuilder.request()
                  .selectors(DiscoverySelectors.selectClass(className))
                  .build(),
              listener);
      return listener.getSummary().getFailures().stream()
          .map(failure -> failure.getTestIdentifier().getLegacyReportingName())
          .findFirst();
    }

    public static Map<String, Long> countDamage(long seed) {
      return Simulation.countDamage(seed);
    }
  }

  private final URLClassLoader loader;

  PatchedBuild(List<SourcePatch> patches, Path outputDirectory) throws IOException {
    compilePatches(patches, outputDirectory);
    String classPath = System.getProperty("java.class.path");
    List<URL> urls = new ArrayList<>(List.of(outputDirectory.toUri().toURL()));
    for (String entry : classPath.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  /** Writes the patched classes to {@code outputDirectory}. */
  public static void compilePatches(List<SourcePatch> patches, Path outputDirectory)
      throws IOException {
    String classPath = System.getProperty("java.class.path");
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", outputDirectory.toString()));
    for (SourcePatch patch : patches) {
      Path copy = outputDirectory.resolve(patch.getSourceFile().getFileName());
      if (!Files.exists(copy)) {
        arguments.add(Files.copy(patch.getSourceFile(), copy).toString());
      }
      Files.writeString(copy, patch.applyTo(Files.readString(copy)));
    }
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new))
        != 0) {
      throw new IllegalStateException("the patched source does not compile: " + patches);
    }
  }

  Optional<String> findViolation(long seed) {
    return ((Optional<?>) callEntryPoint("findViolation", long.class, seed))
        .map(message -> "seed " + seed + " violates " + message);
  }

  Optional<String> findFailedTest(String className) {
    return ((Optional<?>) callEntryPoint("findFailedTest", String.class, className))
        .map(testName -> className + "." + testName);
  }

  Optional<String> findConfigViolation(long seed) {
    return ((Optional<?>) callEntryPoint("findConfigViolation", long.class, seed))
        .map(String::valueOf);
  }

  @SuppressWarnings("unchecked")
  Map<String, Long> countDamage(long seed) {
    return (Map<String, Long>) callEntryPoint("countDamage", long.class, seed);
  }

  @Override
  public void close() throws IOException {
    loader.close();
  }

  private Object callEntryPoint(String methodName, Class<?> parameterType, Object argument) {
    // JUnit loads its engine and the test classes with the thread's loader.
    Thread thread = Thread.currentThread();
    ClassLoader originalLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(loader);
    try {
      return loader
          .loadClass(EntryPoints.class.getName())
          .getMethod(methodName, parameterType)
          .invoke(null, argument);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(methodName + " failed for " + argument, e);
    } finally {
      thread.setContextClassLoader(originalLoader);
    }
  }
}

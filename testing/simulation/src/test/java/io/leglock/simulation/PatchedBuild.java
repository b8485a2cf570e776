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

/**
 * The product with source patches, compiled and loaded apart from the real classes. So no unsafe
 * variant is ever a switch in the product.
 */
final class PatchedBuild implements AutoCloseable {
  /** Runs inside the patched class loader, so its signatures have only JDK types. */
  public static final class EntryPoints {
    private EntryPoints() {}

    public static Optional<String> findViolation(long seed) {
      return Optional.ofNullable(Simulation.runSeed(seed, null).violation())
          .map(Violation::getMessage);
    }

    public static Map<String, Long> countDamage(long seed) {
      return Simulation.countDamage(seed);
    }
  }

  private final URLClassLoader loader;

  PatchedBuild(List<SourcePatch> patches, Path outputDirectory) throws IOException {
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
    List<URL> urls = new ArrayList<>(List.of(outputDirectory.toUri().toURL()));
    for (String entry : classPath.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  Optional<String> findViolation(long seed) {
    return ((Optional<?>) callEntryPoint("findViolation", seed))
        .map(message -> "seed " + seed + " violates " + message);
  }

  @SuppressWarnings("unchecked")
  Map<String, Long> countDamage(long seed) {
    return (Map<String, Long>) callEntryPoint("countDamage", seed);
  }

  @Override
  public void close() throws IOException {
    loader.close();
  }

  private Object callEntryPoint(String methodName, long seed) {
    try {
      return loader
          .loadClass(EntryPoints.class.getName())
          .getMethod(methodName, long.class)
          .invoke(null, seed);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(methodName + " failed for seed " + seed, e);
    }
  }
}

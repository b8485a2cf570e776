package io.leglock.runtime.warmup;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Initializes whole modules at start-up. The JIT compiler replaces a branch that needs an
 * uninitialized class with a deoptimization, and a failure takes many such branches at once.
 *
 * <p>It does the same with a {@code new} or a lambda that has never run. So a hot method calls
 * another method for those, or a warm-up runs them.
 */
public final class ClassPreloader {
  private static final String CLASS_SUFFIX = ".class";

  private ClassPreloader() {}

  /** Initializes every class of each module that contains one of {@code members}. */
  public static void preloadModules(Class<?>... members) {
    for (Class<?> member : members) {
      try {
        for (String name : listModuleClasses(member)) {
          Class.forName(name, true, member.getClassLoader());
        }
      } catch (IOException | URISyntaxException | ClassNotFoundException e) {
        throw new IllegalStateException("cannot preload the module of " + member.getName(), e);
      }
    }
  }

  /** Returns the class names in the JAR file or the directory that contains {@code member}. */
  static List<String> listModuleClasses(Class<?> member) throws IOException, URISyntaxException {
    Path module = Path.of(member.getProtectionDomain().getCodeSource().getLocation().toURI());
    if (Files.isDirectory(module)) {
      try (Stream<Path> files = Files.walk(module)) {
        return toClassNames(files.map(file -> module.relativize(file).toString()));
      }
    }
    try (ZipFile jar = new ZipFile(module.toFile())) {
      return toClassNames(jar.stream().map(ZipEntry::getName));
    }
  }

  private static List<String> toClassNames(Stream<String> fileNames) {
    return fileNames
        .map(name -> name.replace('/', '.'))
        .filter(name -> name.startsWith("io.leglock.") && name.endsWith(CLASS_SUFFIX))
        .map(name -> name.substring(0, name.length() - CLASS_SUFFIX.length()))
        .toList();
  }
}

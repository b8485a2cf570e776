package io.leglock.cli;

import io.leglock.simulation.PatchedBuild;
import io.leglock.simulation.SourcePatch;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/** This JVM's class path with the changes of next-release.txt, as the JAR files of a release. */
final class NextRelease {
  private NextRelease() {}

  /** Creates the installation {@code arguments[0]}. Run it in this module's directory. */
  public static void main(String[] arguments) throws IOException {
    createInstallation(Path.of(arguments[0]));
  }

  /** Writes {@code home}/lib, and returns its class path. */
  static String createInstallation(Path home) throws IOException {
    Path classDirectory = Files.createDirectories(home.resolve("patched"));
    PatchedBuild.compilePatches(
        SourcePatch.readChanges("next-release.txt").values().stream()
            .flatMap(List::stream)
            .toList(),
        classDirectory);
    List<Path> classFiles;
    try (Stream<Path> files = Files.walk(classDirectory)) {
      classFiles = files.filter(file -> file.toString().endsWith(".class")).toList();
    }

    Path libraryDirectory = Files.createDirectories(home.resolve("lib"));
    Path testingDirectory = Files.createDirectories(libraryDirectory.resolve("testing"));
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Path source = Path.of(entry).toAbsolutePath();
      if (!Files.exists(source)) {
        continue;
      }
      Path directory =
          source.getParent().endsWith("lib/testing") ? testingDirectory : libraryDirectory;
      Path jar = copyAsJar(source, directory);
      if (jar.getFileName().toString().startsWith("leglock-")) {
        replaceClasses(jar, classDirectory, classFiles);
      }
    }
    return libraryDirectory + "/*" + File.pathSeparator + testingDirectory + "/*";
  }

  /** A module that Maven has not packaged is a directory of classes. */
  private static Path copyAsJar(Path source, Path directory) throws IOException {
    if (!Files.isDirectory(source)) {
      return Files.copy(source, directory.resolve(source.getFileName()));
    }
    Path jar = directory.resolve("leglock-%08x.jar".formatted(source.hashCode()));
    String[] arguments = {"--create", "--file", jar.toString(), "-C", source.toString(), "."};
    if (ToolProvider.findFirst("jar").orElseThrow().run(System.out, System.err, arguments) != 0) {
      throw new IOException("cannot package " + source);
    }
    return jar;
  }

  /** Writes each class whose top-level class is in {@code jar}. */
  private static void replaceClasses(Path jar, Path classDirectory, List<Path> classFiles)
      throws IOException {
    try (FileSystem entries = FileSystems.newFileSystem(jar)) {
      for (Path classFile : classFiles) {
        String name = classDirectory.relativize(classFile).toString();
        if (Files.exists(entries.getPath(name.replaceFirst("\\$.*", ".class")))) {
          Files.copy(classFile, entries.getPath(name), StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
  }
}

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock.product</groupId>
    <artifactId>leglock-product</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>leglock-coordinator</artifactId>
  <description>The shard side of the commit protocol</description>

  <dependencies>
    <dependency>
      <groupId>io.leglock.core</groupId>
      <artifactId>leglock-consensus</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>

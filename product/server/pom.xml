<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock.product</groupId>
    <artifactId>leglock-product</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>leglock-server</artifactId>
  <description>Assembly of coordinator and gateway processes</description>

  <dependencies>
    <dependency>
      <groupId>io.leglock.product</groupId>
      <artifactId>leglock-coordinator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock.product</groupId>
      <artifactId>leglock-config-log</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock.product</groupId>
      <artifactId>leglock-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
  </dependencies>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock.product</groupId>
    <artifactId>leglock-product</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>leglock-config-log</artifactId>
  <description>The coordinator nodes' part of the config: its Raft group, leases, moves and spares</description>

  <dependencies>
    <dependency>
      <groupId>io.leglock.core</groupId>
      <artifactId>leglock-consensus</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock</groupId>
      <artifactId>leglock-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock</groupId>
      <artifactId>leglock-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock</groupId>
      <artifactId>leglock-config</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>

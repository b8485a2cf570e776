<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock.testing</groupId>
    <artifactId>leglock-testing</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>leglock-certifier</artifactId>
  <description>Drives a venue through the protocol rules on the wire</description>

  <dependencies>
    <dependency>
      <groupId>io.leglock.product</groupId>
      <artifactId>leglock-operations</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock.testing</groupId>
      <artifactId>leglock-simulation</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.leglock.testing</groupId>
      <artifactId>leglock-simulation</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>

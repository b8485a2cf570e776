<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock</groupId>
    <artifactId>leglock-libraries</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>leglock-runtime</artifactId>
  <description>What coordinator and venue processes share: config, data directory and monitoring</description>

  <dependencies>
    <dependency>
      <groupId>io.leglock.core</groupId>
      <artifactId>leglock-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock.core</groupId>
      <artifactId>leglock-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- A venue loads neither optional module; ExampleVenueEndToEndTest runs without them. -->
    <dependency>
      <groupId>io.leglock</groupId>
      <artifactId>leglock-client</artifactId>
      <version>${project.version}</version>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>io.leglock.core</groupId>
      <artifactId>leglock-consensus</artifactId>
      <version>${project.version}</version>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
      <version>1.10.0</version>
    </dependency>
  </dependencies>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock.testing</groupId>
    <artifactId>leglock-testing</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>leglock-venue-simulator</artifactId>
  <description>Order books, throttles and latency around a participant</description>

  <dependencies>
    <dependency>
      <groupId>io.leglock</groupId>
      <artifactId>leglock-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock</groupId>
      <artifactId>leglock-participant</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock</groupId>
    <artifactId>leglock-libraries</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>leglock-http</artifactId>
  <description>The TCP and HTTP servers, with their limits on connections and input</description>

  <dependencies>
    <dependency>
      <groupId>io.leglock.core</groupId>
      <artifactId>leglock-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock.testing</groupId>
    <artifactId>leglock-testing</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>leglock-fuzz</artifactId>
  <description>Fixed byte fixtures and Jazzer fuzz targets for the wire and disk formats</description>

  <dependencies>
    <dependency>
      <groupId>io.leglock</groupId>
      <artifactId>leglock-participant</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.leglock.product</groupId>
      <artifactId>leglock-operations</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.leglock.testing</groupId>
      <artifactId>leglock-checker</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer</artifactId>
      <version>0.30.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>

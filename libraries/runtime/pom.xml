<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock</groupId>
    <artifactId>leglock-libraries</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>leglock-runtime</artifactId>
  <description>Hosts a server process: its start and exit, data directory, monitoring and warm-up</description>

  <dependencies>
    <dependency>
      <groupId>io.leglock</groupId>
      <artifactId>leglock-config</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock</groupId>
      <artifactId>leglock-http</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
      <version>1.10.0</version>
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

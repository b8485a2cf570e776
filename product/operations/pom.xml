<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock.product</groupId>
    <artifactId>leglock-product</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>leglock-operations</artifactId>
  <description>Provisioning, certificates, tokens, placement and process control</description>

  <dependencies>
    <dependency>
      <groupId>io.leglock</groupId>
      <artifactId>leglock-participant</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock.product</groupId>
      <artifactId>leglock-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
      <version>1.87</version>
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

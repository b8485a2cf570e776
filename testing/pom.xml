<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock</groupId>
    <artifactId>leglock-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <groupId>io.leglock.testing</groupId>
  <artifactId>leglock-testing</artifactId>
  <packaging>pom</packaging>
  <description>Simulators, load, checkers and tests of the whole system</description>

  <modules>
    <module>venue-simulator</module>
    <module>checker</module>
    <module>harness</module>
    <module>simulation</module>
    <module>certifier</module>
    <module>fuzz</module>
    <module>tools</module>
    <module>end-to-end</module>
  </modules>
</project>

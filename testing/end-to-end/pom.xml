<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock.testing</groupId>
    <artifactId>leglock-testing</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>leglock-end-to-end</artifactId>
  <description>Tests of the command line and the interfaces on real processes</description>

  <properties>
    <forkCount>${test.jobCount}</forkCount>
    <!-- The longest class, RecoveryEndToEndTest, then starts early. -->
    <surefire.runOrder>reversealphabetical</surefire.runOrder>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.leglock.testing</groupId>
      <artifactId>leglock-tools</artifactId>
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
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>

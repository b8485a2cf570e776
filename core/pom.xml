<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock</groupId>
    <artifactId>leglock-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <groupId>io.leglock.core</groupId>
  <artifactId>leglock-core</artifactId>
  <packaging>pom</packaging>
  <description>Protocol, transport, storage and consensus</description>

  <modules>
    <module>protocol</module>
    <module>transport</module>
    <module>storage</module>
    <module>consensus</module>
  </modules>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <configuration>
          <rules>
            <bannedDependencies>
              <message>A module in core/ must not depend on a higher layer.</message>
              <excludes>
                <exclude>io.leglock:*</exclude>
                <exclude>io.leglock.product:*</exclude>
                <exclude>io.leglock.testing:*</exclude>
              </excludes>
            </bannedDependencies>
          </rules>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>

<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock</groupId>
    <artifactId>leglock-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <groupId>io.leglock.product</groupId>
  <artifactId>leglock-product</artifactId>
  <packaging>pom</packaging>
  <description>What an operator runs</description>

  <modules>
    <module>coordinator</module>
    <module>config-log</module>
    <module>gateway</module>
    <module>server</module>
    <module>operations</module>
    <module>cli</module>
  </modules>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <configuration>
          <rules>
            <bannedDependencies>
              <message>A module in product/ must not depend on a higher layer.</message>
              <excludes>
                <exclude>io.leglock.testing:*</exclude>
              </excludes>
            </bannedDependencies>
          </rules>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>

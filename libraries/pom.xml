<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock</groupId>
    <artifactId>leglock-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>leglock-libraries</artifactId>
  <packaging>pom</packaging>
  <description>What traders and venues embed</description>

  <modules>
    <module>client</module>
    <module>participant</module>
    <module>config</module>
    <module>http</module>
    <module>runtime</module>
    <module>venue-sdk</module>
  </modules>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <configuration>
          <rules>
            <bannedDependencies>
              <message>A module in libraries/ must not depend on Raft or on a higher layer.</message>
              <excludes>
                <exclude>io.leglock.core:leglock-consensus</exclude>
                <exclude>io.leglock.product:*</exclude>
                <exclude>io.leglock.testing:*</exclude>
              </excludes>
            </bannedDependencies>
          </rules>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- The released archive has the libraries' sources and Javadoc. -->
    <profile>
      <id>api-docs</id>
      <activation>
        <property>
          <name>distribution</name>
          <value>tar.gz</value>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-source-plugin</artifactId>
            <version>3.3.1</version>
            <executions>
              <execution>
                <goals>
                  <goal>jar-no-fork</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-javadoc-plugin</artifactId>
            <version>3.12.0</version>
            <configuration>
              <doclint>none</doclint>
              <quiet>true</quiet>
              <detectOfflineLinks>false</detectOfflineLinks>
            </configuration>
            <executions>
              <execution>
                <goals>
                  <goal>jar</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
